#include "simulation/statement_probes.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::testing {
namespace {

constexpr int kWaiterCount = 3;
constexpr std::int64_t kCellCount = 150;

}  // namespace

std::vector<std::string> make_probe_schema() {
  return {"CREATE TABLE queue (id int PRIMARY KEY, grants int)",
          fmt::format("INSERT INTO queue SELECT generate_series(0, {}), 0", kWaiterCount),
          "CREATE TABLE cells (id int PRIMARY KEY, value int)",
          fmt::format("INSERT INTO cells SELECT generate_series(1, {}), 0", kCellCount)};
}

QueueProbe::QueueProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause)
    : world_(world),
      process_(process),
      pause_(std::move(pause)),
      holder_(world, process, "holder"),
      observer_(world, process, "observer") {
  for (int index = 0; index < kWaiterCount; ++index) {
    waiters_.push_back(std::make_unique<SqlConnection>(world, process, "waiter"));
  }
}

// Waiter N asks for the rows from 0 to N, and appends N to the digits in them.
void QueueProbe::run_round() {
  const std::uint64_t recovery_count = world_.recovery_count;
  bool is_conclusive =
      holder_.run_query("BEGIN").sqlstate.empty() &&
      holder_.run_query("UPDATE queue SET grants = 0 WHERE id = 0").sqlstate.empty();
  // A new primary resumes sessions in the order of their ids, which must not matter.
  std::ranges::rotate(waiters_, waiters_.begin() + 1);
  std::vector<Task> tasks;
  for (int waiter_id = 1; waiter_id <= kWaiterCount && is_conclusive; ++waiter_id) {
    tasks.push_back(process_.scheduler.start_task([&, waiter_id] {
      const QueryResult result = waiters_[waiter_id - 1]->run_query(fmt::format(
          "UPDATE queue SET grants = grants % 100 * 10 + {0} WHERE id BETWEEN 0 AND {0}",
          waiter_id));
      if (!result.sqlstate.empty()) is_conclusive = false;
    }));
    if (!wait_until_queued(waiter_id, tasks.back())) is_conclusive = false;
  }
  pause_();
  if (holder_.is_open() && !holder_.run_query("COMMIT").sqlstate.empty()) is_conclusive = false;
  while (std::ranges::any_of(tasks, &Task::is_active)) pause_();

  const QueryResult result = observer_.run_query("SELECT grants FROM queue WHERE id = 0");
  if (is_conclusive && world_.recovery_count == recovery_count && result.rows.at(0).at(0) != 123) {
    world_.report_violation(
        fmt::format("waiters 1, 2 and 3 were granted in the order {}", result.rows[0][0]));
  }
}

// Of the requests so far, only that of waiter N covers row N.
bool QueueProbe::wait_until_queued(int waiter_id, const Task& waiter_task) {
  const std::string text =
      fmt::format("SELECT id FROM queue WHERE id = {} FOR UPDATE NOWAIT", waiter_id);
  while (waiter_task.is_active()) {
    pause_();
    if (observer_.run_query(text).sqlstate == "55P03") return true;
  }
  if (!holder_.is_superseded() && waiters_[waiter_id - 1]->is_open()) {
    world_.report_violation(fmt::format("waiter {} did not wait for the lock", waiter_id));
  }
  return false;
}

BulkProbe::BulkProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause)
    : world_(world),
      process_(process),
      pause_(std::move(pause)),
      connection_(world, process, "bulk") {}

void BulkProbe::run_round() {
  const std::int64_t value = committed_value_ + 1;
  const bool is_open =
      expect_rows("BEGIN") && expect_rows("UPDATE cells SET value = value + 1") &&
      expect_rows("SAVEPOINT copy") && expect_rows("CREATE INDEX ON cells (value)") &&
      expect_rows("INSERT INTO cells SELECT -id, value FROM cells") &&
      expect_rows("DELETE FROM cells WHERE id % 2 = 0") &&
      expect_rows(fmt::format("SELECT count(*) FROM cells WHERE value = {}", value),
                  {{kCellCount}}) &&
      expect_rows("ROLLBACK TO copy") &&
      expect_rows("SELECT count(*), min(value), max(value) FROM cells",
                  {{kCellCount, value, value}});
  if (!is_open) return;
  const char* command = process_.random.generate_bool(0.5) ? "COMMIT" : "ROLLBACK";
  if (connection_.run_query(command).command_tag == "COMMIT") committed_value_ = value;
  for (int count = 0; count < 10; ++count) pause_();
}

bool BulkProbe::expect_rows(const std::string& text,
                            const std::vector<std::vector<std::int64_t>>& rows) {
  pause_();
  const QueryResult result = connection_.run_query(text);
  if (connection_.is_open() && (!result.sqlstate.empty() || result.rows != rows)) {
    world_.report_violation(fmt::format(
        "bulk statement \"{}\" returned {} {}", text, result.error_message,
        fmt::join(result.rows.empty() ? std::vector<std::int64_t>{} : result.rows[0], ",")));
  }
  return connection_.is_open();
}

}  // namespace holdfast::testing
