#pragma once

#include <cstdint>
#include <random>

#include "common/random.h"

namespace holdfast::testing {

// Produces the same values for the same seed with every standard library.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(std::uint64_t seed) : generator_(seed) {}

  void fill_bytes(std::span<std::byte> output) override {
    for (std::byte& byte : output) byte = static_cast<std::byte>(generator_());
  }

  // Returns a value in [0, bound).
  std::uint64_t generate_below(std::uint64_t bound) { return generator_() % bound; }
  // Returns a value in [minimum, maximum].
  std::int64_t generate_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(generate_below(maximum - minimum + 1));
  }
  bool generate_bool(double probability) {
    return static_cast<double>(generator_() >> 11) * 0x1p-53 < probability;
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace holdfast::testing
