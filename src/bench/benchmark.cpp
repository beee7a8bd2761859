#include "bench/benchmark.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <list>
#include <thread>

#include "bench/buyer_worker.h"
#include "bench/integer_query.h"
#include "bench/report.h"
#include "bench/sale_check.h"
#include "bench/worker_process.h"

namespace holdfast::bench {
namespace {

using std::chrono::seconds;
using Workers = std::list<WorkerProcess>;

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// Long enough for every worker to learn the start time before it passes.
constexpr Duration kStartDelay = std::chrono::milliseconds(100);
constexpr std::uint64_t kDefaultWorkerCount = 4;
constexpr std::uint64_t kReservedDescriptorCount = 64;

TimePoint get_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

std::uint64_t choose_worker_count(const BenchmarkOptions& options, std::string_view flag,
                                  std::uint64_t session_count) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("cannot get the open file limit");
  const std::uint64_t max_session_count =
      std::max<std::uint64_t>(limit.rlim_cur, kReservedDescriptorCount + 1) -
      kReservedDescriptorCount;
  const std::uint64_t min_worker_count = 1 + (session_count - 1) / max_session_count;
  const std::uint64_t worker_count =
      options.worker_count.value_or(std::max(kDefaultWorkerCount, min_worker_count));
  if (worker_count < min_worker_count) {
    throw std::runtime_error(
        fmt::format("{} {} needs at least --workers {}, because a process may open {} files", flag,
                    session_count, min_worker_count, limit.rlim_cur));
  }
  return std::min(worker_count, session_count);
}

// Also fills the key cache of `target`, which the workers inherit.
std::int64_t fetch_service_count(Target& target, Duration timeout) {
  const IntegerQuery query{"SELECT count(*) FROM services", "count the services",
                           "schema.sql and load.sql"};
  const std::int64_t service_count = fetch_integer_rows(target, query, timeout).at(0).at(0);
  if (service_count < kMinServiceCount) {
    throw std::runtime_error(fmt::format(
        "the database has {} services; run load.sql with a service_count of at least {}",
        service_count, kMinServiceCount));
  }
  return service_count;
}

std::int64_t sum_progress(const Workers& workers,
                          std::atomic<std::int64_t> WorkerProgress::* counter) {
  std::int64_t sum = 0;
  for (const WorkerProcess& worker : workers) sum += worker.get_progress().*counter;
  return sum;
}

// Throws if a worker has failed.
bool have_workers_finished(Workers& workers) {
  return std::ranges::count(workers, nullptr, &WorkerProcess::poll_statistics) == 0;
}

void wait_for_sessions(const BenchmarkOptions& options, Workers& workers) {
  const TimePoint start_time = get_time();
  TimePoint report_time = start_time + seconds(1);
  TimePoint deadline = start_time + options.timeout;
  const std::uint64_t session_count = options.session_count + options.buyer_count;
  std::uint64_t ready_count = 0;
  while (!have_workers_finished(workers) && ready_count < session_count) {
    std::this_thread::sleep_for(kPollInterval);
    const TimePoint now = get_time();
    const std::uint64_t previous_count =
        std::exchange(ready_count, sum_progress(workers, &WorkerProgress::ready_session_count));
    if (ready_count > previous_count) deadline = now + options.timeout;
    if (now > deadline) {
      throw std::runtime_error(
          fmt::format("only {} of {} sessions were ready when --timeout expired; check the "
                      "server's limits on connections and open files",
                      ready_count, session_count));
    }
    if (now >= report_time) {
      fmt::print(stderr, "connecting: {} of {} sessions\n", ready_count, session_count);
      report_time = now + seconds(1);
    }
  }
  fmt::print(stderr, "connected {} sessions in {:.1f} s\n", ready_count,
             std::chrono::duration<double>(get_time() - start_time).count());
}

TimePoint choose_start_time(const BenchmarkOptions& options) {
  if (!options.start_unix_time) return get_time() + kStartDelay;
  const auto delay = std::chrono::duration_cast<Duration>(
      std::chrono::sys_seconds(seconds(*options.start_unix_time)) -
      std::chrono::system_clock::now());
  if (delay < kStartDelay) {
    throw std::runtime_error(fmt::format(
        "the sessions were ready {:.1f} s too late for --start-time {}",
        std::chrono::duration<double>(kStartDelay - delay).count(), *options.start_unix_time));
  }
  return get_time() + delay;
}

void sample_progress_until_finished(const BenchmarkOptions& options, Workers& workers,
                                    TimePoint start_time, RunResult& result) {
  TimePoint previous_time = start_time;
  std::int64_t previous_count = 0;
  seconds report_offset(1);
  for (; !have_workers_finished(workers); std::this_thread::sleep_for(kPollInterval)) {
    const TimePoint now = get_time();
    if (now < start_time + report_offset) continue;
    const std::int64_t statement_count = sum_progress(workers, &WorkerProgress::statement_count);
    const std::chrono::duration<double> interval = now - std::exchange(previous_time, now);
    report_offset = std::chrono::floor<seconds>(now - start_time);
    const std::int64_t open_transaction_count =
        sum_progress(workers, &WorkerProgress::open_transaction_count);
    const std::int64_t locked_row_count = sum_progress(workers, &WorkerProgress::locked_row_count);
    if (report_offset >= options.warmup && report_offset < options.warmup + options.duration) {
      result.open_transaction_counts.push_back(open_transaction_count);
      result.locked_row_counts.push_back(locked_row_count);
    }
    fmt::print(
        stderr,
        "{} s: {:.0f} statements/s, {} open transactions, {} locked rows, {} failures so far\n",
        report_offset.count(),
        static_cast<double>(statement_count - previous_count) / interval.count(),
        open_transaction_count, locked_row_count,
        sum_progress(workers, &WorkerProgress::failure_count));
    previous_count = statement_count;
    ++report_offset;
  }
}

void start_buyer_workers(const BenchmarkOptions& options, Target& target, Workers& workers) {
  if (options.databases.size() > 1) {
    throw std::runtime_error(fmt::format("--buyers needs one database, but --databases names {}",
                                         options.databases.size()));
  }
  check_sale_is_unopened(target, options.timeout);
  const std::uint64_t worker_count = choose_worker_count(options, "--buyers", options.buyer_count);
  for (const auto& groups : plan_load(options.databases, options.buyer_count, worker_count)) {
    workers.emplace_back([&](WorkerProgress& progress) {
      return std::vector{run_buyer_worker(options, groups.front(), target, progress)};
    });
  }
}

RunResult run_workers(const BenchmarkOptions& options) {
  const auto plan = plan_load(options.databases, options.session_count,
                              choose_worker_count(options, "--sessions", options.session_count));
  ConnectionUri uri = options.uri;
  if (const char* password = std::getenv("PGPASSWORD"); password != nullptr && !uri.password)
    uri.password = password;
  std::deque<Target> targets;
  for (const WeightedDatabase& database : options.databases) {
    uri.database = database.name;
    Target& target = targets.emplace_back(uri);
    target.service_count = fetch_service_count(target, options.timeout);
  }
  std::deque<Target> shards;
  for (const ConnectionUri& shard_uri : options.shard_uris) {
    if (targets.size() > 1 || !options.journey_percent)
      throw std::runtime_error("--shard-uris needs --journeys and one database");
    targets.front().servers.push_back(&shards.emplace_back(shard_uri));
    targets.front().service_count += fetch_service_count(shards.back(), options.timeout);
  }
  Workers workers;
  for (const std::vector<SessionGroup>& groups : plan) {
    workers.emplace_back(
        [&](WorkerProgress& progress) { return run_worker(options, groups, targets, progress); });
  }
  if (options.buyer_count > 0) start_buyer_workers(options, targets.front(), workers);
  wait_for_sessions(options, workers);
  const TimePoint start_time = choose_start_time(options);
  for (const WorkerProcess& worker : workers) worker.get_progress().start_time = start_time;
  RunResult result{.statistics = std::vector<Statistics>(targets.size())};
  sample_progress_until_finished(options, workers, start_time, result);
  for (WorkerProcess& worker : workers) {
    for (std::size_t index = 0; index < targets.size(); ++index)
      result.statistics[index].add_statistics((*worker.poll_statistics())[index]);
  }
  if (options.buyer_count > 0)
    check_purchases(targets.front(), options.timeout, result.statistics.front());
  return result;
}

// Does nothing if `path` is empty.
void write_output_file(const std::filesystem::path& path,
                       const std::function<void(std::ostream&)>& write_content) {
  if (path.empty()) return;
  std::ofstream output(path);
  write_content(output);
  if (!output.flush()) throw_system_error("cannot write " + path.string());
}

}  // namespace

void run_benchmark(BenchmarkOptions options) {
  if (options.databases.empty()) options.databases.push_back({options.uri.database});
  // An invalid path fails before the run.
  for (const auto& path : {options.timeline_path, options.result_path})
    write_output_file(path, [](std::ostream&) {});
  const RunResult result = run_workers(options);
  Statistics statistics;
  for (const Statistics& database_statistics : result.statistics)
    statistics.add_statistics(database_statistics);
  fmt::print("{}", format_report(options, statistics));
  std::fflush(stdout);
  write_output_file(options.timeline_path,
                    [&](std::ostream& output) { write_timeline(output, statistics); });
  write_output_file(options.result_path,
                    [&](std::ostream& output) { write_result(output, options, result); });
  const std::uint64_t error_count = statistics.get_failures(FailureKind::kError).count;
  const std::uint64_t wrong_answer_count = statistics.get_failures(FailureKind::kWrongAnswer).count;
  if (error_count + wrong_answer_count > 0) {
    throw std::runtime_error(
        fmt::format("the run had {} errors and {} wrong answers", error_count, wrong_answer_count));
  }
}

}  // namespace holdfast::bench
