#include "sql/types/value_hash.h"

#include <algorithm>
#include <array>
#include <bit>

#include "sql/types/ascii.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Bob Jenkins's lookup3.
class JenkinsHash {
 public:
  JenkinsHash(std::size_t size, std::uint64_t seed) {
    words_.fill(0x9E3779B9 + static_cast<std::uint32_t>(size) + 3923095);
    if (seed == 0) return;
    words_[0] += static_cast<std::uint32_t>(seed >> 32);
    words_[1] += static_cast<std::uint32_t>(seed);
    mix_words();
  }

  std::uint64_t hash_bytes(std::string_view bytes) {
    for (; bytes.size() >= kBlockSize; bytes.remove_prefix(kBlockSize)) {
      for (std::size_t index = 0; index < kBlockSize; ++index) add_byte(bytes[index], index);
      mix_words();
    }
    // The last block leaves the lowest byte of the third word free.
    for (std::size_t index = 0; index < bytes.size(); ++index)
      add_byte(bytes[index], index + index / 8);
    std::size_t index = 2;
    for (const int distance : {14, 11, 25, 16, 4, 14, 24}) {
      const std::uint32_t previous = words_[(index + 2) % 3];
      words_[index] = (words_[index] ^ previous) - std::rotl(previous, distance);
      index = (index + 1) % 3;
    }
    return std::uint64_t{words_[1]} << 32 | words_[2];
  }

 private:
  static constexpr std::size_t kBlockSize = 12;

  void add_byte(char byte, std::size_t offset) {
    words_[offset / 4] += std::uint32_t{static_cast<std::uint8_t>(byte)} << (offset % 4 * 8);
  }

  void mix_words() {
    std::size_t index = 0;
    for (const int distance : {4, 6, 8, 16, 19, 4}) {
      std::uint32_t& previous = words_[(index + 2) % 3];
      words_[index] = (words_[index] - previous) ^ std::rotl(previous, distance);
      index = (index + 1) % 3;
      previous += words_[index];
    }
  }

  std::array<std::uint32_t, 3> words_{};
};

}  // namespace

std::uint64_t compute_portable_hash(TypeId type, const Value& value, std::uint64_t seed) {
  if (value.get_kind() != Value::Kind::kInteger) {
    const std::string_view bytes =
        type == kBpchar ? ascii::trim_padding(value.get_string()) : value.get_string();
    return JenkinsHash(bytes.size(), seed).hash_bytes(bytes);
  }
  const std::int64_t number = value.get_integer();
  const auto bytes = std::bit_cast<std::array<char, 4>>(
      static_cast<std::uint32_t>(number ^ (number < 0 ? ~number : number) >> 32));
  return JenkinsHash(bytes.size(), seed).hash_bytes({bytes.data(), bytes.size()});
}

bool has_portable_hash(TypeId type) {
  constexpr std::array kTypes = {kBool,    kInt2,   kInt4,      kInt8,        kOid,
                                 kDate,    kTime,   kTimestamp, kTimestampTz, kText,
                                 kVarchar, kBpchar, kName,      kBytea,       kUuid};
  return std::ranges::count(kTypes, type) > 0;
}

}  // namespace holdfast::sql
