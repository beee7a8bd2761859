#pragma once

#include "common/random.h"

namespace holdfast {

// OpenSSL's cryptographically secure generator. Thread-safe.
class SystemRandom final : public Random {
 public:
  void fill_bytes(std::span<std::byte> output) override;
};

}  // namespace holdfast
