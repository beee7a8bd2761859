// Prepared transactions under failures. scripts/prepared_transactions.txt has their SQL behaviour.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "txn/version_store.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kPrepared = "C:PREPARE TRANSACTION|Z:I";
constexpr std::string_view kCommitted = "C:COMMIT PREPARED|Z:I";
constexpr std::string_view kSell = "BEGIN; UPDATE seats SET owner = 'sold' WHERE id = 1";

class PreparedTransactionTest : public ::testing::Test {
 protected:
  PreparedTransactionTest() {
    EXPECT_EQ(run_query("CREATE TABLE seats (id int PRIMARY KEY, owner text DEFAULT 'free');"
                        "INSERT INTO seats VALUES (1), (2), (3)"),
              "C:CREATE TABLE|C:INSERT 0 3|Z:I");
  }

  // Uses a new session, because a recovery ends the others.
  std::string run_query(std::string_view text) {
    TestSession new_session(pair, {{"lock_timeout", "10ms"}});
    new_session.send_query(text);
    return new_session.wait_for_result(60s);
  }
  std::string query_value(std::string_view expression) {
    const std::string result = run_query(fmt::format("SELECT ({}) AS value", expression));
    constexpr std::string_view kPrefix = "T:value|D:";
    if (!result.starts_with(kPrefix)) return "unexpected " + result;
    return result.substr(kPrefix.size(), result.find("|C:") - kPrefix.size());
  }
  std::string read_owner() { return query_value("SELECT owner FROM seats WHERE id = 1"); }
  std::string count_prepared() { return query_value("SELECT count(*) FROM pg_prepared_xacts"); }
  // The first takeover creates a node from the WAL and a checkpoint, and the second recovers it.
  void restart_all_nodes() {
    pair.take_over();
    pair.take_over(EpochKind::kRecovery);
  }

  EnginePair pair;
  TestSession session{pair};
};

TEST_F(PreparedTransactionTest, KeepsEveryKindOfLockThroughTakeoversAndRecoveries) {
  run_query("CREATE TABLE trains (id int)");
  ASSERT_TRUE(session
                  .run_query("BEGIN ISOLATION LEVEL SERIALIZABLE;"
                             "UPDATE seats SET owner = 'sold' WHERE id = 1;"
                             "INSERT INTO seats VALUES (4);"
                             "SELECT FROM seats WHERE id = 2;"
                             "SELECT FROM seats WHERE id BETWEEN 10 AND 20;"
                             "SAVEPOINT s; INSERT INTO seats VALUES (5); ROLLBACK TO s;"
                             "LOCK trains IN SHARE MODE;"
                             "SELECT pg_advisory_xact_lock(7);"
                             "PREPARE TRANSACTION 'sale'")
                  .ends_with(kPrepared));
  const std::string_view conflicting_statements[] = {
      "DELETE FROM seats WHERE id = 1",  "INSERT INTO seats VALUES (4) ON CONFLICT DO NOTHING",
      "DELETE FROM seats WHERE id = 2",  "INSERT INTO seats VALUES (15)",
      "INSERT INTO seats VALUES (5)",    "INSERT INTO trains VALUES (1)",
      "SELECT pg_advisory_xact_lock(7)", "DROP TABLE seats"};
  const std::function<void()> failures[] = {[&] { pair.take_over(); }, [&] { restart_all_nodes(); },
                                            [&] { pair.switch_over(); },
                                            [&] { restart_all_nodes(); }};
  for (const auto& inject_failure : failures) {
    inject_failure();
    for (const std::string_view statement : conflicting_statements) {
      EXPECT_EQ(run_query(statement), "E:55P03|Z:I") << statement;
    }
    EXPECT_EQ(run_query("UPDATE seats SET owner = 'other' WHERE id = 3"), "C:UPDATE 1|Z:I");
    EXPECT_EQ(read_owner(), "free");
    EXPECT_TRUE(pair.are_digests_equal());
  }
  EXPECT_EQ(pair.get_primary().get_prepared_statistics().transaction_count, 1U);
  EXPECT_EQ(run_query("COMMIT PREPARED 'sale'"), kCommitted);
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
  restart_all_nodes();
  EXPECT_EQ(query_value("SELECT string_agg(id || owner, ' ' ORDER BY id) FROM seats"),
            "1sold 2free 3other 4free");
  for (const std::string_view statement : conflicting_statements) {
    EXPECT_EQ(run_query(statement).find("E:"), std::string::npos) << statement;
  }
}

TEST_F(PreparedTransactionTest, LogsThousandsOfLocksDespiteATakeover) {
  run_query("INSERT INTO seats SELECT generate_series(4, 10000)");
  session.send_query(
      "BEGIN ISOLATION LEVEL READ COMMITTED;"
      "SELECT count(*) FROM (SELECT FROM seats WHERE id > 1 FOR SHARE) locked");
  ASSERT_TRUE(session.wait_for_result(60s).ends_with("D:9999|C:SELECT 1|Z:T"));
  session.send_query("PREPARE TRANSACTION 'many'");
  bool has_partial_locks = false;
  pair.on_frame_sealed = [&](std::string_view) {
    ReplicatedState& primary = pair.get_primary();
    has_partial_locks = primary.get_versions().get_prepared_transactions().get_lock_size() > 0 &&
                        !primary.get_oldest_pending_commit();
  };
  ASSERT_TRUE(pair.loop.run_until([&] { return has_partial_locks; }, 60s));
  ASSERT_EQ(pair.get_primary().get_prepared_statistics().transaction_count, 0U);
  pair.on_frame_sealed = nullptr;
  pair.take_over();
  ASSERT_EQ(session.wait_for_result(60s), kPrepared);
  constexpr std::string_view kLockFreeSeats =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT id FROM seats FOR UPDATE SKIP LOCKED; COMMIT";
  constexpr std::string_view kExpected = "C:BEGIN|T:id|D:1|C:SELECT 1|C:COMMIT|Z:I";
  session.send_query(kLockFreeSeats);
  EXPECT_EQ(session.wait_for_result(60s), kExpected);
  restart_all_nodes();
  EXPECT_EQ(run_query(kLockFreeSeats), kExpected);
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(PreparedTransactionTest, RefusesAPrepareWithoutAStandbyAndLeavesNoTrace) {
  session.run_query(kSell);
  pair.is_publication_enabled = false;
  EXPECT_EQ(session.run_query("PREPARE TRANSACTION 'sale'"), "(waiting)");
  EXPECT_EQ(count_prepared(), "0");
  EXPECT_EQ(run_query("COMMIT PREPARED 'sale'"), "E:42704|Z:I");
  EXPECT_EQ(run_query("BEGIN; PREPARE TRANSACTION 'sale'"), "C:BEGIN|E:42710|Z:I");
  pair.set_commits_enabled(false);
  pair.take_over();
  EXPECT_EQ(session.wait_for_result(6s), "E:40000|Z:I");

  pair.is_publication_enabled = true;
  pair.set_commits_enabled(true);
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
  EXPECT_TRUE(session.run_query("BEGIN; PREPARE TRANSACTION 'sale'").ends_with(kPrepared));
  restart_all_nodes();
  EXPECT_EQ(run_query("COMMIT PREPARED 'sale'"), kCommitted);
  EXPECT_EQ(read_owner(), "free");
}

TEST_F(PreparedTransactionTest, RollsBackAnUnpublishedPrepareAtARecovery) {
  session.run_query(kSell);
  pair.is_publication_enabled = false;
  EXPECT_EQ(session.run_query("PREPARE TRANSACTION 'sale'"), "(waiting)");
  restart_all_nodes();
  pair.is_publication_enabled = true;
  EXPECT_EQ(count_prepared(), "0");
  EXPECT_TRUE(run_query(fmt::format("{}; PREPARE TRANSACTION 'sale'", kSell)).ends_with(kPrepared));
}

TEST_F(PreparedTransactionTest, LetsADecisionWaitForAStandbyWithoutATimeout) {
  session.run_query(fmt::format("{}; PREPARE TRANSACTION 'sale'", kSell));
  pair.set_commits_enabled(false);
  session.send_query("ROLLBACK PREPARED 'sale'");
  EXPECT_EQ(session.wait_for_result(60s), "(waiting)");
  session.send_cancel();
  EXPECT_EQ(session.wait_for_result(), "E:57014|Z:I");

  session.send_query("COMMIT PREPARED 'sale'");
  EXPECT_EQ(session.wait_for_result(60s), "(waiting)");
  pair.take_over();
  EXPECT_EQ(run_query("ROLLBACK PREPARED 'sale'"), "E:55000|Z:I");
  EXPECT_EQ(read_owner(), "free");
  EXPECT_EQ(count_prepared(), "1");
  pair.set_commits_enabled(true);
  EXPECT_EQ(session.wait_for_result(), kCommitted);
  EXPECT_EQ(read_owner(), "sold");
}

TEST_F(PreparedTransactionTest, StaysPreparedIfARecoveryVoidsItsDecision) {
  session.run_query(fmt::format("{}; PREPARE TRANSACTION 'sale'", kSell));
  pair.is_publication_enabled = false;
  EXPECT_EQ(session.run_query("ROLLBACK PREPARED 'sale'"), "(waiting)");
  restart_all_nodes();
  pair.is_publication_enabled = true;
  EXPECT_EQ(run_query("DELETE FROM seats"), "E:55P03|Z:I");
  EXPECT_EQ(run_query("COMMIT PREPARED 'sale'"), kCommitted);
  EXPECT_EQ(read_owner(), "sold");
}

TEST_F(PreparedTransactionTest, TellsALostSessionThatItsCommandSucceeded) {
  session.run_query(kSell);
  EXPECT_EQ(session.run_query("PREPARE TRANSACTION 'sale'"), kPrepared);
  restart_all_nodes();
  EXPECT_TRUE(session.repeat_request().starts_with(kPrepared));
  TestSession second_session(pair);
  EXPECT_EQ(second_session.run_query("COMMIT PREPARED 'sale'"), kCommitted);
  restart_all_nodes();
  EXPECT_TRUE(second_session.repeat_request().starts_with(kCommitted));
}

TEST_F(PreparedTransactionTest, NeverTellsALostDecisionThatTheTransactionWasRolledBack) {
  const auto execute_named_statement = [](TestSession& lost_session) {
    std::string payload;
    postgres::append_bind(payload, {.statement_name = "parsed_earlier"});
    postgres::append_execute(payload, {});
    postgres::append_message(payload, postgres::FrontendType::kSync);
    return lost_session.run_messages(std::move(payload));
  };
  session.run_query(fmt::format("{}; PREPARE TRANSACTION 'sale'", kSell));
  restart_all_nodes();
  EXPECT_EQ(session.run_query("COMMIT PREPARED 'sale'"), "E:08007");
  EXPECT_EQ(execute_named_statement(session), "E:08007");
  EXPECT_EQ(session.run_query("COMMIT"), "E:40P02");

  EXPECT_EQ(run_query("COMMIT PREPARED 'sale'"), kCommitted);
  EXPECT_EQ(session.run_query("Rollback /* too late */ Prepared 'sale'"), "E:08007");
  EXPECT_EQ(execute_named_statement(session), "E:40P02");
}

TEST_F(PreparedTransactionTest, RefusesATransactionBeyondTheLimit) {
  EXPECT_EQ(query_value("current_setting('max_prepared_transactions')"),
            std::to_string(kMaxPreparedCount));
  constexpr std::uint32_t kCountPerScript = 256;
  for (std::uint32_t first = 0; first < kMaxPreparedCount; first += kCountPerScript) {
    std::string script;
    for (std::uint32_t number = first; number < first + kCountPerScript; ++number) {
      script += fmt::format("BEGIN; PREPARE TRANSACTION '{}';", number);
    }
    session.send_query(script);
    ASSERT_TRUE(session.wait_for_result(60s).ends_with(kPrepared));
  }
  EXPECT_EQ(run_query("BEGIN; PREPARE TRANSACTION 'last'"), "C:BEGIN|E:53200|Z:I");
  EXPECT_EQ(run_query("COMMIT PREPARED '500'"), kCommitted);
  EXPECT_TRUE(run_query("BEGIN; PREPARE TRANSACTION 'last'").ends_with(kPrepared));
}

}  // namespace
}  // namespace holdfast::testing
