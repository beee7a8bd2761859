#include "simulation/reply_checker.h"

#include <fmt/core.h>

#include <charconv>
#include <utility>

namespace holdfast::testing {
namespace {

using postgres::BackendType;

std::int64_t decode_binary_integer(std::string_view bytes) {
  if (bytes.size() != 4 && bytes.size() != 8) {
    throw ProtocolViolation(fmt::format("a binary integer has {} bytes", bytes.size()));
  }
  std::uint64_t value = 0;
  for (const char byte : bytes) value = value << 8U | static_cast<std::uint8_t>(byte);
  return bytes.size() == 4 ? static_cast<std::int32_t>(value) : static_cast<std::int64_t>(value);
}

std::int64_t decode_text_integer(std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) {
    throw ProtocolViolation(fmt::format("the text {:?} is not an integer", text));
  }
  return value;
}

}  // namespace

void ReplyChecker::expect_reply(const ExpectedReply& reply) {
  result_.is_synced = false;
  expected_replies_.push_back(reply);
  drop_skipped_replies();
}

void ReplyChecker::check_payload(std::string_view payload) {
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == BackendType::kNoticeResponse ||
        message.type == BackendType::kParameterStatus) {
      continue;
    }
    if (message.type == BackendType::kErrorResponse) {
      handle_error(postgres::decode_error(message.body));
      continue;
    }
    const char type = static_cast<char>(message.type);
    const ExpectedReply expected =
        expected_replies_.empty() ? ExpectedReply{} : expected_replies_.front();
    if (expected.final_types.find(type) != std::string_view::npos) {
      expected_replies_.pop_front();
    } else if (expected.leading_types.find(type) == std::string_view::npos) {
      throw ProtocolViolation(fmt::format("received message type '{}', expected one of \"{}{}\"",
                                          type, expected.leading_types, expected.final_types));
    }
    check_message(message, expected);
  }
  if (!expected_replies_.empty()) {
    throw ProtocolViolation(fmt::format("the reply ended, expected a message type in \"{}\"",
                                        expected_replies_.front().final_types));
  }
}

void ReplyChecker::check_message(const postgres::BackendMessage& message,
                                 const ExpectedReply& expected) {
  switch (message.type) {
    case BackendType::kParameterDescription:
      return check_parameter_description(message.body, expected);
    case BackendType::kRowDescription:
      return check_row_description(message.body, expected);
    case BackendType::kDataRow:
      return decode_row(message.body, expected);
    case BackendType::kCommandComplete:
      result_.command_tag = postgres::decode_command_complete(message.body);
      ++result_.completed_statement_count;
      [[fallthrough]];
    case BackendType::kPortalSuspended:
      is_portal_suspended_ = message.type == BackendType::kPortalSuspended;
      return check_row_count(expected);
    case BackendType::kReadyForQuery:
      is_in_transaction_ =
          postgres::decode_ready_for_query(message.body) != postgres::TransactionStatus::kIdle;
      result_.is_synced = !has_failed();
      is_skipping_to_sync_ = false;
      return;
    default:
      return;
  }
}

void ReplyChecker::check_parameter_description(std::string_view body,
                                               const ExpectedReply& expected) {
  parameter_oids_.clear();
  for (std::size_t offset = 2; offset < body.size(); offset += 4) {
    parameter_oids_.push_back(
        static_cast<std::uint32_t>(decode_binary_integer(body.substr(offset, 4))));
  }
  if (parameter_oids_.size() != expected.statement->parameters.size()) {
    throw ProtocolViolation(fmt::format("ParameterDescription has {} types, expected {}",
                                        parameter_oids_.size(),
                                        expected.statement->parameters.size()));
  }
}

void ReplyChecker::check_row_description(std::string_view body, const ExpectedReply& expected) {
  ColumnsByText::mapped_type columns;
  for (const postgres::FieldDescription& field : postgres::decode_row_description(body)) {
    if (field.format != expected.result_format) {
      throw ProtocolViolation(fmt::format("column {} lacks the requested format", field.name));
    }
    columns.emplace_back(field.name, field.type_oid);
  }
  if (expected.statement != nullptr &&
      known_columns_.try_emplace(expected.statement->text, columns).first->second != columns) {
    throw ProtocolViolation("RowDescription differs from an earlier one of the same statement");
  }
}

void ReplyChecker::check_row_count(const ExpectedReply& expected) {
  const std::uint32_t row_count = std::exchange(row_count_, 0);
  const std::uint32_t limit = expected.max_row_count == 0 ? UINT32_MAX : expected.max_row_count;
  if (is_portal_suspended_ ? row_count != limit : row_count > limit) {
    throw ProtocolViolation(fmt::format("an Execute with max_row_count {} returned {} rows",
                                        expected.max_row_count, row_count));
  }
}

void ReplyChecker::decode_row(std::string_view body, const ExpectedReply& expected) {
  std::vector<postgres::FieldValue> fields;
  postgres::decode_data_row(body, fields);
  ++row_count_;
  std::vector<std::int64_t>& row = result_.rows.emplace_back();
  for (const postgres::FieldValue& field : fields) {
    if (!field) throw ProtocolViolation("a column is NULL, expected an integer");
    row.push_back(expected.result_format == postgres::Format::kBinary
                      ? decode_binary_integer(*field)
                      : decode_text_integer(*field));
  }
}

void ReplyChecker::handle_error(const postgres::ErrorFields& error) {
  has_session_ended_ = error.severity == "FATAL";
  is_skipping_to_sync_ = true;
  if (!has_failed()) {
    result_.sqlstate = error.sqlstate;
    result_.error_message = error.message;
  } else if (!has_session_ended_) {
    throw ProtocolViolation(fmt::format("a second error precedes Sync: {}", error.message));
  }
  drop_skipped_replies();
}

void ReplyChecker::drop_skipped_replies() {
  std::erase_if(expected_replies_, [this](const ExpectedReply& reply) {
    return has_session_ended_ || (is_skipping_to_sync_ && reply.final_types != "Z");
  });
}

}  // namespace holdfast::testing
