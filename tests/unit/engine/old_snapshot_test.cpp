// The undo that snapshots retain: its memory, its expiry, and its omission from checkpoints.

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "support/checkpoint_state.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

constexpr std::size_t kMemoryLimit = std::size_t{16} << 20;
constexpr std::string_view kSumQuery = "SELECT sum(sold) FROM trains";

class OldSnapshotTest : public ::testing::Test {
 protected:
  OldSnapshotTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
    writer.run_query(
        "CREATE TABLE trains (id int PRIMARY KEY, sold int, note text);"
        "INSERT INTO trains SELECT n, 0, repeat('x', 5000) FROM generate_series(1, 10) n;"
        "CREATE TABLE seats (id int PRIMARY KEY, owner int); CREATE INDEX ON seats (owner);"
        "INSERT INTO seats VALUES (1, 0), (2, 0), (3, 0)");
  }
  ~OldSnapshotTest() override { spdlog::set_default_logger(previous_logger); }

  // Commits updates with about `size` bytes of undo.
  void write_undo(std::size_t size) {
    for (std::size_t written_size = 0; written_size < size; written_size += 80'000) {
      ASSERT_EQ(writer.run_query("UPDATE trains SET sold = sold + 1"), "C:UPDATE 10|Z:I");
    }
  }
  std::size_t get_used_size() { return pair.get_primary().get_statistics().used_memory_size; }

  std::ostringstream log;
  std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  EnginePair pair{1, {.limits = {.total_memory_limit = kMemoryLimit}}};
  TestSession writer{pair};
  TestSession first{pair};
  TestSession second{pair};
};

TEST_F(OldSnapshotTest, ExpiresOnlyTheOldestSnapshotAndRemembersThatAcrossTakeovers) {
  first.run_query("BEGIN READ ONLY; SELECT 1 FROM seats");
  write_undo(kMemoryLimit * 5 / 8);
  second.run_query("BEGIN READ ONLY");
  const std::string expected_sum = second.run_query(kSumQuery);
  EXPECT_EQ(log.str(), "");
  pair.take_over();
  write_undo(kMemoryLimit / 2);
  EXPECT_NE(log.str().find("too old"), std::string::npos);

  pair.take_over();
  EXPECT_EQ(first.run_query(kSumQuery), "E:72000|Z:E");
  EXPECT_EQ(second.run_query(kSumQuery), expected_sum);
  first.run_query("ROLLBACK");
  EXPECT_EQ(first.run_query(kSumQuery), writer.run_query(kSumQuery));
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(OldSnapshotTest, FailsACursorAndAWaitingStatementWhoseSnapshotsExpire) {
  first.run_query(
      "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE seats SET owner = 1 WHERE id = 1;"
      "DECLARE report CURSOR FOR SELECT sold FROM trains; FETCH 1 FROM report");
  second.run_query("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(second.run_query("UPDATE seats SET owner = owner + 1"), "(waiting)");
  write_undo(kMemoryLimit);
  EXPECT_TRUE(first.run_query("FETCH 1 FROM report").ends_with("E:72000|Z:E"));
  EXPECT_EQ(second.wait_for_result(), "E:72000|Z:E");
}

TEST_F(OldSnapshotTest, RetainsNothingForSerializableStatementsThatWaitForALock) {
  for (const std::string_view statement :
       {"SELECT * FROM seats FOR UPDATE", "UPDATE seats SET owner = 2",
        "INSERT INTO seats VALUES (4, 2)", "SELECT pg_advisory_xact_lock(1)"}) {
    SCOPED_TRACE(statement);
    first.run_query("BEGIN; INSERT INTO seats VALUES (4, 1); SELECT pg_advisory_xact_lock(1)");
    second.run_query("BEGIN");
    EXPECT_EQ(second.run_query(statement), "(waiting)");
    const std::size_t initial_size = get_used_size();
    write_undo(kMemoryLimit / 8);
    pair.loop.run_for(std::chrono::milliseconds(20));  // Idle workers delay the purge by 1 ms.
    EXPECT_LT(get_used_size(), initial_size + kMemoryLimit / 256);
    first.run_query("ROLLBACK");
    EXPECT_TRUE(second.wait_for_result().ends_with("Z:T"));
    second.run_query("ROLLBACK");
  }
}

TEST_F(OldSnapshotTest, RechecksARowThatChangedBetweenASkipLockedReadAndItsLock) {
  first.run_query("SELECT pg_advisory_lock(1)");
  EXPECT_EQ(
      second.run_query("SELECT id FROM seats WHERE id = 1 AND owner + 0 = 0 AND "
                       "pg_advisory_xact_lock(id + owner) IS NOT NULL FOR UPDATE SKIP LOCKED"),
      "(waiting)");
  writer.run_query("UPDATE seats SET owner = 1 WHERE id = 1");
  first.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_EQ(second.wait_for_result(), "T:id|C:SELECT 0|Z:I");
}

// Each takeover starts a new standby from a checkpoint.
TEST_F(OldSnapshotTest, OmitsRetainedUndoFromCheckpointsAndSendsItInTheImageRound) {
  const std::string report =
      "SELECT id, sold FROM trains; SELECT id FROM seats WHERE owner = 0; TABLE fares";
  writer.run_query("CREATE TABLE fares AS SELECT 1 AS price");
  first.run_query("BEGIN READ ONLY");
  const std::string expected_report = first.run_query(report);
  write_undo(kMemoryLimit / 4);
  writer.run_query("UPDATE seats SET owner = id; DELETE FROM trains WHERE id > 5");
  writer.run_query("INSERT INTO trains VALUES (6, -1, ''), (11, -1, ''); DROP TABLE fares");
  pair.run_task([&] {
    EXPECT_LT(testing::collect_metadata(pair.get_primary().capture_checkpoint()).size(), 2000U);
  });

  for (int count = 0; count < 3; ++count) {
    pair.take_over();
    EXPECT_EQ(first.run_query(report), expected_report);
    EXPECT_TRUE(pair.are_digests_equal());
  }
  first.run_query("COMMIT");
  EXPECT_TRUE(pair.are_digests_equal());
  EXPECT_LT(get_used_size(), kMemoryLimit / 16);
}

}  // namespace
}  // namespace holdfast::testing
