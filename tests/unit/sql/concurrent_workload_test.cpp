// Seeded random transactions of several sessions, followed by checks of their invariants.

#include <fmt/format.h>

#include <deque>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

constexpr int kSessionCount = 6;
constexpr int kTransactionCount = 60;

class ConcurrentWorkload {
 public:
  ConcurrentWorkload(IsolationLevel level, std::uint64_t seed)
      : database_(std::size_t{4} << 20, seed), random_(seed) {
    for (int index = 0; index < kSessionCount; ++index) {
      sessions_.emplace_back(database_).default_isolation_level = level;
    }
    EXPECT_EQ(run_sql(R"(
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        CREATE INDEX ON accounts (balance);
        CREATE TABLE counters (id serial PRIMARY KEY, name int UNIQUE, total int);
        CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE children (id serial PRIMARY KEY,
            parent_id int REFERENCES parents ON DELETE CASCADE,
            code int REFERENCES parents (code) ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);
        CREATE INDEX ON children (parent_id);
        INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 4) i)"),
              "INSERT 0 5");
  }

  void run_sessions() {
    std::vector<Task> tasks;
    tasks.reserve(sessions_.size());
    for (TestSession& session : sessions_) {
      tasks.push_back(database_.scheduler.start_task([&] {
        for (int count = 0; count < kTransactionCount; ++count) run_transaction(session);
      }));
    }
    ASSERT_TRUE(
        database_.loop.run_until([&] { return std::ranges::none_of(tasks, &Task::is_active); }));
  }

  void check_invariants() {
    EXPECT_GT(committed_increment_count_, 0);
    EXPECT_EQ(run_sql("SELECT sum(total) FROM counters"),
              std::to_string(committed_increment_count_));
    EXPECT_EQ(run_sql("SELECT count(*) - count(DISTINCT name) FROM counters"), "0");
    EXPECT_EQ(run_sql("SELECT sum(balance) FROM accounts"), "0");
    EXPECT_EQ(
        run_sql("SELECT id, balance FROM accounts WHERE balance > -9999 ORDER BY balance, id"),
        run_sql("SELECT id, balance FROM accounts ORDER BY balance + 0, id"));
    EXPECT_EQ(run_sql(kOrphanQuery), "0");
  }

 private:
  static constexpr const char* kOrphanQuery =
      "SELECT count(*) FROM children WHERE parent_id NOT IN (SELECT id FROM parents) "
      "OR code NOT IN (SELECT code FROM parents)";

  std::string run_sql(std::string text) { return sessions_[0].run_sql(std::move(text)); }

  std::vector<std::string> generate_statements() {
    const std::uint64_t first = random_.generate_below(5);
    const std::uint64_t second = random_.generate_below(5);
    switch (random_.generate_below(8)) {
      case 0:
        return {fmt::format("UPDATE accounts SET balance = balance - 3 WHERE id = {}", first),
                fmt::format("UPDATE accounts SET balance = balance + 3 WHERE id = {}", second)};
      case 1:
        return {
            fmt::format("INSERT INTO counters (name, total) VALUES ({}, 1) ON CONFLICT (name) "
                        "DO UPDATE SET total = counters.total + 1",
                        first * 5 + second)};
      case 2:
        return {fmt::format("INSERT INTO parents VALUES ({}, {}) ON CONFLICT DO NOTHING", first,
                            second)};
      case 3:
        return {fmt::format("DELETE FROM parents WHERE id = {}", first)};
      case 4:
        return {fmt::format("UPDATE parents SET code = {} WHERE id = {}", second, first)};
      case 5:
        return {fmt::format("INSERT INTO children (parent_id) VALUES ({})", first)};
      case 6:
        return {fmt::format("INSERT INTO children (code) VALUES ({})", first)};
      default:
        return {fmt::format("DELETE FROM children WHERE code = {}", first)};
    }
  }

  void run_transaction(TestSession& session) {
    std::vector<std::string> statements = {"BEGIN"};
    for (int count = 0; count < 2; ++count) {
      std::ranges::copy(generate_statements(), std::back_inserter(statements));
    }
    statements.emplace_back("COMMIT");
    for (const std::string& statement : statements) {
      database_.scheduler.sleep_for(Duration(random_.generate_below(100)));
      const QueryResult result = session.execute_script(statement);
      if (!result.error) continue;
      const std::string_view error_class = result.error->sqlstate.code.substr(0, 2);
      const bool is_upsert = statement.find("ON CONFLICT") != std::string::npos;
      EXPECT_TRUE(error_class == "40" || (error_class == "23" && !is_upsert))
          << statement << ": " << result.format_outcome();
      session.execute_script("ROLLBACK");
      return;
    }
    committed_increment_count_ += std::ranges::count_if(statements, [](const std::string& text) {
      return text.starts_with("INSERT INTO counters");
    });
    EXPECT_EQ(session.execute_script(kOrphanQuery).format_outcome(), "0");
  }

  TestDatabase database_;
  holdfast::testing::SeededRandom random_;
  std::deque<TestSession> sessions_;
  std::int64_t committed_increment_count_ = 0;
};

class ConcurrentWorkloadTest : public ::testing::TestWithParam<IsolationLevel> {};

TEST_P(ConcurrentWorkloadTest, KeepsSumsUniqueKeysIndexesAndReferences) {
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ConcurrentWorkload workload(GetParam(), seed);
    workload.run_sessions();
    workload.check_invariants();
  }
}

INSTANTIATE_TEST_SUITE_P(IsolationLevels, ConcurrentWorkloadTest,
                         ::testing::Values(IsolationLevel::kReadCommitted,
                                           IsolationLevel::kRepeatableRead,
                                           IsolationLevel::kSerializable));

}  // namespace
}  // namespace holdfast::sql
