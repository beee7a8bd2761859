#pragma once

// The field types from which PostgreSQL messages are built: big-endian integers and strings.

#include <array>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/postgres_messages.h"

namespace holdfast::postgres {

// Reads the fields of one message. Every function throws SqlException 08P01 on malformed input.
class FieldReader {
 public:
  FieldReader(std::string_view message_name, std::string_view body)
      : message_name_(message_name), body_(body) {}

  std::string_view read_bytes(std::size_t size) {
    if (size > body_.size()) throw_malformed("message is truncated");
    const std::string_view bytes = body_.substr(0, size);
    body_.remove_prefix(size);
    return bytes;
  }

  template <std::integral T>
  T read_integer() {
    T value;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return boost::endian::big_to_native(value);
  }

  // Reads a zero-terminated string.
  std::string_view read_string();
  // Reads a 32-bit length, which is -1 for NULL, and that many bytes.
  FieldValue read_value();
  Format read_format();

  void check_end() const {
    if (!body_.empty()) throw_malformed("unexpected bytes follow the last field");
  }
  [[noreturn]] void throw_malformed(std::string_view cause) const;

 private:
  std::string_view message_name_;
  std::string_view body_;
};

// Decodes a body that is one zero-terminated string.
std::string_view decode_string_body(std::string_view message_name, std::string_view body);

// Writes `value` at `address`, and returns the address after it.
template <std::integral T>
char* store_integer(char* address, T value) {
  boost::endian::native_to_big_inplace(value);
  std::memcpy(address, &value, sizeof value);
  return address + sizeof value;
}

template <std::integral... T>
void append_integers(std::string& output, T... values) {
  std::array<char, (sizeof(T) + ...)> bytes;
  char* address = bytes.data();
  ((address = store_integer(address, values)), ...);
  output.append(bytes.data(), bytes.size());
}

template <std::integral T>
void append_integer(std::string& output, T value) {
  append_integers(output, value);
}

// Appends `text` up to its first zero byte, and a terminator.
inline void append_string(std::string& output, std::string_view text) {
  output.append(text.substr(0, text.find('\0')));
  output.push_back('\0');
}

void append_value(std::string& output, FieldValue value);

// Overwrites the 32-bit integer at `offset`.
inline void store_length(std::string& output, std::size_t offset, std::size_t length) {
  store_integer<std::uint32_t>(output.data() + offset, length);
}

// Appends a length that includes itself, and then whatever `append_body` appends to `output`.
template <typename Appender>
void append_with_length(std::string& output, const Appender& append_body) {
  const std::size_t offset = output.size();
  append_integer<std::uint32_t>(output, 0);
  append_body();
  store_length(output, offset, output.size() - offset);
}

template <typename Type, typename Appender>
void build_message(std::string& output, Type type, const Appender& append_body) {
  output.push_back(static_cast<char>(type));
  append_with_length(output, append_body);
}

}  // namespace holdfast::postgres
