// What a session keeps when the primary fails, and how commits end.

#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class TakeoverTest : public ::testing::Test {
 protected:
  TakeoverTest() {
    EXPECT_EQ(first.run_query("CREATE TABLE seats (id int PRIMARY KEY, owner text NOT NULL);"
                              "INSERT INTO seats SELECT n, '' FROM generate_series(1, 5) n"),
              "C:CREATE TABLE|C:INSERT 0 5|Z:I");
  }

  std::string read_owner() { return reader.run_query("SELECT owner FROM seats WHERE id = 1"); }
  static std::string make_owner_result(const std::string& owner) {
    return "T:owner|D:" + owner + "|C:SELECT 1|Z:I";
  }
  static std::string make_update(const std::string& name) {
    return "UPDATE seats SET owner = owner || '" + name + "' WHERE id = 1";
  }

  EnginePair pair;
  TestSession first{pair};
  TestSession second{pair};
  TestSession third{pair};
  TestSession reader{pair};
};

TEST_F(TakeoverTest, KeepsLocksWritesCursorsAndWaiterOrder) {
  first.run_query("BEGIN; DECLARE map CURSOR FOR SELECT id FROM seats ORDER BY id FOR UPDATE");
  EXPECT_EQ(first.run_query("FETCH 2 FROM map"), "T:id|D:1|D:2|C:FETCH 2|Z:T");
  first.run_query(make_update("a"));
  EXPECT_EQ(third.run_query(make_update("b")), "(waiting)");
  EXPECT_EQ(second.run_query(make_update("c")), "(waiting)");

  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(pair.are_digests_equal());
    pair.take_over();
  }
  EXPECT_EQ(first.run_query("FETCH 2 FROM map"), "T:id|D:3|D:4|C:FETCH 2|Z:T");
  EXPECT_EQ(first.run_query("SELECT owner FROM seats WHERE id = 1"), "T:owner|D:a|C:SELECT 1|Z:T");
  EXPECT_EQ(read_owner(), make_owner_result(""));
  EXPECT_EQ(first.run_query("COMMIT"), "C:COMMIT|Z:I");
  EXPECT_EQ(second.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(third.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(read_owner(), make_owner_result("abc"));
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

TEST_F(TakeoverTest, KeepsASharedStatementUntilItsLastSessionDeallocatesIt) {
  for (TestSession* session : {&first, &second, &third}) {
    EXPECT_EQ(session->run_query("PREPARE lookup AS SELECT id FROM seats WHERE id = $1"),
              "C:PREPARE|Z:I");
  }
  EXPECT_EQ(first.run_query("DEALLOCATE lookup"), "C:DEALLOCATE|Z:I");
  EXPECT_TRUE(pair.are_digests_equal());
  pair.take_over();
  EXPECT_EQ(second.run_query("DEALLOCATE ALL"), "C:DEALLOCATE ALL|Z:I");
  EXPECT_EQ(first.run_query("EXECUTE lookup(1)"), "E:26000|Z:I");
  EXPECT_EQ(second.run_query("EXECUTE lookup(2)"), "E:26000|Z:I");
  EXPECT_EQ(third.run_query("EXECUTE lookup(3)"), "T:id|D:3|C:SELECT 1|Z:I");
}

TEST_F(TakeoverTest, DoesNotShareAStatementWhoseResultTypesDiffer) {
  const std::string prepare = "PREPARE lookup AS SELECT * FROM seats WHERE id = 1";
  first.run_query(prepare);
  third.run_query("ALTER TABLE seats ADD COLUMN price int DEFAULT 7");
  second.run_query(prepare);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(first.run_query("EXECUTE lookup"), "E:0A000|Z:I");
    EXPECT_EQ(second.run_query("EXECUTE lookup"), "T:id,owner,price|D:1,,7|C:SELECT 1|Z:I");
    pair.take_over();
  }
}

TEST_F(TakeoverTest, RunsARepeatedRequestOnce) {
  const std::string result = first.run_query(make_update("a") + " RETURNING random()");
  EXPECT_EQ(first.repeat_request(), result);
  pair.take_over();
  EXPECT_EQ(first.repeat_request(), result);
  EXPECT_EQ(first.repeat_request(-1), "E:08P01");
  EXPECT_EQ(first.repeat_request(2), "E:08P01");
  EXPECT_EQ(read_owner(), make_owner_result("a"));
}

TEST_F(TakeoverTest, UndoesThePartialWritesOfAWaitingStatement) {
  first.run_query("BEGIN; SELECT * FROM seats WHERE id = 3 FOR UPDATE");
  second.run_query("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(second.run_query("UPDATE seats SET owner = owner || 'x'"), "(waiting)");
  pair.take_over();
  first.run_query("COMMIT");
  EXPECT_EQ(second.wait_for_result(), "C:UPDATE 5|Z:T");
  EXPECT_EQ(second.run_query("SELECT DISTINCT owner FROM seats"), "T:owner|D:x|C:SELECT 1|Z:T");
}

TEST_F(TakeoverTest, KeepsTheImplicitLocksOfAnUnfinishedInsert) {
  third.run_query("BEGIN; INSERT INTO seats VALUES (7, 'c')");
  EXPECT_EQ(second.run_query("INSERT INTO seats VALUES (6, 'b'), (7, 'b')"), "(waiting)");
  EXPECT_EQ(first.run_query("INSERT INTO seats VALUES (6, 'a')"), "(waiting)");
  EXPECT_EQ(reader.run_query("BEGIN; SELECT owner FROM seats WHERE id = 6"), "(waiting)");
  pair.take_over();
  pair.take_over();
  EXPECT_TRUE(pair.are_digests_equal());
  third.run_query("ROLLBACK");
  EXPECT_EQ(second.wait_for_result(), "C:INSERT 0 2|Z:I");
  EXPECT_EQ(first.wait_for_result(), "E:23505|Z:I");
  EXPECT_EQ(reader.wait_for_result(), "C:BEGIN|T:owner|D:b|C:SELECT 1|Z:T");
}

TEST_F(TakeoverTest, KeepsTheOrderOfUpsertsWhenItFallsOnAHandover) {
  const auto make_upsert = [](int id, const std::string& name) {
    return "INSERT INTO seats VALUES (" + std::to_string(id) + ", '" + name +
           "') ON CONFLICT (id) DO UPDATE SET owner = seats.owner || excluded.owner";
  };
  // Row 1 exists; the others are inserted by the first session.
  for (const int id : {1, 11, 12, 13, 14, 15, 16, 17, 18}) {
    first.run_query("BEGIN;" + make_upsert(id, "a"));
    EXPECT_EQ(reader.run_query(make_upsert(id, "b")), "(waiting)");
    EXPECT_EQ(
        third.run_query("UPDATE seats SET owner = owner || 'c' WHERE id = " + std::to_string(id)),
        "(waiting)");
    EXPECT_EQ(second.run_query(make_upsert(id, "d")), "(waiting)");
    pair.takeover_probability = 0.5;
    first.run_query("COMMIT");
    for (TestSession* session : {&reader, &third, &second}) session->wait_for_result();
    pair.takeover_probability = 0;
    EXPECT_EQ(reader.run_query("SELECT owner FROM seats WHERE id = " + std::to_string(id)),
              make_owner_result("abcd"));
  }
  // After a takeover, the commit that was answered last releases its locks in the background.
  EXPECT_TRUE(pair.are_digests_equal());
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

TEST_F(TakeoverTest, LetsAnInserterChangeItsRowWhileOthersWaitForIt) {
  first.run_query("BEGIN; INSERT INTO seats VALUES (6, 'a'), (7, 'a')");
  EXPECT_EQ(second.run_query("BEGIN; SELECT owner FROM seats WHERE id = 6"), "(waiting)");
  EXPECT_EQ(third.run_query("INSERT INTO seats VALUES (7, 'c')"), "(waiting)");
  pair.take_over();
  EXPECT_EQ(
      first.run_query(
          "UPDATE seats SET owner = 'b' WHERE id = 6; DELETE FROM seats WHERE id > 6; COMMIT"),
      "C:UPDATE 1|C:DELETE 1|C:COMMIT|Z:I");
  EXPECT_EQ(second.wait_for_result(), "C:BEGIN|T:owner|D:b|C:SELECT 1|Z:T");
  EXPECT_EQ(third.wait_for_result(), "C:INSERT 0 1|Z:I");
}

TEST_F(TakeoverTest, KeepsAKeyAbsentAfterASerializableInsertIsRolledBackToASavepoint) {
  first.run_query("CREATE UNIQUE INDEX ON seats (owner) WHERE owner <> ''");
  first.run_query("BEGIN; SAVEPOINT s; INSERT INTO seats VALUES (6, 'a'); ROLLBACK TO s");
  EXPECT_EQ(second.run_query("INSERT INTO seats VALUES (6, 'b')"), "(waiting)");
  pair.take_over();
  EXPECT_EQ(third.run_query("INSERT INTO seats VALUES (7, 'a')"), "(waiting)");
  EXPECT_TRUE(pair.are_digests_equal());
  EXPECT_EQ(first.run_query("SELECT owner FROM seats WHERE id = 6; COMMIT"),
            "T:owner|C:SELECT 0|C:COMMIT|Z:I");
  EXPECT_EQ(second.wait_for_result(), "C:INSERT 0 1|Z:I");
  EXPECT_EQ(third.wait_for_result(), "C:INSERT 0 1|Z:I");
}

TEST_F(TakeoverTest, RefusesACommitAfterFiveSecondsWithoutAStandby) {
  pair.set_commits_enabled(false);
  EXPECT_EQ(first.run_query("BEGIN;" + make_update("a")), "C:BEGIN|C:UPDATE 1|Z:T");
  first.send_query("COMMIT");
  EXPECT_EQ(first.wait_for_result(3s), "(waiting)");
  pair.take_over();
  EXPECT_EQ(first.wait_for_result(1900ms), "(waiting)");
  EXPECT_EQ(first.wait_for_result(200ms), "E:40000|Z:I");
  EXPECT_EQ(second.run_query("BEGIN; SELECT owner FROM seats WHERE id = 1 FOR UPDATE; COMMIT"),
            "C:BEGIN|T:owner|D:|C:SELECT 1|C:COMMIT|Z:I");
}

TEST_F(TakeoverTest, CountsTheTakeoverAsWaitingForAStandbyOnlyIfTheCommitFollowsAtOnce) {
  pair.set_commits_enabled(false);
  first.send_query("SELECT pg_sleep(1);" + make_update("a"));
  EXPECT_EQ(first.wait_for_result(300ms), "(waiting)");
  pair.take_over();
  EXPECT_EQ(first.wait_for_result(5900ms), "(waiting)");
  EXPECT_TRUE(first.wait_for_result(200ms).ends_with("E:40000|Z:I"));
  first.send_query(make_update("a"), 400ms);
  EXPECT_EQ(first.wait_for_result(4500ms), "(waiting)");
  EXPECT_EQ(first.wait_for_result(200ms), "E:40000|Z:I");
}

TEST_F(TakeoverTest, LetsASpareJoinAfterATakeoverThatOutlastedTheCommitTimeout) {
  pair.is_publication_enabled = false;
  first.send_query(make_update("a"));
  EXPECT_EQ(first.wait_for_result(6s), "(waiting)");
  pair.set_commits_enabled(false);
  pair.take_over();
  EXPECT_EQ(first.wait_for_result(), "(waiting)");
  pair.is_publication_enabled = true;
  pair.set_commits_enabled(true);
  EXPECT_EQ(first.wait_for_result(), "C:UPDATE 1|Z:I");
}

TEST_F(TakeoverTest, ReleasesTheLocksOfAnAcknowledgedCommitFirst) {
  first.run_query("BEGIN;" + make_update("a") + "; SELECT * FROM seats FOR UPDATE");
  pair.is_publication_enabled = false;
  EXPECT_EQ(first.run_query("COMMIT"), "(waiting)");
  // The standby gets no frame from the publication on. The read starts the frame before it.
  pair.corrupt_mirrored_frame = [&](std::string& records) {
    if (!pair.get_primary().get_oldest_pending_commit()) records.clear();
  };
  pair.is_publication_enabled = true;
  read_owner();
  EXPECT_EQ(first.wait_for_result(), "C:COMMIT|Z:I");
  pair.corrupt_mirrored_frame = {};
  pair.take_over();
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

TEST_F(TakeoverTest, KeepsTheReplyOfAnAcknowledgedCommitComplete) {
  // With one of these sizes, the reply reaches a chunk at the tag of COMMIT.
  for (std::size_t size = kChunkSize - 120; size < kChunkSize - 40; size += 8) {
    first.run_query("BEGIN;" + make_update("a"));
    std::string payload;
    for (const std::string& text :
         {"SELECT repeat('x', " + std::to_string(size) + ")", std::string("COMMIT")}) {
      postgres::append_parse(payload, {.text = text});
      postgres::append_bind(payload, {});
      postgres::append_execute(payload, {});
    }
    postgres::append_message(payload, postgres::FrontendType::kSync);
    EXPECT_TRUE(first.run_messages(std::move(payload)).ends_with("C:COMMIT|Z:I"));
    pair.take_over();
    ASSERT_EQ(first.run_query("SELECT 1 AS one"), "T:one|D:1|C:SELECT 1|Z:I") << size;
  }
}

TEST_F(TakeoverTest, GivesAnIdleTransactionTimeToResendItsRequest) {
  for (TestSession* session : {&first, &second})
    session->run_query("SET idle_in_transaction_session_timeout = '5s'; BEGIN");
  pair.loop.run_for(4900ms);
  pair.take_over();
  pair.loop.run_for(1s);
  EXPECT_EQ(first.run_query("COMMIT"), "C:COMMIT|Z:I");
  EXPECT_TRUE(pair.end_notices.empty());
  pair.loop.run_for(1100ms);
  EXPECT_EQ(pair.end_notices.size(), 1U);
}

TEST_F(TakeoverTest, CountsIdleTimeFromARepeatedReply) {
  first.run_query("SET idle_in_transaction_session_timeout = '5s'; BEGIN");
  pair.loop.run_for(4s);
  pair.take_over();
  first.repeat_request();
  pair.loop.run_for(4900ms);
  EXPECT_EQ(first.run_query("COMMIT"), "C:COMMIT|Z:I");
}

TEST_F(TakeoverTest, NeverRollsBackAPendingCommitRecord) {
  pair.is_publication_enabled = false;
  first.send_query(make_update("a"));
  EXPECT_EQ(first.wait_for_result(60s), "(waiting)");
  first.send_cancel();
  EXPECT_EQ(first.wait_for_result(), "(waiting)");
  pair.is_publication_enabled = true;
  EXPECT_EQ(read_owner(), make_owner_result(""));
  EXPECT_EQ(first.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(read_owner(), make_owner_result("a"));
}

TEST_F(TakeoverTest, CommitsAgainAfterItsRecordWasVoided) {
  pair.is_publication_enabled = false;
  EXPECT_EQ(first.run_query(make_update("a")), "(waiting)");
  pair.take_over();
  pair.is_publication_enabled = true;
  EXPECT_EQ(first.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(read_owner(), make_owner_result("a"));
}

TEST_F(TakeoverTest, ReportsTheCommitOfARequestThatCrashedThePrimary) {
  pair.is_publication_enabled = false;
  EXPECT_EQ(first.run_query(make_update("a")), "(waiting)");
  second.send_query("BEGIN; UPDATE seats SET owner = 'b' WHERE id = 2; COMMIT; SELECT 1");
  EXPECT_EQ(second.wait_for_result(), "(waiting)");
  EXPECT_EQ(third.run_query(make_update("c")), "(waiting)");
  pair.is_every_request_blamed = true;
  pair.take_over();
  pair.is_publication_enabled = true;
  EXPECT_EQ(third.wait_for_result(), "E:XX000|Z:I");
  EXPECT_EQ(first.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(second.wait_for_result(), "C:BEGIN|C:UPDATE 1|C:COMMIT|E:XX000|Z:I");
  // The new primary has never seen this request, like one that a gateway resends.
  EXPECT_EQ(third.run_query(make_update("c")), "E:XX000|Z:I");
  pair.is_every_request_blamed = false;
  EXPECT_EQ(reader.run_query("SELECT owner FROM seats WHERE id <= 2 ORDER BY id"),
            "T:owner|D:a|D:b|C:SELECT 2|Z:I");
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(TakeoverTest, FailsOnlyARunningStepThatOutlastsSeveralSilentPrimaries) {
  first.run_query("BEGIN;" + make_update("a") + "; SAVEPOINT before_sleep");
  EXPECT_EQ(second.run_query(make_update("b")), "(waiting)");
  EXPECT_EQ(first.run_query("SELECT pg_sleep(1000)"), "(waiting)");
  for (unsigned count = 1; count <= kMaxStallCount; ++count) {
    pair.take_over();
    EXPECT_TRUE(pair.are_digests_equal());
    pair.take_over(EpochKind::kTakeoverAfterSilence);
    EXPECT_TRUE(pair.are_digests_equal());
    EXPECT_EQ(pair.get_primary().get_max_stall_count(), count);
  }
  pair.take_over(EpochKind::kTakeoverAfterSilence);
  EXPECT_EQ(first.wait_for_result(), "E:53000|Z:E");
  EXPECT_EQ(pair.get_primary().get_max_stall_count(), 0U);
  EXPECT_EQ(first.run_query("ROLLBACK TO before_sleep; COMMIT"), "C:ROLLBACK|C:COMMIT|Z:I");
  EXPECT_EQ(second.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(read_owner(), make_owner_result("ab"));
}

TEST_F(TakeoverTest, CountsNoStallForConcurrentDdlThatWaitsForAWriter) {
  for (const std::string statement : {"CREATE INDEX CONCURRENTLY by_owner ON seats (owner)",
                                      "DROP INDEX CONCURRENTLY by_owner"}) {
    first.run_query("BEGIN;" + make_update("a"));
    EXPECT_EQ(second.run_query(statement), "(waiting)");
    for (unsigned count = 0; count <= kMaxStallCount; ++count) {
      pair.loop.run_for(1s);
      pair.take_over(EpochKind::kTakeoverAfterSilence);
      EXPECT_EQ(pair.get_primary().get_max_stall_count(), 0U) << statement;
    }
    EXPECT_EQ(reader.run_query("UPDATE seats SET owner = 'b' WHERE id = 2"), "C:UPDATE 1|Z:I");
    first.run_query("COMMIT");
    pair.loop.run_for(1s);
    EXPECT_TRUE(second.wait_for_result().ends_with("INDEX|Z:I")) << statement;
    EXPECT_TRUE(pair.are_digests_equal());
  }
}

TEST_F(TakeoverTest, EndsAClosedSessionOnceItsCommitIsDecided) {
  pair.is_publication_enabled = false;
  EXPECT_EQ(first.run_query(make_update("a")), "(waiting)");
  first.send_close();
  pair.loop.run_for(1s);
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 4U);
  pair.take_over();
  EXPECT_EQ(first.wait_for_result(), "E:40P02");
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 3U);
  EXPECT_EQ(read_owner(), make_owner_result(""));
}

TEST(ClosingSessionTest, EndsWhicheverFrameATakeoverFollows) {
  for (std::uint64_t seed = 1; seed <= 32; ++seed) {
    SCOPED_TRACE(seed);
    EnginePair pair(seed);
    TestSession session(pair);
    session.run_query("SELECT pg_advisory_lock(1)");
    pair.takeover_probability = 0.5;
    pair.uses_switchovers = seed % 2 == 0;
    // Without a Sync, the step that starts the closing also completes the request.
    std::string payload;
    postgres::append_parse(payload, {.text = "SELECT pg_terminate_backend(pg_backend_pid())"});
    postgres::append_bind(payload, {});
    postgres::append_execute(payload, {});
    session.run_messages(std::move(payload));
    pair.run_with_takeovers([] { return false; }, 1s);
    EXPECT_EQ(pair.get_primary().get_statistics().session_count, 0U);
    EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
  }
}

TEST_F(TakeoverTest, TellsARetriedCommitItsOutcomeAfterRecovery) {
  EXPECT_EQ(first.run_query(make_update("a")), "C:UPDATE 1|Z:I");
  second.run_query("BEGIN;" + make_update("b"));
  pair.take_over(EpochKind::kRecovery);
  EXPECT_EQ(first.repeat_request(), "C:UPDATE 1|Z:I|E:08007");
  EXPECT_EQ(second.run_query("COMMIT"), "E:40P02");
  EXPECT_EQ(TestSession(pair).run_query("SELECT owner FROM seats WHERE id = 1"),
            make_owner_result("a"));
  pair.loop.run_for(21min);
  EXPECT_EQ(first.repeat_request(), "E:08007");
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(TakeoverTest, ContinuesTimeouts) {
  first.run_query("BEGIN;" + make_update("a"));
  first.run_query("SET idle_in_transaction_session_timeout = '9s'");
  second.send_query("SET lock_timeout = '4s';" + make_update("b"));
  third.send_query("SET statement_timeout = '4s';" + make_update("c"));
  pair.loop.run_for(3s);
  pair.take_over();
  pair.loop.run_for(1100ms);
  EXPECT_EQ(second.wait_for_result(1ms), "C:SET|E:55P03|Z:I");
  EXPECT_EQ(third.wait_for_result(1ms), "C:SET|E:57014|Z:I");
  pair.loop.run_for(5s);
  ASSERT_EQ(pair.end_notices.size(), 1U);
  EXPECT_EQ(render_messages(pair.end_notices[0].payload), "E:25P03");
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

TEST_F(TakeoverTest, RepeatsAStatementWithTheSameTime) {
  first.run_query("BEGIN;" + make_update("a"));
  second.send_query(make_update("b") + " RETURNING now() = statement_timestamp() AS is_same," +
                    " clock_timestamp() - now() > '1 min' AS is_old");
  pair.loop.run_for(2min);
  pair.take_over();
  first.run_query("COMMIT");
  EXPECT_EQ(second.wait_for_result(), "T:is_same,is_old|D:t,t|C:UPDATE 1|Z:I");
}

TEST_F(TakeoverTest, CancelsALockWait) {
  first.run_query("BEGIN;" + make_update("a"));
  EXPECT_EQ(second.run_query(make_update("b")), "(waiting)");
  pair.take_over();
  second.send_cancel();
  EXPECT_EQ(second.wait_for_result(), "E:57014|Z:I");
  second.send_cancel();
  EXPECT_EQ(second.run_query("SELECT 1 AS one"), "T:one|D:1|C:SELECT 1|Z:I");
  EXPECT_EQ(pair.get_primary().get_statistics().waiter_count, 0U);
}

TEST_F(TakeoverTest, RepeatedCancelDoesNotHitTheNextStatement) {
  first.run_query("BEGIN;" + make_update("a"));
  EXPECT_EQ(second.run_query(make_update("b")), "(waiting)");
  second.send_cancel();
  EXPECT_EQ(second.wait_for_result(), "E:57014|Z:I");
  EXPECT_EQ(second.run_query(make_update("c")), "(waiting)");
  second.repeat_cancel();
  EXPECT_EQ(second.wait_for_result(), "(waiting)");
  pair.take_over();
  second.repeat_cancel();
  EXPECT_EQ(second.wait_for_result(), "(waiting)");
  first.run_query("COMMIT");
  EXPECT_EQ(second.wait_for_result(), "C:UPDATE 1|Z:I");
}

TEST_F(TakeoverTest, CancelHitsALateRequestOnlyIfItWasSentEarlier) {
  pair.take_over();
  const TimePoint start_time = pair.loop.get_time();
  const CancelTarget first_target = first.look_up_cancel_target();
  const CancelTarget second_target = second.look_up_cancel_target();
  pair.loop.run_for(2 * kCancelClockTolerance);
  first.send_numbered_cancel(first_target);
  second.send_numbered_cancel(second_target);
  pair.loop.run_for(2s);
  first.send_query(make_update("a"), pair.loop.get_time() - start_time);
  EXPECT_EQ(first.wait_for_result(), "E:57014|Z:I");
  second.send_query(make_update("b"), 2s);
  EXPECT_EQ(second.wait_for_result(), "C:UPDATE 1|Z:I");
  EXPECT_EQ(first.run_query(make_update("c")), "C:UPDATE 1|Z:I");
}

TEST_F(TakeoverTest, ClosesTheSessionsOfALostClientAfterTheGracePeriod) {
  first.run_query("BEGIN; SELECT pg_advisory_lock(1);" + make_update("a"));
  pair.get_primary().set_client_connected(EnginePair::kClientId, false);
  pair.loop.run_for(9s);
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 4U);
  pair.loop.run_for(3s);
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 0U);
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(TakeoverTest, RefusesAWrongPasswordOrSetting) {
  EXPECT_EQ(render_messages(pair.open_session({}, "wrong").payload), "E:28P01");
  EXPECT_EQ(render_messages(pair.open_session({{"options", "-c no_such=1"}}).payload), "E:42704");
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 4U);
}

}  // namespace
}  // namespace holdfast::testing
