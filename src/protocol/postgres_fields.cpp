#include "protocol/postgres_fields.h"

#include <fmt/format.h>

#include "protocol/session_messages.h"

namespace holdfast::postgres {
namespace {

std::optional<std::size_t> read_message_size(std::string_view input, std::size_t max_length) {
  if (input.size() < kHeaderSize) return std::nullopt;
  const auto length = FieldReader("header", input.substr(1)).read_integer<std::uint32_t>();
  if (length < sizeof length || length > max_length) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("invalid message length {}: must be between 4 and {} bytes", length,
                                max_length));
  }
  return std::size_t{length} + 1;
}

template <typename Type>
Message<Type> take_message(std::string_view& input, std::size_t max_length) {
  const std::optional<std::size_t> size = read_message_size(input, max_length);
  if (!size || *size > input.size()) {
    throw_sql_error(sqlstate::kProtocolViolation, "input ends in the middle of a message");
  }
  const Message<Type> message{static_cast<Type>(input[0]),
                              input.substr(kHeaderSize, *size - kHeaderSize)};
  input.remove_prefix(*size);
  return message;
}

}  // namespace

std::optional<std::size_t> peek_message_size(std::string_view input) {
  return read_message_size(input, kMaxPostgresMessageSize);
}

std::optional<std::size_t> peek_message_size(std::string_view input, std::size_t max_length) {
  return read_message_size(input, max_length);
}

FrontendMessage take_frontend_message(std::string_view& input) {
  return take_message<FrontendType>(input, kMaxPostgresMessageSize);
}

BackendMessage take_backend_message(std::string_view& input) {
  return take_message<BackendType>(input, kMaxBackendMessageSize);
}

std::string_view FieldReader::read_string() {
  const std::size_t size = body_.find('\0');
  if (size == std::string_view::npos) throw_malformed("string has no terminator");
  return read_bytes(size + 1).substr(0, size);
}

FieldValue FieldReader::read_value() {
  const auto size = read_integer<std::int32_t>();
  if (size == -1) return std::nullopt;
  if (size < 0) throw_malformed(fmt::format("value length {} is negative", size));
  return read_bytes(size);
}

Format FieldReader::read_format() {
  const auto code = read_integer<std::int16_t>();
  if (code != 0 && code != 1) throw_malformed(fmt::format("unknown format code {}", code));
  return static_cast<Format>(code);
}

void FieldReader::throw_malformed(std::string_view cause) const {
  throw_sql_error(sqlstate::kProtocolViolation,
                  fmt::format("invalid {} message: {}", message_name_, cause));
}

std::string_view decode_string_body(std::string_view message_name, std::string_view body) {
  FieldReader reader(message_name, body);
  const std::string_view text = reader.read_string();
  reader.check_end();
  return text;
}

void append_value(std::string& output, FieldValue value) {
  append_integer(output, value ? static_cast<std::int32_t>(value->size()) : -1);
  if (value) output.append(*value);
}

}  // namespace holdfast::postgres
