#include "distributed/shard_map.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <string>

namespace holdfast {
namespace {

constexpr std::size_t kUuidSize = 16;

std::optional<std::int64_t> parse_integer(std::string_view bytes, postgres::Format format) {
  if (format == postgres::Format::kText) {
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(bytes.data(), bytes.data() + bytes.size(), value);
    if (error != std::errc() || end != bytes.data() + bytes.size()) return std::nullopt;
    return value;
  }
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  if (bytes.size() == sizeof(std::int16_t)) return boost::endian::load_big_s16(data);
  if (bytes.size() == sizeof(std::int32_t)) return boost::endian::load_big_s32(data);
  if (bytes.size() == sizeof(std::int64_t)) return boost::endian::load_big_s64(data);
  return std::nullopt;
}

}  // namespace

ShardNumber hash_integer_key(std::int64_t key) {
  const std::int64_t bytes = boost::endian::native_to_little(key);
  return hash_string_key({reinterpret_cast<const char*>(&bytes), sizeof(bytes)});
}

ShardNumber hash_string_key(std::string_view key) {
  return static_cast<ShardNumber>(XXH64(key.data(), key.size(), 0) % kShardCount);
}

std::optional<ShardNumber> hash_parameter(ShardKeyKind kind, std::string_view bytes,
                                          postgres::Format format) {
  if (kind == ShardKeyKind::kInteger) {
    const std::optional<std::int64_t> value = parse_integer(bytes, format);
    return value ? std::optional(hash_integer_key(*value)) : std::nullopt;
  }
  if (kind == ShardKeyKind::kText || format == postgres::Format::kBinary) {
    return hash_string_key(bytes);
  }
  std::string digits(bytes.substr(0, 3 * kUuidSize));
  std::erase(digits, '-');
  if (digits.size() != 2 * kUuidSize || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return hash_string_key(absl::HexStringToBytes(digits));
}

}  // namespace holdfast
