#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace holdfast::bench {
namespace {

constexpr std::array<std::string_view, kFailureKindCount> kFailureNames{"aborts", "refusals",
                                                                        "errors", "wrong answers"};

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string format_latency_line(std::string_view name, const LatencyHistogram& histogram) {
  if (histogram.sample_count == 0) return {};
  std::string line = fmt::format("{:<24}{:>11}", name, histogram.sample_count);
  for (const double fraction : {0.5, 0.9, 0.99, 0.999, 1.0}) {
    line += fmt::format(" {:>9.3f}", to_milliseconds(histogram.compute_quantile(fraction)));
  }
  return line + '\n';
}

std::string format_latency_heading(std::string_view title) {
  return fmt::format("{:<24}{:>11}{:>10}{:>10}{:>10}{:>10}{:>10}\n", title, "count", "p50", "p90",
                     "p99", "p99.9", "max");
}

std::string format_sale_report(const BenchmarkOptions& options, const Statistics& statistics) {
  const SaleStatistics& sale = statistics.sale;
  std::string report = fmt::format(
      "sale: {} buyers, {} checkouts, {} seats abandoned, {} seats sold\n", options.buyer_count,
      sale.checkout_count, sale.abandoned_checkout_count, sale.purchases.size());
  report += format_latency_heading("buyers' latency, ms");
  LatencyHistogram statement_latencies;
  for (auto index = static_cast<std::size_t>(BuyerStep::kPrepare); index < kBuyerSteps.size();
       ++index) {
    report += format_latency_line(kBuyerSteps[index].name, sale.latencies[index]);
    statement_latencies.add_histogram(sale.latencies[index]);
  }
  report +=
      format_latency_line("all buyers' statements", statement_latencies) +
      format_latency_line("login", sale.latencies[static_cast<std::size_t>(BuyerStep::kLogIn)]) +
      format_latency_line("buyers' send delay", sale.send_delays);

  LatencyHistogram warmup_latencies;
  LatencyHistogram worst_latencies;
  std::chrono::seconds end_offset{};
  for (const LatencyHistogram& latencies : statistics.latencies_by_second) {
    if (++end_offset <= options.warmup) {
      warmup_latencies.add_histogram(latencies);
    } else if (latencies.compute_quantile(0.99) > worst_latencies.compute_quantile(0.99)) {
      worst_latencies = latencies;
    }
  }
  return report + format_latency_heading("bookings' latency, ms") +
         format_latency_line("before the opening", warmup_latencies) +
         format_latency_line("worst second after it", worst_latencies);
}

std::string format_latency_table(const Statistics& statistics) {
  std::string table = format_latency_heading("latency, ms");
  constexpr auto kLockWaitIndex = static_cast<std::size_t>(StatementKind::kFetchFirst);
  for (std::size_t index = 0; index < kStatementKindCount; ++index) {
    if (index == kLockWaitIndex) continue;
    table += format_latency_line(get_definition(static_cast<StatementKind>(index)).name,
                                 statistics.latencies[index]);
  }
  return table + format_latency_line("all of the above", statistics.sum_latencies()) +
         format_latency_line("first fetch (lock waits)", statistics.latencies[kLockWaitIndex]) +
         format_latency_line("send delay", statistics.send_delays);
}

// Returns [upper bound in microseconds, sample count] for each bucket that has samples.
nlohmann::json convert_histogram(const LatencyHistogram& histogram) {
  auto buckets = nlohmann::json::array();
  for (std::size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    if (const std::uint64_t count = histogram.bucket_counts[index]; count > 0)
      buckets.push_back({LatencyHistogram::get_bucket_maximum(index).count(), count});
  }
  return buckets;
}

std::vector<double> list_max_latencies_ms_by_second(const Statistics& statistics) {
  constexpr std::size_t kEntriesPerSecond = std::chrono::seconds(1) / kTimelineInterval;
  std::vector<double> latencies;
  for (std::size_t index = 0; index < statistics.timeline.size(); ++index) {
    if (index % kEntriesPerSecond == 0) latencies.push_back(0);
    latencies.back() =
        std::max(latencies.back(), to_milliseconds(statistics.timeline[index].max_latency));
  }
  return latencies;
}

nlohmann::json convert_statistics(const Statistics& statistics) {
  nlohmann::json failures;
  for (std::size_t index = 0; index < kFailureKindCount; ++index) {
    failures[std::string(kFailureNames[index])] = {{"count", statistics.failures[index].count},
                                                   {"example", statistics.failures[index].example}};
  }
  auto bookings = nlohmann::json::array();
  for (const Booking& booking : statistics.acknowledged_bookings)
    bookings.push_back({booking.booking_id, booking.customer_id});
  const Stall& stall = statistics.longest_stall;
  return {{"statement_count", statistics.statement_count},
          {"commit_count", statistics.commit_count},
          {"unstarted_transaction_count", statistics.unstarted_transaction_count},
          {"failures", failures},
          {"latencies", convert_histogram(statistics.sum_latencies())},
          {"send_delays", convert_histogram(statistics.send_delays)},
          {"longest_stall",
           {{"latency_ms", to_milliseconds(stall.latency)},
            {"due_s", to_seconds(stall.due_offset)},
            {"statement", get_definition(stall.statement).name}}},
          {"max_latencies_ms", list_max_latencies_ms_by_second(statistics)},
          {"acknowledged_bookings", bookings}};
}

}  // namespace

void write_result(std::ostream& output, const BenchmarkOptions& options, const RunResult& result) {
  nlohmann::json databases;
  for (std::size_t index = 0; index < options.databases.size(); ++index)
    databases[options.databases[index].name] = convert_statistics(result.statistics[index]);
  const nlohmann::json document{{"duration_s", to_seconds(options.duration)},
                                {"open_transaction_counts", result.open_transaction_counts},
                                {"locked_row_counts", result.locked_row_counts},
                                {"databases", databases}};
  // The example of a failure may quote bytes from the server that are not UTF-8.
  output << document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
}

std::string format_report(const BenchmarkOptions& options, const Statistics& statistics) {
  const double seconds = to_seconds(options.duration);
  std::string report = fmt::format(
      "{:.0f} statements/s ({}) for {:g} s on {} sessions; {} transactions never started\n",
      static_cast<double>(statistics.statement_count) / seconds,
      options.statements_per_second ? fmt::format("{} offered", *options.statements_per_second)
                                    : "saturation",
      seconds, options.session_count, statistics.unstarted_transaction_count);
  report += format_latency_table(statistics);
  if (const Stall& stall = statistics.longest_stall; stall.latency > Duration::zero()) {
    report += fmt::format("longest stall: {:.1f} ms ({}, due at {:.3f} s)\n",
                          to_milliseconds(stall.latency), get_definition(stall.statement).name,
                          to_seconds(stall.due_offset));
  }
  if (options.buyer_count > 0) report += format_sale_report(options, statistics);

  report += fmt::format("whole run: {} commits", statistics.commit_count);
  std::string examples;
  for (std::size_t index = 0; index < kFailureKindCount; ++index) {
    const Failures& failures = statistics.failures[index];
    report += fmt::format(", {} {}", failures.count, kFailureNames[index]);
    if (failures.count > 0)
      examples += fmt::format("one of the {}: {}\n", kFailureNames[index], failures.example);
  }
  return report + '\n' + examples;
}

void write_timeline(std::ostream& output, const Statistics& statistics) {
  output << "time_s,statement_count,commit_count,failure_count,max_latency_ms,second_p99_ms\n";
  Duration offset{};
  for (const TimelineEntry& entry : statistics.timeline) {
    const std::size_t second = offset / std::chrono::seconds(1);
    const Duration p99_latency = second < statistics.latencies_by_second.size()
                                     ? statistics.latencies_by_second[second].compute_quantile(0.99)
                                     : Duration{};
    output << fmt::format("{:.2f},{},{},{},{:.3f},{:.3f}\n", to_seconds(offset),
                          entry.statement_count, entry.commit_count, entry.failure_count,
                          to_milliseconds(entry.max_latency), to_milliseconds(p99_latency));
    offset += kTimelineInterval;
  }
}

}  // namespace holdfast::bench
