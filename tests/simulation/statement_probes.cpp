#include "simulation/statement_probes.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::testing {
namespace {

constexpr int kWaiterCount = 3;
constexpr std::int64_t kCellCount = 150;
constexpr std::int64_t kCounterCount = 5;

}  // namespace

std::vector<std::string> make_probe_schema() {
  return {"CREATE TABLE queue (id int PRIMARY KEY, grants int)",
          fmt::format("INSERT INTO queue SELECT generate_series(0, {}), 0", kWaiterCount),
          "CREATE TABLE cells (id int PRIMARY KEY, value int)",
          fmt::format("INSERT INTO cells SELECT generate_series(1, {}), 0", kCellCount),
          "CREATE TABLE counters (id int PRIMARY KEY, value bigint)",
          fmt::format("INSERT INTO counters SELECT generate_series(1, {}), 0", kCounterCount)};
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
      const QueryResult result = waiters_[waiter_id - 1]->run_query(
          "UPDATE queue SET grants = grants % 100 * 10 + $1 WHERE id BETWEEN 0 AND $1",
          {waiter_id});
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
  const std::string text = "SELECT id FROM queue WHERE id = $1 FOR UPDATE NOWAIT";
  while (waiter_task.is_active()) {
    pause_();
    if (observer_.run_query(text, {waiter_id}).sqlstate == "55P03") return true;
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
      connection_(world, process, "bulk", pause_) {}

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

struct PipelineProbe::Pipeline {
  std::int64_t value = 0;  // Of every counter, after the last statement.
  std::vector<SqlStatement> statements;
  std::vector<std::vector<std::int64_t>> expected_rows;
  std::string expected_sqlstate;
};

PipelineProbe::PipelineProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause)
    : world_(world),
      process_(process),
      pause_(std::move(pause)),
      connection_(world, process, "pipeline", pause_) {}

void PipelineProbe::run_round() {
  pause_();
  SeededRandom& random = process_.random;
  Pipeline pipeline{.value = committed_value_};
  std::map<std::size_t, std::int64_t> values_by_commit_index;
  for (auto count = random.generate_below(3); count > 0; --count) {
    pipeline.statements.push_back({"BEGIN"});
    append_statements(pipeline);
    values_by_commit_index[pipeline.statements.size()] = pipeline.value;
    pipeline.statements.push_back({"COMMIT"});
  }
  if (pipeline.statements.empty() || random.generate_bool(0.5)) append_statements(pipeline);
  if (random.generate_bool(0.3)) {
    pipeline.statements.push_back({"SELECT value / $1 FROM counters", {std::int64_t{0}}});
    pipeline.statements.push_back({"DELETE FROM counters"});
    pipeline.statements.push_back({"COMMIT"});
    pipeline.expected_sqlstate = "22012";
  }

  const QueryResult result = connection_.run_pipeline(pipeline.statements);
  check_pipeline(pipeline, result);
  for (const auto& [index, value] : values_by_commit_index) {
    if (index < result.completed_statement_count) committed_value_ = value;
  }
  if (result.is_synced) committed_value_ = pipeline.value;
}

void PipelineProbe::append_statements(Pipeline& pipeline) {
  SeededRandom& random = process_.random;
  for (auto count = random.generate_between(2, 3); count > 0; --count) {
    if (random.generate_bool(0.5)) {
      const std::int64_t amount = random.generate_between(1, 1000);
      pipeline.value += amount;
      pipeline.statements.push_back(
          {"UPDATE counters SET value = value + $1 RETURNING value", {amount}});
      pipeline.expected_rows.insert(pipeline.expected_rows.end(), kCounterCount, {pipeline.value});
      continue;
    }
    const std::int64_t max_id = random.generate_between(0, kCounterCount);
    pipeline.statements.push_back(
        {"SELECT id, value FROM counters WHERE id <= $1 ORDER BY id", {max_id}});
    for (std::int64_t id = 1; id <= max_id; ++id) {
      pipeline.expected_rows.push_back({id, pipeline.value});
    }
  }
}

// A refused commit or the end of the session may cut a pipeline short.
void PipelineProbe::check_pipeline(const Pipeline& pipeline, const QueryResult& result) {
  const bool is_interrupted = !connection_.is_open() || result.sqlstate == "40000";
  const auto [row, expected_row] = std::ranges::mismatch(result.rows, pipeline.expected_rows);
  const bool is_complete =
      expected_row == pipeline.expected_rows.end() && result.sqlstate == pipeline.expected_sqlstate;
  if (row == result.rows.end() && (is_complete || is_interrupted)) return;
  world_.report_violation(
      fmt::format("a pipeline returned {} rows, of which the first {} match the {} expected, and "
                  "the error \"{}\"",
                  result.rows.size(), row - result.rows.begin(), pipeline.expected_rows.size(),
                  result.error_message));
}

}  // namespace holdfast::testing
