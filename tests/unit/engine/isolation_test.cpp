// Replays the transcripts in scripts/. Their results come from PostgreSQL 15, except for those of
// serializable.txt, where PostgreSQL does not block.
//
// A statement that runs again after a takeover has a new snapshot, unless its transaction has one.
// So a case whose result depends on the snapshot of a waiting statement belongs in
// unit/sql/scripts.

#include <gtest/gtest.h>

#include "support/transcript.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class EnginePairRunner final : public TranscriptRunner {
 public:
  explicit EnginePairRunner(EnginePair& pair) : pair_(pair) {}

  void run_step(const std::string& session_name, const std::string& input) override {
    if (!sessions_.contains(session_name)) {
      // EnginePair does not repeat a login after a takeover.
      const double probability = std::exchange(pair_.takeover_probability, 0);
      sessions_.try_emplace(session_name, pair_, make_transcript_parameters());
      pair_.takeover_probability = probability;
    }
    sessions_.at(session_name).send_messages(encode_transcript_input(input));
  }

  std::optional<std::string> take_output(const std::string& session_name) override {
    const auto payload = sessions_.at(session_name).wait_for_payload(std::chrono::seconds(30));
    return payload ? std::optional(format_transcript_output(*payload)) : std::nullopt;
  }

 private:
  EnginePair& pair_;
  std::map<std::string, TestSession> sessions_;
};

using IsolationTest = ::testing::TestWithParam<std::string>;

TEST_P(IsolationTest, HasTheSameOutputWithAndWithoutTakeovers) {
  constexpr std::uint64_t kSeedCount = 8;
  const std::vector<TranscriptStep> steps = read_transcript(GetParam());
  for (std::uint64_t seed = 0; seed <= 2 * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    EnginePair pair(seed);
    pair.takeover_probability = seed == 0 ? 0 : 0.25;
    pair.uses_switchovers = seed > kSeedCount;
    EnginePairRunner runner(pair);
    ASSERT_EQ(replay_transcript(steps, runner), "");
    EXPECT_EQ(pair.takeover_count > 1, seed > 0);
    pair.takeover_probability = 0;
    EXPECT_TRUE(pair.are_digests_equal());
    EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(Transcripts, IsolationTest,
                         ::testing::ValuesIn(list_transcripts({"unit/engine/scripts"})),
                         kNameTranscriptTest);

// The former primary unwinds the waiting statement, which must leave no trace in its session.
TEST(SwitchoverTest, CountsTheAdvisoryLockOfARestartedStatementOnce) {
  EnginePair pair;
  TestSession holder(pair);
  TestSession waiter(pair);
  holder.run_query("SELECT pg_advisory_lock(2)");
  ASSERT_EQ(waiter.run_query("SELECT pg_advisory_lock(1), pg_advisory_lock(2)"), "(waiting)");
  for (int count = 0; count < 2; ++count) {
    pair.switch_over();
    EXPECT_TRUE(pair.are_digests_equal());
  }
  holder.run_query("SELECT pg_advisory_unlock(2)");
  ASSERT_TRUE(waiter.repeat_request().ends_with("C:SELECT 1|Z:I"));
  const std::string unlock_query = "SELECT pg_advisory_unlock(1) AS was_held";
  EXPECT_EQ(waiter.run_query(unlock_query), "T:was_held|D:t|C:SELECT 1|Z:I");
  EXPECT_EQ(holder.run_query("SELECT pg_try_advisory_lock(1) AS is_granted"),
            "T:is_granted|D:t|C:SELECT 1|Z:I");
}

class ProcessFunctionTest : public ::testing::Test {
 protected:
  ProcessFunctionTest() {
    holder.run_query("SELECT pg_advisory_lock(1)");
    EXPECT_EQ(waiter.run_query("SELECT pg_advisory_lock(1)"), "(waiting)");
    pair.take_over();
  }

  static std::string get_process_id(TestSession& session) {
    const std::string result = session.run_query("SELECT pg_backend_pid()");
    return std::to_string(std::stoi(result.substr(result.find("D:") + 2)));
  }

  EnginePair pair;
  TestSession holder{pair};
  TestSession waiter{pair};
  TestSession observer{pair};
  const std::string holder_id = get_process_id(holder);
  const std::string waiter_id = get_process_id(waiter);
};

TEST_F(ProcessFunctionTest, TerminatesTheBlocker) {
  EXPECT_EQ(observer.run_query(
                "SELECT id, pg_terminate_backend(id) AS ended FROM unnest(pg_blocking_pids(" +
                waiter_id + ")) id"),
            "T:id,ended|D:" + holder_id + ",t|C:SELECT 1|Z:I");
  EXPECT_EQ(waiter.wait_for_result(), "T:pg_advisory_lock|D:|C:SELECT 1|Z:I");
  ASSERT_EQ(pair.end_notices.size(), 1U);
  EXPECT_EQ(render_messages(pair.end_notices[0].payload), "E:57P01");
  EXPECT_EQ(observer.run_query("SELECT pg_terminate_backend(" + holder_id + ") AS ended"),
            "T:ended|N:01000|D:f|C:SELECT 1|Z:I");
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST(StatementRestartTest, CountsEachAdvisoryLockOnce) {
  EnginePair pair;
  TestSession mover(pair);
  TestSession updater(pair, {{"default_transaction_isolation", "read committed"}});
  mover.run_query(
      "CREATE TABLE t (id int PRIMARY KEY, is_locked bool); INSERT INTO t VALUES (1), (2)");
  mover.run_query("BEGIN; UPDATE t SET id = 3 WHERE id = 2");
  EXPECT_EQ(
      updater.run_query("UPDATE t SET is_locked = true WHERE id > 1 OR pg_try_advisory_lock(id)"),
      "(waiting)");
  mover.run_query("COMMIT");
  EXPECT_EQ(updater.wait_for_result(), "C:UPDATE 2|Z:I");
  updater.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_EQ(mover.run_query("SELECT pg_try_advisory_lock(1) AS l"), "T:l|D:t|C:SELECT 1|Z:I");
}

TEST_F(ProcessFunctionTest, CancelsTheWaiter) {
  observer.run_query("SELECT pg_cancel_backend(" + waiter_id + ")");
  EXPECT_EQ(waiter.wait_for_result(), "E:57014|Z:I");
  EXPECT_EQ(observer.run_query("SELECT pg_blocking_pids(" + waiter_id + ") AS ids"),
            "T:ids|D:{}|C:SELECT 1|Z:I");
}

TEST_F(ProcessFunctionTest, TerminatesTheWaiter) {
  observer.run_query("SELECT pg_terminate_backend(" + waiter_id + ")");
  EXPECT_EQ(waiter.wait_for_result(), "E:57P01");
  EXPECT_EQ(pair.get_primary().get_statistics().waiter_count, 0U);
}

TEST_F(ProcessFunctionTest, SignalsItsOwnSession) {
  EXPECT_EQ(holder.run_query("SELECT pg_cancel_backend(pg_backend_pid())"), "E:57014|Z:I");
  EXPECT_EQ(holder.run_query("SELECT pg_terminate_backend(pg_backend_pid())"), "E:57P01");
  EXPECT_EQ(waiter.wait_for_result(), "T:pg_advisory_lock|D:|C:SELECT 1|Z:I");
}

}  // namespace
}  // namespace holdfast::testing
