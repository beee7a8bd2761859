#pragma once

// Runs SQL text through the SQL layer on a simulated disk, without sessions or replication.
//
//   TEST_F(SqlTest, Example) {
//     set_up_database("CREATE TABLE t (a int, b text); INSERT INTO t VALUES (1, NULL), (2, 'x')");
//     EXPECT_EQ(run_sql("SELECT * FROM t"), "1|NULL\n2|x");
//     EXPECT_EQ(run_sql("DELETE FROM t"), "DELETE 2");
//     EXPECT_EQ(run_sql("SELECT 1 / 0"), "ERROR 22012: division by zero");
//   }

#include <gtest/gtest.h>

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/sql_processor.h"
#include "sql/types/format_settings.h"
#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast::sql {

// One node's storage, transactions and SQL layer. A commit is published at once.
struct TestDatabase : holdfast::testing::TaskRunner {
  explicit TestDatabase(std::size_t buffer_pool_size = std::size_t{16} << 20,
                        std::uint64_t seed = 1);

  void commit_transaction(SessionId session_id);
  // Discards the records of the current frame.
  void seal_frame();

  holdfast::testing::SeededRandom random{1};
  holdfast::testing::DiskContent disk_content;
  holdfast::testing::SimulatedDisk disk{scheduler, disk_content};
  RecordWriter record_writer{[] {}};
  std::optional<PageStore> pages;
  std::optional<TransactionManager> transactions;
  std::optional<SqlProcessor> processor;
  SessionId last_session_id{};
};

// The outcome of the last statement of a script, or of the one that failed.
struct QueryResult {
  std::optional<std::vector<ResultColumn>> columns;
  // Text values joined with '|', or the CopyData contents of COPY TO.
  std::vector<std::string> rows;
  std::string command_tag;  // With its count.
  std::optional<SqlError> error;
  std::vector<SqlError> notices;  // Of the whole script.

  // Returns "ERROR <code>: <message>", or the rows joined with '\n', or else the command tag.
  [[nodiscard]] std::string format_outcome() const;
};

class TestSegmentStorage final : public SegmentStorage {
 public:
  void write_segment(SegmentId id, SharedBytes bytes) override;
  std::vector<SharedBytes> read_segments(std::span<const SegmentRange> ranges) override;
  // Erases the segments that `state` does not name. Returns the bytes written since the last call.
  std::size_t finish_step(const QueryState& state);

 private:
  std::map<SegmentId, SharedBytes> segments_;
  std::size_t written_size_ = 0;
};

// Interprets BEGIN, COMMIT, ROLLBACK, savepoints, DECLARE and FETCH. Outside a transaction block
// each statement commits. In a block, an error undoes only the statement.
class TestSession final : public SessionServices {
 public:
  explicit TestSession(TestDatabase& database);

  // Runs the loop until the script has finished.
  QueryResult run_script(std::string text);
  std::string run_sql(std::string text) { return run_script(std::move(text)).format_outcome(); }

  // Starts a script, and runs the loop until the script has finished or is waiting.
  void start_script(std::string text);
  [[nodiscard]] bool is_waiting();
  // Runs the loop until the started script has finished.
  QueryResult finish_script();
  std::string finish_sql() { return finish_script().format_outcome(); }

  // Like run_script, but is called from a task.
  QueryResult execute_script(std::string_view text);
  // Calls `body` as one statement of the session. Called from a task.
  void run_as_statement(bool is_read_only_query,
                        const std::function<void(ExecutionContext&)>& body);

  [[nodiscard]] SessionId get_id() const { return id_; }
  [[nodiscard]] Interrupts& get_interrupts() { return interrupts_; }

  std::optional<std::string> get_setting(std::string_view name) const override;
  void set_setting(const ExecutionContext& /*caller*/, std::string_view name,
                   std::optional<std::string> value, bool is_local) override;
  std::optional<std::int64_t> get_sequence_value(TreeId sequence_id) const override;
  TreeId get_last_sequence_id() const override { return last_sequence_id_; }
  void set_sequence_value(TreeId sequence_id, std::int64_t value, bool is_nextval) override;
  bool acquire_advisory_lock(std::string_view key, LockMode mode, WaitPolicy policy) override;
  bool release_advisory_lock(std::string_view key, LockMode mode) override;
  void release_all_advisory_locks() override;
  bool signal_session(const ExecutionContext&, SessionId, SessionSignal) override { return false; }
  void send_notice(std::string_view severity, const SqlError& notice) override;

  IsolationLevel default_isolation_level = IsolationLevel::kSerializable;
  std::size_t memory_limit = std::size_t{256} << 20;
  FormatSettings format_settings;
  // The text of $1, $2 and so on. An absent value is NULL.
  std::vector<std::optional<std::string>> parameters;
  // The pieces of input for COPY FROM STDIN.
  std::vector<std::string> copy_input;
  // Otherwise each FETCH loads the state of its cursor, as on a new primary.
  bool retains_executors = false;
  bool pauses_after_each_row = false;    // Of a query that is not a cursor.
  std::size_t mirrored_cursor_size = 0;  // Of all states and segments so far.

 private:
  struct Cursor {
    std::string text;
    Snapshot snapshot;
    WriteId write_id_limit;
    OpenQuery query;
    std::optional<QueryState> state = QueryState();  // Absent after the last row.
    TestSegmentStorage segments;
  };
  struct TransactionBlock {
    IsolationLevel isolation_level;
    bool is_read_only = false;
    std::optional<Snapshot> snapshot;
    std::map<std::string, WriteId> savepoints;
    std::map<std::string, Cursor> cursors;
  };

  void execute_statement(const Statement& statement);
  void execute_session_command(const Statement& statement);
  void fetch_rows(Cursor& cursor, std::uint64_t row_count);
  void execute_query(const Statement& statement, ExecutionContext& context);
  void run_in_view(bool is_read_only_query, AccessOptions options,
                   const std::function<void(ExecutionContext&)>& body);
  void commit_transaction();
  void roll_back_transaction();

  TestDatabase& database_;
  SessionId id_;
  Interrupts interrupts_;
  std::optional<TransactionBlock> block_;
  std::map<std::string, std::string, std::less<>> settings_;
  std::map<TreeId, std::int64_t> sequence_values_;
  TreeId last_sequence_id_{};
  QueryResult result_;
  Task task_;
};

class SqlTest : public ::testing::Test {
 protected:
  std::string run_sql(std::string text) { return session.run_sql(std::move(text)); }
  // Fails the test if the script fails.
  void set_up_database(std::string text);
  // Fails the test unless the script fails.
  SqlError get_sql_error(const std::string& text);

  TestDatabase database;
  TestSession session{database};
};

}  // namespace holdfast::sql
