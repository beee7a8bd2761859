#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "common/event_loop.h"
#include "protocol/postgres_messages.h"

namespace holdfast::testing {

using SqlParameter = std::variant<std::int64_t, std::string>;

// Every selected column must be an integer.
struct SqlStatement {
  std::string text;  // With $1 to $9. Only a text without parameters may hold several statements.
  std::vector<SqlParameter> parameters;
};

// The result of a statement, or of all statements of a pipeline.
struct QueryResult {
  std::vector<std::vector<std::int64_t>> rows;
  std::string command_tag;  // Of the last statement that completed, or empty.
  std::size_t completed_statement_count = 0;
  bool is_synced = false;  // The last message was ReadyForQuery, and no error preceded it.
  std::string sqlstate;    // Of the first error, or empty.
  std::string error_message;
  Duration latency{};
};

struct ProtocolViolation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The backend messages that answer one frontend message.
struct ExpectedReply {
  std::string_view final_types;    // Exactly one message has one of these types.
  std::string_view leading_types;  // Any number of these may precede it.
  const SqlStatement* statement = nullptr;
  postgres::Format result_format = postgres::Format::kText;
  std::uint32_t max_row_count = 0;
};

// The names and types of a statement's columns when it was first described, by statement text.
using ColumnsByText = std::map<std::string, std::vector<std::pair<std::string, std::uint32_t>>>;

// Decodes the replies to one pipeline, and throws ProtocolViolation if a message is missing,
// repeated, out of order or inconsistent with an earlier description.
class ReplyChecker {
 public:
  explicit ReplyChecker(ColumnsByText& known_columns) : known_columns_(known_columns) {}

  void expect_reply(const ExpectedReply& reply);
  // `payload` must hold all expected replies, except those that an error makes the node skip.
  void check_payload(std::string_view payload);

  [[nodiscard]] const QueryResult& get_result() const { return result_; }
  [[nodiscard]] bool has_failed() const { return !result_.sqlstate.empty(); }
  [[nodiscard]] bool has_session_ended() const { return has_session_ended_; }
  [[nodiscard]] bool is_portal_suspended() const { return is_portal_suspended_ && !has_failed(); }
  // As of the last ReadyForQuery.
  [[nodiscard]] bool is_in_transaction() const { return is_in_transaction_; }
  // From the last ParameterDescription.
  [[nodiscard]] const std::vector<std::uint32_t>& get_parameter_oids() const {
    return parameter_oids_;
  }

 private:
  void check_message(const postgres::BackendMessage& message, const ExpectedReply& expected);
  void check_parameter_description(std::string_view body, const ExpectedReply& expected);
  void check_row_description(std::string_view body, const ExpectedReply& expected);
  void check_row_count(const ExpectedReply& expected);
  void decode_row(std::string_view body, const ExpectedReply& expected);
  void handle_error(const postgres::ErrorFields& error);
  void drop_skipped_replies();

  ColumnsByText& known_columns_;
  std::deque<ExpectedReply> expected_replies_;
  QueryResult result_;
  std::vector<std::uint32_t> parameter_oids_;
  std::uint32_t row_count_ = 0;  // Of the current Execute.
  bool has_session_ended_ = false;
  bool is_skipping_to_sync_ = false;
  bool is_portal_suspended_ = false;
  bool is_in_transaction_ = false;
};

}  // namespace holdfast::testing
