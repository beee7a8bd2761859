#include "bench/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace holdfast::bench {
namespace {

constexpr int kPrecisionBits = 7;

std::size_t get_bucket_index(std::uint64_t value) {
  const auto shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (static_cast<std::size_t>(shift) << kPrecisionBits) + (value >> shift);
}

template <typename Element>
Element& get_or_append(std::vector<Element>& elements, std::size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  ++get_or_append(bucket_counts, get_bucket_index(latency.count()));
  ++sample_count;
  maximum = std::max(maximum, latency);
}

Duration LatencyHistogram::get_bucket_maximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kPrecisionBits, 1) - 1;
  return Duration(((index - (shift << kPrecisionBits) + 1) << shift) - 1);
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  for (std::size_t index = 0; index < other.bucket_counts.size(); ++index) {
    get_or_append(bucket_counts, index) += other.bucket_counts[index];
  }
  sample_count += other.sample_count;
  maximum = std::max(maximum, other.maximum);
}

Duration LatencyHistogram::compute_quantile(double fraction) const {
  const auto rank =
      static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(sample_count)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count >= rank) return std::min(get_bucket_maximum(index), maximum);
  }
  return maximum;
}

LatencyHistogram Statistics::sum_latencies() const {
  LatencyHistogram total;
  for (std::size_t index = 0; index < kStatementKindCount; ++index) {
    if (static_cast<StatementKind>(index) != StatementKind::kFetchFirst)
      total.add_histogram(latencies[index]);
  }
  return total;
}

void Statistics::add_failures(FailureKind kind, const Failures& added_failures) {
  Failures& total = failures[static_cast<std::size_t>(kind)];
  if (total.count == 0) total.example = added_failures.example;
  total.count += added_failures.count;
}

TimelineEntry& Statistics::get_timeline_entry(Duration offset) {
  return get_or_append(timeline, offset / kTimelineInterval);
}

void Statistics::add_timeline_latency(Duration offset, Duration latency) {
  Duration& max_latency = get_timeline_entry(offset).max_latency;
  max_latency = std::max(max_latency, latency);
  get_or_append(latencies_by_second, offset / std::chrono::seconds(1)).add_sample(latency);
}

FailureKind classify_error(std::string_view sqlstate) {
  if (sqlstate == "40001" || sqlstate == "40P01") return FailureKind::kAbort;
  return sqlstate == "40000" || sqlstate == "53000" ? FailureKind::kRefusal : FailureKind::kError;
}

void SaleStatistics::add_statistics(const SaleStatistics& other) {
  for (std::size_t index = 0; index < latencies.size(); ++index)
    latencies[index].add_histogram(other.latencies[index]);
  send_delays.add_histogram(other.send_delays);
  checkout_count += other.checkout_count;
  abandoned_checkout_count += other.abandoned_checkout_count;
  purchases.insert(purchases.end(), other.purchases.begin(), other.purchases.end());
}

void Statistics::add_statistics(const Statistics& other) {
  sale.add_statistics(other.sale);
  for (std::size_t index = 0; index < kStatementKindCount; ++index) {
    latencies[index].add_histogram(other.latencies[index]);
  }
  send_delays.add_histogram(other.send_delays);
  if (other.longest_stall.latency > longest_stall.latency) longest_stall = other.longest_stall;
  statement_count += other.statement_count;
  commit_count += other.commit_count;
  unstarted_transaction_count += other.unstarted_transaction_count;
  acknowledged_bookings.insert(acknowledged_bookings.end(), other.acknowledged_bookings.begin(),
                               other.acknowledged_bookings.end());
  for (std::size_t index = 0; index < kFailureKindCount; ++index) {
    add_failures(static_cast<FailureKind>(index), other.failures[index]);
  }
  for (std::size_t index = 0; index < other.latencies_by_second.size(); ++index) {
    get_or_append(latencies_by_second, index).add_histogram(other.latencies_by_second[index]);
  }
  for (std::size_t index = 0; index < other.timeline.size(); ++index) {
    TimelineEntry& entry = get_or_append(timeline, index);
    const TimelineEntry& other_entry = other.timeline[index];
    entry.statement_count += other_entry.statement_count;
    entry.commit_count += other_entry.commit_count;
    entry.failure_count += other_entry.failure_count;
    entry.max_latency = std::max(entry.max_latency, other_entry.max_latency);
  }
}

}  // namespace holdfast::bench
