#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/postgres_messages.h"

namespace holdfast {

// The messages that run, and restart after a takeover, as one unit. A Bind, the optional Describe
// of its portal and the Execute of that portal are one command. Any other message is its own.
struct Command {
  postgres::FrontendMessage message;  // The first one.
  std::size_t size = 0;               // Of all its messages.
  // Present if the command includes an Execute after its Bind. 0 means no limit.
  std::optional<std::uint32_t> max_row_count;
  bool is_described = false;

  [[nodiscard]] bool replaces_unnamed_statement() const {
    return message.type == postgres::FrontendType::kQuery ||
           (message.type == postgres::FrontendType::kParse && message.body.starts_with('\0'));
  }
};

// Returns the command that starts `input`. Throws 08P01 if its first message is incomplete.
Command decode_command(std::string_view input);

bool starts_with_sync(std::string_view input);

// What the messages after a Parse show about the execution of its statement.
enum class StatementUse : std::uint8_t {
  kUnknown,
  kBeforeSync,  // It is executed next, and then Sync follows.
  kBeforeOtherMessages,
};
StatementUse predict_statement_use(std::string_view statement_name, std::string_view input);

}  // namespace holdfast
