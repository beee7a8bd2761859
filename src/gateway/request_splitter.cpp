#include "gateway/request_splitter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/postgres_messages.h"
#include "protocol/session_envelopes.h"

namespace holdfast {
namespace {

using postgres::FrontendType;

// Checked before the body arrives, so that a stream that is out of step fails at once.
void check_type(char code) {
  if (static_cast<FrontendType>(code) == FrontendType::kFunctionCall) {
    throw_unsupported("the FunctionCall message");
  }
  constexpr std::string_view kSessionMessageTypes = "BEQSDPCHXdcf";
  if (kSessionMessageTypes.find(code) == std::string_view::npos) {
    throw_sql_error(sqlstate::kProtocolViolation, fmt::format("invalid frontend message type {}",
                                                              static_cast<std::uint8_t>(code)));
  }
}

void check_body(const postgres::FrontendMessage& message) {
  thread_local postgres::Bind bind;
  switch (message.type) {
    case FrontendType::kBind:
      postgres::decode_bind(message.body, bind);
      break;
    case FrontendType::kClose:
      postgres::decode_close(message.body);
      break;
    case FrontendType::kCopyData:
      break;
    case FrontendType::kCopyFail:
      postgres::decode_copy_fail(message.body);
      break;
    case FrontendType::kDescribe:
      postgres::decode_describe(message.body);
      break;
    case FrontendType::kExecute:
      postgres::decode_execute(message.body);
      break;
    case FrontendType::kParse:
      postgres::decode_parse(message.body);
      break;
    case FrontendType::kQuery:
      postgres::decode_query(message.body);
      break;
    default:
      postgres::check_empty_body(message);
  }
}

bool ends_request(FrontendType type) {
  return type == FrontendType::kSync || type == FrontendType::kQuery ||
         type == FrontendType::kFlush || type == FrontendType::kCopyDone ||
         type == FrontendType::kCopyFail;
}

// Only if the node sees Bind, Execute and Sync together does an autocommit SELECT read a snapshot.
bool continues_statement(FrontendType previous_type, FrontendType type) {
  switch (type) {
    case FrontendType::kDescribe:
      return previous_type == FrontendType::kBind;
    case FrontendType::kExecute:
      return previous_type == FrontendType::kBind || previous_type == FrontendType::kDescribe;
    case FrontendType::kSync:
      return previous_type == FrontendType::kExecute;
    default:
      return false;
  }
}

bool may_be_continued(FrontendType type) {
  return continues_statement(type, FrontendType::kExecute) ||
         continues_statement(type, FrontendType::kSync);
}

// Returns the size of the body if `input` starts with a CopyData that no request can hold, else 0.
// pg_restore sends one for each row of an uncompressed archive.
std::size_t peek_large_copy_data_size(std::string_view input) {
  if (static_cast<FrontendType>(input[0]) != FrontendType::kCopyData) return 0;
  const std::size_t size = postgres::peek_message_size(input, kMaxBackendMessageSize).value_or(0);
  return size > kMaxPostgresMessageSize ? size - postgres::kHeaderSize : 0;
}

}  // namespace

std::optional<RequestBatch> RequestSplitter::take_copy_data(std::string_view& input) {
  const std::size_t size = std::min(copy_data_size_, kChunkSize);
  if (input.size() < size) return std::nullopt;
  const RequestBatch batch{.payload = input.substr(0, size), .is_copy_data = true};
  input.remove_prefix(size);
  copy_data_size_ -= size;
  return batch;
}

std::optional<RequestBatch> RequestSplitter::take_batch(std::string_view& input) {
  const auto cut_input = [&](std::size_t size, bool is_last) {
    const RequestBatch batch{
        .payload = input.substr(0, size), .is_last = is_last, .last_type = last_type_};
    input.remove_prefix(is_last ? input.size() : size);
    checked_size_ = 0;
    return batch;
  };
  awaited_size_ = 0;
  if (copy_data_size_ > 0) return take_copy_data(input);
  while (checked_size_ < input.size()) {
    std::string_view unchecked = input.substr(checked_size_);
    const bool is_full = checked_size_ >= kChunkSize;
    if (is_full && !continues_statement(last_type_, static_cast<FrontendType>(unchecked[0])))
      return cut_input(checked_size_, false);
    check_type(unchecked[0]);
    if (const std::size_t body_size = peek_large_copy_data_size(unchecked)) {
      if (checked_size_ > 0) return cut_input(checked_size_, false);
      input.remove_prefix(postgres::kHeaderSize);
      copy_data_size_ = body_size;
      return take_copy_data(input);
    }
    const std::optional<std::size_t> size = postgres::peek_message_size(unchecked);
    if (is_full && size && checked_size_ + *size > kMaxRequestSize)
      return cut_input(checked_size_, false);
    if (!size || *size > unchecked.size()) {
      if (size) awaited_size_ = checked_size_ + *size;
      break;
    }
    const postgres::FrontendMessage message = postgres::take_frontend_message(unchecked);
    check_body(message);

    const std::size_t offset = std::exchange(checked_size_, checked_size_ + *size);
    if (message.type == FrontendType::kTerminate) return cut_input(offset, true);
    last_type_ = message.type;
    if ((checked_size_ >= kChunkSize && !may_be_continued(last_type_)) ||
        ends_request(last_type_)) {
      return cut_input(checked_size_, false);
    }
  }
  return std::nullopt;
}

bool reaches_terminate(std::string_view input) try {
  RequestSplitter splitter;
  while (const std::optional<RequestBatch> batch = splitter.take_batch(input)) {
    if (batch->is_last) return true;
  }
  return false;
} catch (const SqlException&) {
  return false;
}

}  // namespace holdfast
