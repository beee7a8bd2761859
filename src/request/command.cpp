#include "request/command.h"

#include <boost/endian/conversion.hpp>

#include "common/sql_error.h"

namespace holdfast {
namespace {

using postgres::FrontendType;
using postgres::kHeaderSize;

std::uint32_t load_integer(std::string_view bytes) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

// Returns the body of the message that starts `input`, if it has `type` and `body_size`.
std::optional<std::string_view> peek_body(std::string_view input, FrontendType type,
                                          std::size_t body_size) {
  const std::size_t size = kHeaderSize + body_size;
  if (input.size() < size || input.front() != static_cast<char>(type) ||
      load_integer(input.substr(1)) != size - 1) {
    return std::nullopt;
  }
  return input.substr(kHeaderSize, body_size);
}

}  // namespace

Command decode_command(std::string_view input) {
  std::string_view rest = input;
  Command command{.message = postgres::take_frontend_message(rest)};
  command.size = input.size() - rest.size();
  if (command.message.type != FrontendType::kBind) return command;

  // With its terminator. A Bind that has none fails when it is decoded.
  const std::string_view name = command.message.body.substr(0, command.message.body.find('\0') + 1);
  const auto describe = peek_body(rest, FrontendType::kDescribe, 1 + name.size());
  const bool is_described = describe && describe->ends_with(name) &&
                            describe->front() == static_cast<char>(postgres::ObjectKind::kPortal);
  if (is_described) rest.remove_prefix(kHeaderSize + describe->size());

  const auto execute = peek_body(rest, FrontendType::kExecute, name.size() + sizeof(std::uint32_t));
  if (!execute || !execute->starts_with(name)) return command;
  command.size = input.size() - rest.size() + kHeaderSize + execute->size();
  command.max_row_count = postgres::decode_execute(*execute).max_row_count;
  command.is_described = is_described;
  return command;
}

bool starts_with_sync(std::string_view input) {
  return peek_body(input, FrontendType::kSync, 0).has_value();
}

StatementUse predict_statement_use(std::string_view statement_name, std::string_view input) try {
  if (input.starts_with(static_cast<char>(FrontendType::kDescribe)))
    postgres::take_frontend_message(input);
  if (!input.starts_with(static_cast<char>(FrontendType::kBind))) return StatementUse::kUnknown;
  const Command bind = decode_command(input);
  if (bind.size == input.size()) return StatementUse::kUnknown;
  if (!bind.max_row_count || !starts_with_sync(input.substr(bind.size)))
    return StatementUse::kBeforeOtherMessages;
  return postgres::peek_bound_statement_name(input) == statement_name ? StatementUse::kBeforeSync
                                                                      : StatementUse::kUnknown;
} catch (const SqlException&) {
  return StatementUse::kUnknown;  // A malformed message fails in its own step.
}

}  // namespace holdfast
