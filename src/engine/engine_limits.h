#pragma once

#include <chrono>
#include <cstddef>

namespace holdfast {

inline constexpr std::size_t kMaxSessionCount = 1'000'000;

inline constexpr std::chrono::seconds kDefaultSessionGracePeriod{10};

// The limits that an operator can change; docs/limits.md says what each one covers.
struct EngineLimits {
  std::size_t max_session_count = 100'000;
  std::size_t statement_memory_limit = std::size_t{1} << 30;
  std::size_t transaction_memory_limit = std::size_t{2} << 30;
  std::size_t total_memory_limit = std::size_t{4} << 30;
  // A request that would start a transaction is refused after waiting this long behind others.
  std::chrono::microseconds queue_timeout = std::chrono::seconds(2);
  std::size_t temporary_file_limit = std::size_t{32} << 30;
};

}  // namespace holdfast
