#pragma once

#include <cstddef>
#include <span>
#include <type_traits>

namespace holdfast {

// Cryptographically secure in production; seeded in the simulator.
class Random {
 public:
  virtual ~Random() = default;

  virtual void fill_bytes(std::span<std::byte> output) = 0;

  template <typename T>
    requires std::has_unique_object_representations_v<T>
  T generate_value() {
    T value;
    fill_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }
};

}  // namespace holdfast
