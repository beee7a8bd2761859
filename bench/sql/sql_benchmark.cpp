// Measures statements from their text to their rows, on one thread: the SQL layer, transactions and
// trees, without sessions, replication or a WAL. They are the booking workload's or bench/shop's.

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <regex>
#include <sstream>

#include "common/check.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "sql/sql_processor.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {
namespace {

constexpr SessionId kSessionId{1};
constexpr int kShopKeyCount = 99'000;
constexpr ConcurrencyMode kLocking = ConcurrencyMode::kTwoPhaseLocking;
constexpr ConcurrencyMode kSnapshot = ConcurrencyMode::kTransactionSnapshot;

class StatelessSession final : public SessionServices {
 public:
  std::optional<std::string> get_setting(std::string_view) const override { return {}; }
  void set_setting(const ExecutionContext&, std::string_view, std::optional<std::string>,
                   bool) override {}
  std::optional<std::int64_t> get_sequence_value(TreeId) const override { return {}; }
  TreeId get_last_sequence_id() const override { return {}; }
  void set_sequence_value(TreeId, std::int64_t, bool) override {}
  bool acquire_advisory_lock(std::string_view, LockMode, WaitPolicy) override { return false; }
  bool release_advisory_lock(std::string_view, LockMode) override { return false; }
  void release_all_advisory_locks() override {}
  bool signal_session(const ExecutionContext&, SessionId, SessionSignal) override { return false; }
  void send_notice(std::string_view, const SqlError&) override {}
};

struct LastIntegerSink final : RowSink {
  void start_result(const std::shared_ptr<const StatementDescription>&) override {}
  bool write_row(std::span<const Value> row) override {
    if (row.back().get_kind() == Value::Kind::kInteger) last_integer = row.back().get_integer();
    return true;
  }

  std::int64_t last_integer = 0;
};

class SqlBenchmark {
 public:
  SqlBenchmark(Scheduler& scheduler, Disk& disk, int service_count)
      : scheduler_(scheduler),
        service_count_(service_count),
        pages_(scheduler, disk, {.buffer_pool_size = std::size_t{2} << 30}),
        transactions_(scheduler, pages_, ""),
        interrupts_(scheduler) {
    transactions_.set_record_writer(record_writer_);
    transactions_.wait_for_stream_capacity = [this] { seal_frame(); };
  }

  void measure_bookings() {
    run_file("workload/schema.sql", kLocking);
    run_file("workload/load.sql", kLocking);
    for (int round = 0; round < 3; ++round) measure_statements();
    run_file("workload/check.sql", kSnapshot);
  }

  // Measures the statements whose names contain a match of `name_pattern`.
  void measure_shop(const std::regex& name_pattern) {
    run_file("shop/schema.sql", kLocking);
    std::ifstream file(HOLDFAST_BENCH_DIRECTORY "/shop/statements.txt");
    for (std::string name, text; std::getline(file >> name, text);) {
      if (std::regex_search(name, name_pattern)) measure_shop_statement(name, text);
    }
  }

 private:
  // Nine choices in ten are among one tenth of the values from 1 to `count`.
  int choose_number(int count) {
    const int range = generator_() % 10 == 0 ? count : std::max(1, count / 10);
    return 1 + static_cast<int>(generator_() % static_cast<unsigned>(range));
  }

  std::string choose_coach() {
    return fmt::format("service_id = {} AND coach = {}", choose_number(service_count_),
                       1 + generator_() % 8);
  }

  void measure_statements() {
    const auto select_service = [this] {
      return fmt::format(
          "SELECT origin, destination, departs_at, base_fare FROM services WHERE service_id = {}",
          choose_number(service_count_));
    };
    measure_statement("point SELECT, snapshot", kSnapshot, 1, select_service);
    measure_statement("point SELECT, locking", kLocking, 1, select_service);
    measure_statement("point UPDATE", kLocking, 1, [this] {
      return fmt::format(
          "UPDATE seat_legs SET fare_cents = fare_cents + 1 WHERE {} AND seat = {} AND leg = 1",
          choose_coach(), 1 + generator_() % 100);
    });
    measure_statement("250 rows FOR UPDATE", kLocking, 250, [this] {
      return fmt::format(
          "SELECT seat, leg, status, fare_cents FROM seat_legs WHERE {} "
          "AND seat BETWEEN 26 AND 50 ORDER BY seat, leg FOR UPDATE",
          choose_coach());
    });
    measure_statement("search of 1,000 rows", kSnapshot, 1, [this] {
      return fmt::format("SELECT count(*) FROM seat_legs WHERE {} AND leg = {} AND status = 'free'",
                         choose_coach(), 1 + generator_() % 10);
    });
    measure_statement("lookup join of 4 rows", kSnapshot, 4, [this] {
      return fmt::format(
          "SELECT b.booking_id, b.created_at, b.total, t.service_id, t.coach, t.seat, t.passenger "
          "FROM bookings b JOIN tickets t ON t.booking_id = b.booking_id "
          "WHERE b.customer_id = {} ORDER BY b.booking_id DESC LIMIT 5",
          choose_number(100 * service_count_));
    });
  }

  // Each statement is a transaction of its own, and its commit is included.
  template <typename Generator>
  void measure_statement(std::string_view name, ConcurrencyMode mode,
                         std::uint64_t expected_row_count, Generator generate_text) {
    std::vector<std::string> texts(50000);
    std::ranges::generate(texts, generate_text);
    const double parse_time =
        measure_mean_time(texts, [&](const auto& text) { processor_.parse_script(text); });
    const double total_time = measure_mean_time(texts, [&](const auto& text) {
      HOLDFAST_CHECK(run_statement(processor_.parse_script(text)[0], mode) == expected_row_count);
    });
    fmt::print("{:<24} {:7.2f} us, of which parse_script {:.2f} us\n", name, total_time,
               parse_time);
  }

  // Prints the median of 15 rounds, which omits those that the operating system interrupted.
  void measure_shop_statement(std::string_view name, const std::string& text_template) {
    // A prime multiplier scatters the frequent keys over the table.
    const auto choose_key = [this] {
      return std::to_string(1 + choose_number(kShopKeyCount) * 7919 % kShopKeyCount);
    };
    std::array<double, 15> durations{};
    std::vector<std::string> texts(200);
    for (double& duration : durations) {
      for (std::string& text : texts) {
        text = absl::StrReplaceAll(
            text_template, {{":a", choose_key()}, {":b", choose_key()}, {":c", choose_key()}});
      }
      duration = measure_mean_time(texts, [&](const auto& text) {
        run_statement(processor_.parse_script(text)[0], ConcurrencyMode::kStatementSnapshot);
      });
    }
    std::ranges::sort(durations);
    fmt::print("{:<24} {:7.2f} us\n", name, durations[durations.size() / 2]);
  }

  // Returns microseconds.
  template <typename Function>
  double measure_mean_time(const std::vector<std::string>& texts, Function run_text) {
    const TimePoint start_time = scheduler_.get_loop().get_time();
    for (const std::string& text : texts) run_text(text);
    return static_cast<double>((scheduler_.get_loop().get_time() - start_time).count()) /
           static_cast<double>(texts.size());
  }

  void run_file(const std::string& name, ConcurrencyMode mode) {
    std::ostringstream content;
    content << std::ifstream(HOLDFAST_BENCH_DIRECTORY "/" + name).rdbuf();
    const TimePoint start_time = scheduler_.get_loop().get_time();
    for (const Statement& statement : processor_.parse_script(absl::StrReplaceAll(
             content.str(), {{":service_count", std::to_string(service_count_)}}))) {
      if (statement.get_kind() == StatementKind::kSessionCommand) continue;
      run_statement(statement, mode);
      // The queries of check.sql count violations.
      HOLDFAST_CHECK(!name.ends_with("check.sql") ||
                     statement.get_kind() != StatementKind::kReadOnlyQuery ||
                     sink_.last_integer == 0);
    }
    const std::chrono::duration<double> duration = scheduler_.get_loop().get_time() - start_time;
    fmt::print("{:<24} {:7.2f} s\n", name, duration.count());
  }

  std::uint64_t run_statement(const Statement& statement, ConcurrencyMode mode) {
    DataAccess access(transactions_, kSessionId, interrupts_);
    ExecutionContext context{.access = access,
                             .session = session_,
                             .authorizer = processor_.get_authorizer(),
                             .random = random_,
                             .loop = scheduler_.get_loop(),
                             .format_settings = format_settings_,
                             .concurrency_mode = mode,
                             .role_id = kInitialRoleId,
                             .user_name = "holdfast",
                             .memory_limit = std::size_t{1} << 30};
    const ExecutionResult result =
        processor_.execute_statement(statement, {}, {}, {}, context, sink_);
    if (mode != kSnapshot) commit_transaction();
    return result.row_count.value_or(0);
  }

  void commit_transaction() {
    if (transactions_.versions.get_table().find_transaction(kSessionId) != nullptr) {
      const Lsn lsn = record_writer_.get_lsn();
      transactions_.versions.append_commit(kSessionId);
      seal_frame();
      transactions_.versions.publish_commits(lsn);
    }
    transactions_.locks.release_transaction_locks(kSessionId);
    seal_frame();
  }

  void seal_frame() {
    transactions_.versions.finish_frame();
    record_writer_.start_frame(get_successor(record_writer_.get_lsn()));
  }

  Scheduler& scheduler_;
  int service_count_;
  RecordWriter record_writer_{[] {}};
  PageStore pages_;
  TransactionManager transactions_;
  Interrupts interrupts_;
  SqlProcessor processor_{transactions_.scheduler, transactions_.memory_budget};
  StatelessSession session_;
  SystemRandom random_;
  FormatSettings format_settings_;
  LastIntegerSink sink_;
  std::mt19937_64 generator_{std::random_device{}()};
};

}  // namespace
}  // namespace holdfast::sql

int main(int argument_count, char** arguments) {
  using namespace holdfast;
  const bool is_shop = argument_count > 2 && std::string_view(arguments[2]) == "shop";
  const int service_count = argument_count > 2 && !is_shop ? std::atoi(arguments[2]) : 200;
  if (argument_count < 2 || !std::filesystem::is_directory(arguments[1]) ||
      !std::filesystem::is_empty(arguments[1]) || service_count < 1) {
    fmt::print(stderr,
               "usage: sql_benchmark EMPTY_DIRECTORY [SERVICE_COUNT | shop [NAME_PATTERN]]\n");
    return 2;
  }
  SystemEventLoop loop;
  Scheduler scheduler(loop, std::rethrow_exception);
  SystemDisk disk(loop, scheduler, arguments[1]);
  const Task task = scheduler.start_task([&] {
    sql::SqlBenchmark benchmark(scheduler, disk, service_count);
    if (is_shop) {
      benchmark.measure_shop(std::regex(argument_count > 3 ? arguments[3] : ""));
    } else {
      benchmark.measure_bookings();
    }
    loop.request_stop();
  });
  loop.run_until_stopped();
}
