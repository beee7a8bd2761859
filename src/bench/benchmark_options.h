#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/connection_uri.h"
#include "common/event_loop.h"
#include "io/polling_policy.h"

namespace holdfast::bench {

enum class QueryProtocol { kPrepared, kSimple };
enum class BookingIsolation { kSerializable, kReadCommitted };
enum class BookingEnd { kCommit, kRollback };

struct WeightedDatabase {
  std::string name;
  std::uint64_t weight = 1;
};

// bench/README.md describes the options.
struct BenchmarkOptions {
  ConnectionUri uri;
  std::vector<WeightedDatabase> databases;  // Empty means the database of `uri`.
  std::vector<ConnectionUri> shard_uris;
  std::uint64_t session_count = 16;
  std::uint64_t buyer_count = 0;
  std::optional<std::uint64_t> journey_percent;
  std::optional<std::uint64_t> worker_count;
  std::optional<std::uint64_t> statements_per_second;  // Absent means saturation.
  std::optional<std::uint64_t> start_unix_time;        // In seconds.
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
  std::filesystem::path result_path;
};

}  // namespace holdfast::bench
