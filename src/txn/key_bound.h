#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <compare>
#include <utility>

#include "txn/lock_request.h"

namespace holdfast {

// A position between keys. A target covers the keys between its two bounds.
class KeyBound {
 public:
  enum class Side : std::uint8_t { kBeforeKey, kAfterKey, kAfterAllKeys };

  KeyBound(std::string_view key, Side side)
      : key_address_(std::bit_cast<std::uintptr_t>(key.data())),
        key_size_(key.size()),
        side_(to_integer(side)) {
    std::array<unsigned char, kHeadSize> bytes{};
    if (side == Side::kAfterAllKeys) bytes.fill(0xFF);
    std::copy_n(key.begin(), std::min(key.size(), kHeadSize), bytes.begin());
    head_ = {boost::endian::load_big_u64(bytes.data()), boost::endian::load_big_u64(&bytes[8])};
  }

  static KeyBound make_begin(const LockTarget& target) { return {target.begin, Side::kBeforeKey}; }
  static KeyBound make_end(const LockTarget& target) {
    if (target.kind == LockTarget::Kind::kKey) return {target.begin, Side::kAfterKey};
    if (target.kind == LockTarget::Kind::kBoundedRange) return {target.end, Side::kBeforeKey};
    return {{}, Side::kAfterAllKeys};
  }

  [[nodiscard]] std::string_view get_key() const {
    return {std::bit_cast<const char*>(std::uintptr_t{key_address_}), key_size_};
  }
  [[nodiscard]] Side get_side() const { return static_cast<Side>(side_); }

  std::strong_ordering operator<=>(const KeyBound& other) const {
    if (head_.first != other.head_.first) return head_.first <=> other.head_.first;
    if (head_.second != other.head_.second) return head_.second <=> other.head_.second;
    return compare_tails(other);
  }

 private:
  static constexpr std::size_t kHeadSize = 16;

  [[nodiscard]] std::strong_ordering compare_tails(const KeyBound& other) const {
    if (get_side() != Side::kAfterAllKeys && other.get_side() != Side::kAfterAllKeys) {
      const std::string_view key = get_key();
      const std::string_view other_key = other.get_key();
      const std::strong_ordering order = std::min(key.size(), other_key.size()) <= kHeadSize
                                             ? key.size() <=> other_key.size()
                                             : key <=> other_key;
      if (std::is_neq(order)) return order;
    }
    return get_side() <=> other.get_side();
  }

  std::pair<std::uint64_t, std::uint64_t> head_;  // Big-endian, and padded with zeros.
  std::uint64_t key_address_ : 48;
  std::uint64_t key_size_ : 14;
  std::uint64_t side_ : 2;
};

}  // namespace holdfast
