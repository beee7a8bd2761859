#include "bench/benchmark.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <list>
#include <thread>

#include "bench/report.h"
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

std::uint64_t choose_worker_count(const BenchmarkOptions& options) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("cannot get the open file limit");
  const std::uint64_t max_session_count =
      std::max<std::uint64_t>(limit.rlim_cur, kReservedDescriptorCount + 1) -
      kReservedDescriptorCount;
  const std::uint64_t min_worker_count = 1 + (options.session_count - 1) / max_session_count;
  const std::uint64_t worker_count =
      options.worker_count.value_or(std::max(kDefaultWorkerCount, min_worker_count));
  if (worker_count < min_worker_count) {
    throw std::runtime_error(fmt::format(
        "--sessions {} needs at least --workers {}, because a process may open {} files",
        options.session_count, min_worker_count, limit.rlim_cur));
  }
  return std::min(worker_count, options.session_count);
}

// Also fills the key cache of `target`, which the workers inherit.
std::int64_t fetch_service_count(Target& target, Duration timeout) {
  const auto throw_failure = [&](const std::string& cause) {
    throw std::runtime_error(
        fmt::format("cannot count the services at {}: {}", target.uri.address, cause));
  };
  SystemEventLoop loop;
  Timer timeout_timer(loop, [&] { throw_failure("no answer before --timeout expired"); });
  timeout_timer.start_after(timeout);
  std::optional<ServerConnection> connection;
  bool is_query_sent = false;
  std::int64_t service_count = 0;
  const auto handle_message = [&](const postgres::BackendMessage& message) {
    if (message.type == postgres::BackendType::kErrorResponse) {
      throw_failure(describe_error(postgres::decode_error(message.body)) +
                    "; load schema.sql and load.sql of bench/workload first");
    } else if (message.type == postgres::BackendType::kDataRow) {
      std::vector<postgres::FieldValue> fields;
      postgres::decode_data_row(message.body, fields);
      if (fields.size() != 1 ||
          !absl::SimpleAtoi(std::string(fields[0].value_or("")), &service_count)) {
        throw_failure("the answer is not an integer");
      }
    } else if (message.type == postgres::BackendType::kReadyForQuery) {
      if (std::exchange(is_query_sent, true)) {
        loop.request_stop();
        return;
      }
      std::string query;
      postgres::append_query(query, "SELECT count(*) FROM services");
      connection->send_messages(query);
    }
  };
  connection.emplace(loop, target, "", ServerConnection::Handlers{handle_message, throw_failure});
  loop.run_until_stopped();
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
  std::uint64_t ready_count = 0;
  while (!have_workers_finished(workers) && ready_count < options.session_count) {
    std::this_thread::sleep_for(kPollInterval);
    const TimePoint now = get_time();
    const std::uint64_t previous_count =
        std::exchange(ready_count, sum_progress(workers, &WorkerProgress::ready_session_count));
    if (ready_count > previous_count) deadline = now + options.timeout;
    if (now > deadline) {
      throw std::runtime_error(
          fmt::format("only {} of {} sessions were ready when --timeout expired; check the "
                      "server's limits on connections and open files",
                      ready_count, options.session_count));
    }
    if (now >= report_time) {
      fmt::print(stderr, "connecting: {} of {} sessions\n", ready_count, options.session_count);
      report_time = now + seconds(1);
    }
  }
  fmt::print(stderr, "connected {} sessions in {:.1f} s\n", ready_count,
             std::chrono::duration<double>(get_time() - start_time).count());
}

void show_progress_until_finished(Workers& workers, TimePoint start_time) {
  TimePoint previous_time = start_time;
  std::int64_t previous_count = 0;
  seconds report_offset(1);
  for (; !have_workers_finished(workers); std::this_thread::sleep_for(kPollInterval)) {
    const TimePoint now = get_time();
    if (now < start_time + report_offset) continue;
    const std::int64_t statement_count = sum_progress(workers, &WorkerProgress::statement_count);
    const std::chrono::duration<double> interval = now - std::exchange(previous_time, now);
    report_offset = std::chrono::floor<seconds>(now - start_time);
    fmt::print(
        stderr,
        "{} s: {:.0f} statements/s, {} open transactions, {} locked rows, {} failures so far\n",
        report_offset.count(),
        static_cast<double>(statement_count - previous_count) / interval.count(),
        sum_progress(workers, &WorkerProgress::open_transaction_count),
        sum_progress(workers, &WorkerProgress::locked_row_count),
        sum_progress(workers, &WorkerProgress::failure_count));
    previous_count = statement_count;
    ++report_offset;
  }
}

Statistics run_workers(const BenchmarkOptions& options) {
  ConnectionUri uri = options.uri;
  if (const char* password = std::getenv("PGPASSWORD"); password != nullptr && !uri.password)
    uri.password = password;
  Target target(uri);
  const std::uint64_t worker_count = choose_worker_count(options);
  const std::int64_t service_count = fetch_service_count(target, options.timeout);
  Workers workers;
  for (std::uint64_t index = 0; index < worker_count; ++index) {
    workers.emplace_back([&](WorkerProgress& progress) {
      return run_worker(options, {index, worker_count, service_count}, target, progress);
    });
  }
  wait_for_sessions(options, workers);
  const TimePoint start_time = get_time() + kStartDelay;
  for (const WorkerProcess& worker : workers) worker.get_progress().start_time = start_time;
  show_progress_until_finished(workers, start_time);
  Statistics statistics;
  for (WorkerProcess& worker : workers) statistics.add_statistics(*worker.poll_statistics());
  return statistics;
}

}  // namespace

void run_benchmark(const BenchmarkOptions& options) {
  std::ofstream timeline;
  const auto check_timeline = [&] {
    if (!timeline.flush()) throw_system_error("cannot write " + options.timeline_path.string());
  };
  if (!options.timeline_path.empty()) {
    timeline.open(options.timeline_path);
    check_timeline();
  }
  const Statistics statistics = run_workers(options);
  fmt::print("{}", format_report(options, statistics));
  std::fflush(stdout);
  if (timeline.is_open()) {
    write_timeline(timeline, statistics);
    check_timeline();
  }
  const std::uint64_t error_count = statistics.get_failures(FailureKind::kError).count;
  const std::uint64_t wrong_answer_count = statistics.get_failures(FailureKind::kWrongAnswer).count;
  if (error_count + wrong_answer_count > 0) {
    throw std::runtime_error(
        fmt::format("the run had {} errors and {} wrong answers", error_count, wrong_answer_count));
  }
}

}  // namespace holdfast::bench
