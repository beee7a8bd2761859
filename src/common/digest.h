#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string>

#include "common/encoding.h"

namespace holdfast {

// An order-sensitive hash of encodable values, for comparing the state of two nodes.
class Digest {
 public:
  template <typename... Values>
  void add_values(const Values&... values) {
    buffer_.clear();
    (append_encoded(buffer_, values), ...);
    hash_ = XXH3_64bits_withSeed(buffer_.data(), buffer_.size(), hash_);
  }

  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

 private:
  std::string buffer_;
  std::uint64_t hash_ = 0;
};

}  // namespace holdfast
