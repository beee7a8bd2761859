#include "unit/engine/test_session.h"

#include <fmt/format.h>

namespace holdfast::testing {
namespace {

using postgres::BackendType;

std::string render_body(const postgres::BackendMessage& message) {
  std::vector<std::string_view> parts;
  switch (message.type) {
    case BackendType::kRowDescription:
      for (const auto& field : postgres::decode_row_description(message.body)) {
        parts.push_back(field.name);
      }
      break;
    case BackendType::kDataRow: {
      std::vector<postgres::FieldValue> fields;
      postgres::decode_data_row(message.body, fields);
      for (const postgres::FieldValue& field : fields) parts.push_back(field.value_or("NULL"));
      break;
    }
    case BackendType::kErrorResponse:
    case BackendType::kNoticeResponse: {
      const postgres::ErrorFields error = postgres::decode_error(message.body);
      parts.push_back(error.sqlstate);
      if (!error.position.empty()) parts.push_back(error.position);
      break;
    }
    case BackendType::kParameterStatus: {
      const auto [name, value] = postgres::decode_parameter_status(message.body);
      parts = {name, value};
      break;
    }
    case BackendType::kCommandComplete:
      parts.push_back(postgres::decode_command_complete(message.body));
      break;
    case BackendType::kReadyForQuery:
    case BackendType::kCopyData:
      parts.push_back(message.body);
      break;
    default:
      return "";
  }
  return fmt::format(":{}", fmt::join(parts, ","));
}

}  // namespace

std::string render_messages(std::string_view payload) {
  std::string text;
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (!text.empty()) text += '|';
    text += static_cast<char>(message.type) + render_body(message);
  }
  return text;
}

TestSession::TestSession(EnginePair& pair, const std::map<std::string, std::string>& parameters)
    : pair_(pair) {
  const OpenReply reply = pair.open_session(parameters);
  request_.token = reply.token.value();
  for (std::string_view payload = reply.payload; !payload.empty();) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == BackendType::kBackendKeyData) {
      key_ = postgres::decode_backend_key_data(message.body);
    }
  }
}

std::string TestSession::run_query(std::string_view text) {
  send_query(text);
  return wait_for_result();
}

std::string TestSession::run_messages(std::string payload) {
  send_messages(std::move(payload));
  return wait_for_result();
}

void TestSession::send_query(std::string_view text, Duration age) {
  std::string payload;
  postgres::append_query(payload, text);
  send_messages(std::move(payload), age);
}

void TestSession::send_messages(std::string payload, Duration age) {
  request_.age = age;
  request_.known_commit_lsn = pair_.get_primary().get_published_lsn();
  request_.acknowledged_number = request_.sequence_number;
  request_.sequence_number = get_successor(request_.sequence_number);
  request_.payload = std::move(payload);
  pair_.send_request(request_);
}

std::string TestSession::wait_for_result(Duration timeout) {
  // A new standby reads its disk, which takes virtual time.
  if (pair_.takeover_probability > 0) timeout += std::chrono::seconds(30);
  const std::optional<std::string> payload = wait_for_payload(timeout);
  return payload ? render_messages(*payload) : "(waiting)";
}

std::optional<std::string> TestSession::wait_for_payload(Duration timeout) {
  while (true) {
    std::optional<Reply> reply;
    const auto has_reply = [&] { return reply || (reply = pair_.take_reply(request_.token)); };
    if (!pair_.run_with_takeovers(has_reply, timeout)) return std::nullopt;
    received_payload_ += reply->payload;
    if (reply->status != ReplyStatus::kPartial) return std::exchange(received_payload_, {});
    ++partial_reply_count;
    send_messages({});
  }
}

std::string TestSession::repeat_request(int offset) {
  send_repetition(offset);
  return wait_for_result();
}

void TestSession::send_repetition(int offset) {
  Request request = request_;
  request.sequence_number = SequenceNumber{to_integer(request.sequence_number) + offset};
  pair_.send_request(request);
}

void TestSession::send_cancel() {
  cancel_call_id_ = get_successor(cancel_call_id_);
  send_numbered_cancel({request_.sequence_number});
}

void TestSession::repeat_cancel() {
  pair_.get_primary().handle_message(
      EnginePair::kClientId,
      CancelRequest{cancel_call_id_, SessionId{key_.process_id}, key_.secret_key, cancel_target_});
}

CancelTarget TestSession::look_up_cancel_target() {
  cancel_call_id_ = get_successor(cancel_call_id_);
  pair_.loop.run_for(std::chrono::milliseconds(1));  // For the answers to earlier calls.
  pair_.call_answers.clear();
  pair_.get_primary().handle_message(
      EnginePair::kClientId,
      CancelTargetRequest{cancel_call_id_, SessionId{key_.process_id}, key_.secret_key});
  pair_.loop.run_until([&] { return !pair_.call_answers.empty(); });
  return std::get<CancelTargetReply>(pair_.call_answers.front()).target.value();
}

void TestSession::send_numbered_cancel(const CancelTarget& target) {
  cancel_target_ = target;
  repeat_cancel();
}

void TestSession::send_close() {
  pair_.get_primary().handle_message(EnginePair::kClientId, CloseRequest{{}, request_.token});
}

}  // namespace holdfast::testing
