#include "bench/statistics.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "bench/report.h"

namespace holdfast::bench {
namespace {

using std::chrono::milliseconds;

TEST(LatencyHistogramTest, MergedQuantilesExceedTheExactOnesByLessThanOnePercent) {
  constexpr std::size_t kSampleCount = 1024;
  std::mt19937_64 random(1);
  std::vector<Duration> samples;
  std::array<LatencyHistogram, 2> histograms;
  while (samples.size() < kSampleCount) {
    const std::uint64_t shift = 32 + random() % 32;
    samples.emplace_back(random() >> shift);
    histograms[samples.size() % 2].add_sample(samples.back());
  }
  histograms[0].add_histogram(histograms[1]);
  std::ranges::sort(samples);
  for (std::size_t rank = 1; rank <= kSampleCount; ++rank) {
    const Duration exact = samples[rank - 1];
    const Duration quantile =
        histograms[0].compute_quantile(static_cast<double>(rank) / kSampleCount);
    ASSERT_GE(quantile, exact);
    ASSERT_LE(quantile, exact + exact / 128);
  }
  EXPECT_EQ(histograms[0].compute_quantile(1), samples.back());
}

TEST(ReportTest, MergesWorkersAndKeepsLockWaitsApart) {
  Statistics first{.longest_stall = {milliseconds(2), milliseconds(5), StatementKind::kLookup},
                   .statement_count = 30,
                   .commit_count = 1};
  first.latencies[static_cast<int>(StatementKind::kLookup)].add_sample(milliseconds(2));
  first.latencies[static_cast<int>(StatementKind::kFetchFirst)].add_sample(milliseconds(900));
  first.get_timeline_entry(milliseconds(9)) = {3, 1, 0, milliseconds(2)};
  Statistics second{.longest_stall = {milliseconds(7), milliseconds(18), StatementKind::kCommit},
                    .statement_count = 20,
                    .commit_count = 2};
  second.latencies[static_cast<int>(StatementKind::kCommit)].add_sample(milliseconds(7));
  second.add_failures(FailureKind::kRefusal, {4, "no standby"});
  second.get_timeline_entry(milliseconds(0)) = {1, 0, 4, milliseconds(1)};
  second.get_timeline_entry(milliseconds(25)) = {2, 2, 0, milliseconds(7)};
  first.add_timeline_latency(Duration{}, std::chrono::milliseconds(1));
  second.add_timeline_latency(2 * kTimelineInterval, std::chrono::milliseconds(5));
  first.add_statistics(second);

  EXPECT_THAT(
      format_report({}, first),
      testing::AllOf(testing::StartsWith("5 statements/s (saturation) for 10 s"),
                     testing::ContainsRegex("all of the above +2 +2.007( +7.000){4}\n"),
                     testing::ContainsRegex("first fetch .lock waits. +1( +900.000){5}\n"),
                     testing::EndsWith(
                         "longest stall: 7.0 ms (commit, due at 0.018 s)\n"
                         "whole run: 3 commits, 0 aborts, 4 refusals, 0 errors, 0 wrong answers\n"
                         "one of the refusals: no standby\n")));
  std::ostringstream timeline;
  write_timeline(timeline, first);
  EXPECT_EQ(timeline.str(),
            "time_s,statement_count,commit_count,failure_count,max_latency_ms,second_p99_ms\n"
            "0.00,4,1,4,2.000,5.000\n0.01,0,0,0,0.000,5.000\n0.02,2,2,0,7.000,5.000\n");
}

}  // namespace
}  // namespace holdfast::bench
