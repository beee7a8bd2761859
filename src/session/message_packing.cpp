// After the total size, each item starts with a type byte:
//   kVerbatimType   all remaining bytes
//   kDataRowType    the column count; for each column 0 for NULL, or its size plus 1 and its bytes
//   any other       the size of the body, and the body

#include "session/message_packing.h"

#include <boost/endian/conversion.hpp>

#include "protocol/postgres_messages.h"

namespace holdfast {
namespace {

using boost::endian::load_big_u32;
using boost::endian::store_big_u32;
using postgres::kHeaderSize;
using Byte = unsigned char;

constexpr Byte kVerbatimType = 0;
constexpr auto kDataRowType = static_cast<Byte>(postgres::BackendType::kDataRow);
constexpr std::size_t kLengthSize = 4;
constexpr std::size_t kColumnCountSize = 2;
// The rate of a bulk result is limited by CPU time, and a plain copy needs less of it.
constexpr std::size_t kMaxPackedInputSize = 8192;

const Byte* get_bytes(std::string_view input) {
  return reinterpret_cast<const Byte*>(input.data());
}

// These functions return the end of their output.

Byte* write_varint(Byte* output, std::size_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<Byte>(value | 0x80);
  *output++ = static_cast<Byte>(value);
  return output;
}

Byte* write_bytes(Byte* output, std::string_view bytes) {
  return output + bytes.copy(reinterpret_cast<char*>(output), bytes.size());
}

// Returns nullptr if `body` is malformed.
Byte* pack_row(Byte* output, std::string_view body) {
  if (body.size() < kColumnCountSize) return nullptr;
  std::size_t column_count = boost::endian::load_big_u16(get_bytes(body));
  body.remove_prefix(kColumnCountSize);
  output = write_varint(output, column_count);
  for (; column_count > 0; --column_count) {
    if (body.size() < kLengthSize) return nullptr;
    const std::uint32_t code = load_big_u32(get_bytes(body)) + 1;
    const std::size_t size = code == 0 ? 0 : code - 1;
    body.remove_prefix(kLengthSize);
    if (size > body.size()) return nullptr;
    output = write_bytes(write_varint(output, code), body.substr(0, size));
    body.remove_prefix(size);
  }
  return body.empty() ? output : nullptr;
}

// Removes the well-formed messages from the front of `messages`. The output is not longer than
// they.
Byte* pack_messages(Byte* output, std::string_view& messages) {
  while (messages.size() >= kHeaderSize) {
    const Byte type = *get_bytes(messages);
    const std::size_t length = load_big_u32(get_bytes(messages) + 1);
    if (type == kVerbatimType || length < kLengthSize || length >= messages.size()) break;
    const std::string_view body = messages.substr(kHeaderSize, length - kLengthSize);
    *output = type;
    Byte* end = type == kDataRowType ? pack_row(output + 1, body)
                                     : write_bytes(write_varint(output + 1, body.size()), body);
    if (end == nullptr) break;
    output = end;
    messages.remove_prefix(1 + length);
  }
  return output;
}

}  // namespace

void append_packed_messages(std::string& output, std::string_view messages) {
  append_varint(output, messages.size());
  if (messages.size() > kMaxPackedInputSize) {
    output += messages;
    return;
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only written bytes are read.
  std::array<Byte, kMaxPackedInputSize + 1> buffer;
  Byte* end = pack_messages(buffer.data(), messages);
  if (!messages.empty()) {
    *end = kVerbatimType;
    end = write_bytes(end + 1, messages);
  }
  output.append(reinterpret_cast<const char*>(buffer.data()), end - buffer.data());
}

void append_unpacked_messages(std::string& output, Decoder& decoder) {
  std::uint64_t remaining_size = decoder.read_varint();
  if (remaining_size > kMaxPackedInputSize) {
    output += decoder.read_bytes(remaining_size);
    return;
  }
  output.resize(output.size() + remaining_size);
  Byte* const end = reinterpret_cast<Byte*>(output.data() + output.size());
  const auto reserve_bytes = [&](std::size_t size) {
    if (size > remaining_size) throw DecodeError("packed messages exceed their declared size");
    return end - std::exchange(remaining_size, remaining_size - size);
  };
  const auto copy_bytes = [&](std::size_t size) {
    write_bytes(reserve_bytes(size), decoder.read_bytes(size));
  };
  while (remaining_size > 0) {
    const auto type = decoder.read_value<Byte>();
    if (type == kVerbatimType) return copy_bytes(remaining_size);
    Byte* header = reserve_bytes(kHeaderSize);
    if (type == kDataRowType) {
      auto column_count = decoder.read_value<std::uint16_t>();
      boost::endian::store_big_u16(reserve_bytes(kColumnCountSize), column_count);
      for (; column_count > 0; --column_count) {
        const auto code = decoder.read_value<std::uint32_t>();
        store_big_u32(reserve_bytes(kLengthSize), code - 1);
        if (code > 0) copy_bytes(code - 1);
      }
    } else {
      copy_bytes(decoder.read_varint());
    }
    *header = type;
    store_big_u32(header + 1, static_cast<std::uint32_t>(end - remaining_size - header - 1));
  }
}

}  // namespace holdfast
