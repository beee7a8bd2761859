#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "bench/connection_uri.h"
#include "common/event_loop.h"
#include "io/polling_policy.h"

namespace holdfast::bench {

enum class QueryProtocol { kPrepared, kSimple };
enum class BookingIsolation { kSerializable, kReadCommitted };
enum class BookingEnd { kCommit, kRollback };

// docs/benchmarking.md describes the options.
struct BenchmarkOptions {
  ConnectionUri uri;
  std::uint64_t session_count = 16;
  std::optional<std::uint64_t> worker_count;
  std::optional<std::uint64_t> statements_per_second;  // Absent means saturation.
  Duration warmup{};
  Duration duration = std::chrono::seconds(10);
  Duration think_time{};
  Duration timeout = std::chrono::seconds(60);
  QueryProtocol protocol = QueryProtocol::kPrepared;
  BookingIsolation isolation = BookingIsolation::kSerializable;
  BookingEnd booking_end = BookingEnd::kCommit;
  PollingMode polling_mode = choose_polling_mode();
  std::uint64_t seed = 1;
  std::filesystem::path timeline_path;
};

}  // namespace holdfast::bench
