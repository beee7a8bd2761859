#pragma once

// What a worker measures. The types are aggregates, so that common/encoding.h can transfer them.

#include <cstdint>
#include <string>
#include <vector>

#include "bench/sale_workload.h"
#include "bench/workload.h"
#include "common/event_loop.h"

namespace holdfast::bench {

// Buckets are 1 microsecond wide up to 256, and above that at most 1/128 of their lower bound.
struct LatencyHistogram {
  std::vector<std::uint64_t> bucket_counts;
  std::uint64_t sample_count = 0;
  Duration maximum{};

  // Precondition: `latency` is not negative.
  void add_sample(Duration latency);
  static Duration get_bucket_maximum(std::size_t index);
  void add_histogram(const LatencyHistogram& other);
  // Returns an upper bound on the lowest `fraction` of the samples, or 0 if there are none.
  [[nodiscard]] Duration compute_quantile(double fraction) const;
};

enum class FailureKind : std::uint8_t {
  kAbort,    // SQLSTATE 40001 or 40P01.
  kRefusal,  // SQLSTATE 40000.
  kError,    // Any other error, a lost connection, or no answer before the timeout.
  kWrongAnswer,
};
inline constexpr std::size_t kFailureKindCount = 4;

FailureKind classify_error(std::string_view sqlstate);

struct Failures {
  std::uint64_t count = 0;
  std::string example;
};

inline constexpr Duration kTimelineInterval = std::chrono::milliseconds(10);

// The statements that were answered in one interval.
struct TimelineEntry {
  std::uint32_t statement_count = 0;  // Successful ones.
  std::uint32_t commit_count = 0;
  std::uint32_t failure_count = 0;
  Duration max_latency{};  // Without kFetchFirst.
};

struct Stall {
  Duration latency{};
  Duration due_offset{};  // From the start of the run.
  StatementKind statement = StatementKind::kBegin;
};

struct Booking {
  std::int64_t booking_id = 0;
  std::int64_t customer_id = 0;
};

// What the buyers measure from the opening on. Their failures count with those of the bookings.
struct SaleStatistics {
  std::vector<LatencyHistogram> latencies = std::vector<LatencyHistogram>(kBuyerSteps.size());
  LatencyHistogram send_delays;
  std::uint64_t checkout_count = 0;
  std::uint64_t abandoned_checkout_count = 0;  // Of those that got a seat.
  std::vector<Purchase> purchases;             // Acknowledged ones.

  void add_statistics(const SaleStatistics& other);
};

struct Statistics {
  // Of the statements that were due in the measurement period, including those that failed.
  std::vector<LatencyHistogram> latencies = std::vector<LatencyHistogram>(kStatementKindCount);
  LatencyHistogram send_delays;
  Stall longest_stall;  // Without kFetchFirst.
  // Successful statements that were answered in the measurement period.
  std::uint64_t statement_count = 0;

  // Of the whole run.
  std::uint64_t commit_count = 0;
  std::uint64_t unstarted_transaction_count = 0;
  std::vector<Failures> failures = std::vector<Failures>(kFailureKindCount);
  std::vector<TimelineEntry> timeline;
  // Of the statements that were answered in each second, without kFetchFirst.
  std::vector<LatencyHistogram> latencies_by_second;
  std::vector<Booking> acknowledged_bookings;  // Recorded only for --result.
  SaleStatistics sale;

  [[nodiscard]] const Failures& get_failures(FailureKind kind) const {
    return failures[static_cast<std::size_t>(kind)];
  }
  // Returns the latencies of all statements except kFetchFirst.
  [[nodiscard]] LatencyHistogram sum_latencies() const;
  void add_failures(FailureKind kind, const Failures& added_failures);
  TimelineEntry& get_timeline_entry(Duration offset);
  void add_timeline_latency(Duration offset, Duration latency);
  void add_statistics(const Statistics& other);
};

}  // namespace holdfast::bench
