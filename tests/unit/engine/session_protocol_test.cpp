// The PostgreSQL semantics of one session. Each test runs undisturbed, and again with takeovers
// between random frames, expecting the same output.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using postgres::FrontendType;
using postgres::ObjectKind;

// Builds a batch of frontend messages.
class Batch {
 public:
  Batch& add_parse(std::string_view name, std::string_view text) {
    postgres::append_parse(bytes_, {name, text});
    return *this;
  }
  Batch& add_bind(std::string_view portal, std::string_view statement,
                  std::vector<postgres::FieldValue> parameters = {}) {
    postgres::append_bind(bytes_, {portal, statement, {}, std::move(parameters)});
    return *this;
  }
  Batch& add_describe(ObjectKind kind, std::string_view name) {
    postgres::append_describe(bytes_, {kind, name});
    return *this;
  }
  Batch& add_execute(std::string_view portal, std::uint32_t max_row_count = 0) {
    postgres::append_execute(bytes_, {portal, max_row_count});
    return *this;
  }
  Batch& add_statement(std::string_view text) {
    return add_parse("", text).add_bind("", "").add_execute("");
  }
  Batch& add_message(FrontendType type, std::string_view body = {}) {
    postgres::append_message(bytes_, type, body);
    return *this;
  }
  std::string finish_with(FrontendType type = FrontendType::kSync) {
    return add_message(type).bytes_;
  }

 private:
  std::string bytes_;
};

class SessionProtocolTest : public ::testing::TestWithParam<int> {
 protected:
  SessionProtocolTest() {
    session.run_query(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 4)");
    if (GetParam() > 0) {
      pair.takeover_probability = 0.4;
      pair.min_takeover_count = 2;
    }
    pair.uses_switchovers = GetParam() >= 4;
  }

  void TearDown() override {
    if (GetParam() > 0) {
      EXPECT_GT(pair.takeover_count, 1U);
    }
    EXPECT_TRUE(pair.are_digests_equal());
  }

  void expect_results(std::initializer_list<std::pair<const char*, const char*>> steps) {
    for (const auto& [text, expected_result] : steps) {
      EXPECT_EQ(session.run_query(text), expected_result) << text;
    }
  }

  EnginePair pair{static_cast<std::uint64_t>(GetParam())};
  TestSession session{pair, {{"application_name", "booking"}}};
};

INSTANTIATE_TEST_SUITE_P(Seeds, SessionProtocolTest, ::testing::Range(0, 7));

TEST_P(SessionProtocolTest, RunsAQueryAsOneImplicitTransaction) {
  expect_results({
      {"", "I|Z:I"},
      {"INSERT INTO t VALUES (5); INSERT INTO t VALUES (1); SELECT 1", "C:INSERT 0 1|E:23505|Z:I"},
      {"INSERT INTO t VALUES (6); COMMIT; INSERT INTO t VALUES (7); SELECT 'é', nope",
       "C:INSERT 0 1|N:25P01|C:COMMIT|C:INSERT 0 1|E:42703,73|Z:I"},
      {"SELECT id FROM t WHERE id > 4", "T:id|D:6|C:SELECT 1|Z:I"},
      {"SELECT 'é'; SELEC", "E:42601,13|Z:I"},
      {"SELECT '\xFF'", "E:22021|Z:I"},
  });
}

TEST_P(SessionProtocolTest, RecoversAFailedBlockOnlyByRollback) {
  expect_results({
      {"SAVEPOINT a", "E:25P01|Z:I"},
      {"BEGIN; DELETE FROM t WHERE id = 1; SAVEPOINT a", "C:BEGIN|C:DELETE 1|C:SAVEPOINT|Z:T"},
      {"DELETE FROM t WHERE id = 2; SAVEPOINT a", "C:DELETE 1|C:SAVEPOINT|Z:T"},
      {"RELEASE a; SELECT 1 / 0", "C:RELEASE|E:22012|Z:E"},
      {"SELECT 1", "E:25P02|Z:E"},
      {"ROLLBACK TO b", "E:3B001|Z:E"},
      {"ROLLBACK TO a", "C:ROLLBACK|Z:T"},
      {"COMMIT AND CHAIN", "C:COMMIT|Z:T"},
      {"DELETE FROM t; SELECT 1 / 0", "C:DELETE 3|E:22012|Z:E"},
      {"COMMIT", "C:ROLLBACK|Z:I"},
      {"SELECT min(id), count(*) FROM t", "T:min,count|D:2,3|C:SELECT 1|Z:I"},
  });
}

TEST_P(SessionProtocolTest, TreatsSettingsAsTransactional) {
  expect_results({
      {"SET application_name = 'a'", "C:SET|S:application_name,a|Z:I"},
      {"BEGIN; SET LOCAL TIME ZONE 'europe/paris'", "C:BEGIN|C:SET|S:TimeZone,Europe/Paris|Z:T"},
      {"SELECT timestamptz '2030-01-01 00:00Z' AS t",
       "T:t|D:2030-01-01 01:00:00+01|C:SELECT 1|Z:T"},
      {"SAVEPOINT a; SET lock_timeout = 60000", "C:SAVEPOINT|C:SET|Z:T"},
      {"SHOW lock_timeout", "T:lock_timeout|D:1min|C:SHOW|Z:T"},
      {"ROLLBACK TO a; SHOW lock_timeout", "C:ROLLBACK|T:lock_timeout|D:0|C:SHOW|Z:T"},
      {"COMMIT", "C:COMMIT|S:TimeZone,UTC|Z:I"},
      {"SET application_name = 'b'; SET no_such = 1", "C:SET|E:42704|Z:I"},
      {"RESET ALL", "C:RESET|S:application_name,booking|Z:I"},
      {"SET DateStyle = 'German'", "E:0A000|Z:I"},
      {"SHOW transaction_isolation", "T:transaction_isolation|D:serializable|C:SHOW|Z:I"},
      {"BEGIN READ ONLY; DELETE FROM t", "C:BEGIN|E:25006|Z:E"},
  });
}

TEST_P(SessionProtocolTest, RunsEachSetvalOnce) {
  session.run_query("CREATE SEQUENCE tickets");
  for (int value = 90; value > 0; value -= 10) {
    session.run_query(fmt::format(
        "SELECT setval('tickets', n), pg_sleep(0.01) FROM unnest(ARRAY[200, {}]) n", value));
    EXPECT_EQ(session.run_query("SELECT last_value FROM tickets"),
              fmt::format("T:last_value|D:{}|C:SELECT 1|Z:I", value));
  }
}

TEST_P(SessionProtocolTest, KeepsTheLiteralsOfAStatementUntilItsTableChanges) {
  const char* const execution = "EXECUTE find";
  expect_results({
      {"CREATE TABLE trips (id int, departure timestamptz);"
       "INSERT INTO trips VALUES (1, '2030-01-01 01:00Z'), (2, '2030-01-01 10:00Z')",
       "C:CREATE TABLE|C:INSERT 0 2|Z:I"},
      {"PREPARE find AS SELECT id FROM trips WHERE departure = '2030-01-01 10:00'",
       "C:PREPARE|Z:I"},
      {"SET TIME ZONE 'Asia/Tokyo'", "C:SET|S:TimeZone,Asia/Tokyo|Z:I"},
      {execution, "T:id|D:2|C:SELECT 1|Z:I"},
      {"ALTER TABLE trips ADD note text", "C:ALTER TABLE|Z:I"},
      {execution, "T:id|D:1|C:SELECT 1|Z:I"},
      {"SET TIME ZONE 'UTC'", "C:SET|S:TimeZone,UTC|Z:I"},
      {execution, "T:id|D:1|C:SELECT 1|Z:I"},
  });
}

TEST_P(SessionProtocolTest, KeepsTheNamesOfALockingCursor) {
  TestSession other(pair);
  other.run_query("CREATE SCHEMA next; CREATE TYPE kind AS ENUM ('a')");
  const std::string query = "SELECT id FROM t WHERE 'a'::kind::text = 'a' ORDER BY id";
  session.run_query("SET search_path = next, public; BEGIN; DECLARE unread CURSOR FOR " + query);
  EXPECT_EQ(session.run_messages(Batch()
                                     .add_parse("", query)
                                     .add_bind("started", "")
                                     .add_execute("started", 1)
                                     .finish_with()),
            "1|2|D:1|s|Z:T");
  EXPECT_EQ(other.run_query("CREATE TABLE next.t (id int); INSERT INTO next.t VALUES (9); ALTER "
                            "TYPE kind RENAME TO sort"),
            "C:CREATE TABLE|C:INSERT 0 1|C:ALTER TYPE|Z:I");
  expect_results({
      {"FETCH unread", "T:id|D:1|C:FETCH 1|Z:T"},
      {"FETCH started", "T:id|D:2|C:FETCH 1|Z:T"},
      {"FETCH unread", "T:id|D:2|C:FETCH 1|Z:T"},
      {"SELECT id FROM t", "T:id|D:9|C:SELECT 1|Z:T"},
  });
}

TEST_P(SessionProtocolTest, KeepsTheKeyRangeOfACursor) {
  expect_results({
      {"BEGIN; SET app.last_id = 3", "C:BEGIN|C:SET|Z:T"},
      {"DECLARE c CURSOR FOR SELECT id FROM t WHERE id <= current_setting('app.last_id')::int",
       "C:DECLARE CURSOR|Z:T"},
      {"FETCH c; SET app.last_id = 1", "T:id|D:1|C:FETCH 1|C:SET|Z:T"},
      {"FETCH c", "T:id|D:2|C:FETCH 1|Z:T"},
      {"FETCH ALL c", "T:id|D:3|C:FETCH 1|Z:T"},
  });
}

TEST_P(SessionProtocolTest, KeepsACursorOnItsSnapshot) {
  TestSession other(pair);
  expect_results({
      {"DECLARE c CURSOR FOR SELECT 1", "E:25P01|Z:I"},
      {"BEGIN ISOLATION LEVEL READ COMMITTED", "C:BEGIN|Z:T"},
      {"DECLARE by_key CURSOR FOR SELECT id FROM t ORDER BY id", "C:DECLARE CURSOR|Z:T"},
      {"DECLARE sorted CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY -id", "C:DECLARE CURSOR|Z:T"},
      {"FETCH by_key", "T:id|D:1|C:FETCH 1|Z:T"},
      {"INSERT INTO t VALUES (5)", "C:INSERT 0 1|Z:T"},
  });
  EXPECT_EQ(other.run_query("DELETE FROM t WHERE id = 3"), "C:DELETE 1|Z:I");
  expect_results({
      {"MOVE 1 IN by_key", "C:MOVE 1|Z:T"},
      {"FETCH ALL by_key", "T:id|D:3|D:4|C:FETCH 2|Z:T"},
      {"FETCH by_key", "T:id|C:FETCH 0|Z:T"},
      {"COMMIT; DROP TABLE t", "C:COMMIT|C:DROP TABLE|Z:I"},
      {"FETCH by_key", "E:34000|Z:I"},
      {"FETCH 2 sorted", "T:id|D:4|D:3|C:FETCH 2|Z:I"},
      {"FETCH 9 sorted; FETCH sorted", "T:id|D:2|D:1|C:FETCH 2|T:id|C:FETCH 0|Z:I"},
      {"CLOSE sorted", "C:CLOSE CURSOR|Z:I"},
  });
}

TEST_P(SessionProtocolTest, SuspendsAndResumesAPortal) {
  EXPECT_EQ(session.run_messages(Batch()
                                     .add_parse("s", "SELECT id FROM t WHERE id > $1 ORDER BY id")
                                     .add_describe(ObjectKind::kStatement, "s")
                                     .add_bind("p", "s", {"1"})
                                     .add_execute("p", 2)
                                     .finish_with(FrontendType::kFlush)),
            "1|t|T:id|2|D:2|D:3|s");
  EXPECT_EQ(session.run_messages(Batch().add_execute("p", 2).finish_with()), "D:4|C:SELECT 1|Z:I");
  EXPECT_EQ(session.run_messages(Batch().add_execute("p").finish_with()), "E:34000|Z:I");
  EXPECT_EQ(session.run_query("EXECUTE s (3)"), "T:id|D:4|C:SELECT 1|Z:I");
  session.run_query("ALTER TABLE t ALTER id TYPE bigint");
  EXPECT_EQ(session.run_messages(Batch().add_bind("", "s", {"1"}).add_execute("").finish_with()),
            "E:0A000|Z:I");
  expect_results({{"DEALLOCATE s", "C:DEALLOCATE|Z:I"}, {"EXECUTE s (3)", "E:26000|Z:I"}});
}

TEST_P(SessionProtocolTest, TakesThePortalSnapshotAtBind) {
  TestSession other(pair);
  const std::string bind =
      Batch().add_parse("", "SELECT count(*) FROM t").add_bind("p", "").finish_with();
  for (const std::string_view level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    SCOPED_TRACE(level);
    session.run_query(fmt::format("BEGIN ISOLATION LEVEL {}", level));
    EXPECT_EQ(session.run_messages(bind), "1|2|Z:T");
    EXPECT_EQ(session.run_query("DELETE FROM t WHERE id < 3"), "C:DELETE 2|Z:T");
    if (level != "SERIALIZABLE") other.run_query("INSERT INTO t VALUES (9)");
    EXPECT_EQ(session.run_messages(Batch().add_execute("p").finish_with()), "D:4|C:SELECT 1|Z:T");
    session.run_query("ROLLBACK; DELETE FROM t WHERE id = 9");
  }
}

TEST_P(SessionProtocolTest, OmitsAWrittenRowBesideAnUnfinishedRecursion) {
  const std::pair<std::string_view, std::string_view> test_cases[] = {
      {"SELECT id FROM t WHERE (TABLE r LIMIT 1) < 2 LIMIT 2 FOR UPDATE", "T:id|D:3|C:FETCH 1|Z:T"},
      {"SELECT coalesce(id, 0) AS id FROM generate_series(1, 2) n LEFT JOIN LATERAL "
       "(SELECT id FROM t WHERE id = n FOR UPDATE) s ON true WHERE (TABLE r LIMIT 1) < 2",
       "T:id|D:0|C:FETCH 1|Z:T"}};
  for (const auto& [query, expected_reply] : test_cases) {
    session.run_query(
        fmt::format("BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE r AS "
                    "(SELECT random() AS x UNION ALL SELECT random() FROM r) {}",
                    query));
    EXPECT_EQ(session.run_query("FETCH c"), "T:id|D:1|C:FETCH 1|Z:T") << query;
    session.run_query("DELETE FROM t WHERE id = 2");
    EXPECT_EQ(session.run_query("FETCH c"), expected_reply) << query;
    session.run_query("ROLLBACK");
  }
}

TEST_P(SessionProtocolTest, RunsABoundWriteAtExecute) {
  for (const std::string_view level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    SCOPED_TRACE(level);
    session.run_query(fmt::format("BEGIN ISOLATION LEVEL {}", level));
    session.run_messages(Batch().add_parse("", "DELETE FROM t").add_bind("p", "").finish_with());
    session.run_query("INSERT INTO t VALUES (5)");
    EXPECT_EQ(session.run_messages(Batch().add_execute("p").add_execute("p").finish_with()),
              "C:DELETE 5|E:55000|Z:E");
    session.run_query("ROLLBACK");
  }
}

TEST_P(SessionProtocolTest, AnswersTheDescribeOfEachKindOfStatement) {
  session.run_query("PREPARE s AS SELECT 1 AS one; BEGIN; DECLARE c CURSOR FOR TABLE t");
  const std::pair<const char*, const char*> test_cases[] = {
      {"", "n|I|Z:T"},
      {"SELECT 1 AS a", "T:a|D:1|C:SELECT 1|Z:T"},
      {"INSERT INTO t VALUES (5)", "n|C:INSERT 0 1|Z:T"},
      {"CREATE TABLE u ()", "n|C:CREATE TABLE|Z:T"},
      {"SET lock_timeout = 0", "n|C:SET|Z:T"},
      {"SHOW lock_timeout", "T:lock_timeout|D:0|C:SHOW|Z:T"},
      {"MOVE c", "n|C:MOVE 1|Z:T"},
      {"FETCH c", "T:id|D:2|C:FETCH 1|Z:T"},
      {"EXECUTE s", "T:one|D:1|C:SELECT 1|Z:T"},
      {"COPY (SELECT 1) TO STDOUT", "n|H|d:1\n|c|C:COPY 1|Z:T"},
      {"COMMIT", "n|C:COMMIT|Z:I"},
      {"SELECT 1 / (id - 1) AS a FROM t", "T:a|E:22012|Z:I"},
  };
  for (const auto& [text, expected_result] : test_cases) {
    EXPECT_EQ(session.run_messages(Batch()
                                       .add_parse("", text)
                                       .add_bind("", "")
                                       .add_describe(ObjectKind::kPortal, "")
                                       .add_execute("")
                                       .finish_with()),
              fmt::format("1|2|{}", expected_result))
        << text;
  }
}

TEST_P(SessionProtocolTest, DropsTheUnnamedStatementBeforeAFailedParseOrQuery) {
  const std::string parse = Batch().add_parse("", "DELETE FROM t").finish_with();
  const std::string execute = Batch().add_bind("", "").add_execute("").finish_with();
  for (const std::string_view text : {"SELEC", "SELECT nope", "SELECT '\xFF'"}) {
    session.run_messages(parse);
    session.run_messages(Batch().add_parse("", text).finish_with());
    EXPECT_EQ(session.run_messages(execute), "E:26000|Z:I") << text;
    session.run_messages(parse);
    session.run_query(text);
    EXPECT_EQ(session.run_messages(execute), "E:26000|Z:I") << text;
  }
}

TEST_P(SessionProtocolTest, RejectsAPreparedStatementWhoseColumnsChanged) {
  for (const std::string_view change :
       {"RENAME a TO c", "ALTER a TYPE varchar(9)", "DROP a, ADD a varchar(5)"}) {
    session.run_query("CREATE TABLE u (a varchar(5), b varchar(5)); PREPARE s AS TABLE u");
    EXPECT_EQ(session.run_query(fmt::format("ALTER TABLE u {}", change)), "C:ALTER TABLE|Z:I");
    EXPECT_EQ(session.run_query("EXECUTE s"), "E:0A000|Z:I") << change;
    session.run_query("DROP TABLE u; DEALLOCATE s");
  }
}

TEST_P(SessionProtocolTest, LocksTheReadsOfAReadOnlySavepoint) {
  TestSession other(pair);
  for (const std::string_view end : {"ROLLBACK TO a", "RELEASE a"}) {
    SCOPED_TRACE(end);
    session.run_query("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; SELECT FROM t WHERE id = 1");
    session.run_query(end);
    EXPECT_EQ(other.run_query("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT"), "E:55P03|Z:I");
    EXPECT_EQ(session.run_query("DELETE FROM t WHERE id = 2; ROLLBACK"),
              "C:DELETE 1|C:ROLLBACK|Z:I");
  }
  expect_results({
      {"BEGIN READ ONLY; SAVEPOINT a; SELECT 1 / (id - 1) FROM t",
       "C:BEGIN|C:SAVEPOINT|E:22012|Z:E"},
      {"ROLLBACK TO a; RELEASE a; SET TRANSACTION READ WRITE", "C:ROLLBACK|C:RELEASE|E:25001|Z:E"},
  });
}

TEST_P(SessionProtocolTest, InterruptsACopyBetweenItsPieces) {
  const auto send_data = [&](std::string_view data, FrontendType end) {
    return session.run_messages(
        Batch().add_message(FrontendType::kCopyData, data).finish_with(end));
  };
  session.run_query("SET statement_timeout = '100s'");
  for (const bool is_cancelled : {true, false}) {
    EXPECT_EQ(session.run_query("COPY t FROM STDIN"), "G");
    EXPECT_EQ(send_data("5\n", FrontendType::kFlush), "");
    if (is_cancelled) session.send_cancel();
    pair.loop.run_for(std::chrono::seconds(is_cancelled ? 1 : 101));
    EXPECT_EQ(send_data("6\n", FrontendType::kCopyDone), "E:57014|Z:I");
  }
  EXPECT_EQ(session.run_query("SELECT count(*) FROM t"), "T:count|D:4|C:SELECT 1|Z:I");
}

TEST_P(SessionProtocolTest, SkipsToSyncAfterAnError) {
  EXPECT_EQ(session.run_messages(Batch()
                                     .add_statement("INSERT INTO t VALUES (5)")
                                     .add_statement("INSERT INTO t VALUES (5)")
                                     .add_statement("INSERT INTO t VALUES (6)")
                                     .finish_with(FrontendType::kFlush)),
            "1|2|C:INSERT 0 1|1|2|E:23505");
  EXPECT_EQ(session.run_messages(Batch().add_statement("INSERT INTO t VALUES (7)").finish_with()),
            "Z:I");
  EXPECT_EQ(session.run_messages(Batch().add_message(FrontendType::kBind, "x").finish_with()),
            "E:08P01|Z:I");
  EXPECT_EQ(session.run_messages("Q\xFF\xFF\xFF\xFF"), "E:08P01");
  EXPECT_EQ(session.run_messages(Batch().finish_with()), "Z:I");
  EXPECT_EQ(session.run_query("SELECT count(*) FROM t"), "T:count|D:4|C:SELECT 1|Z:I");
}

TEST_P(SessionProtocolTest, MovesLargeResultsInChunks) {
  constexpr int kRowCount = 600;
  session.run_query(fmt::format("INSERT INTO t SELECT generate_series(5, {})", kRowCount));
  const std::string padding(1000, 'x');
  std::string rows;
  for (int id = 1; id <= kRowCount; ++id) rows += fmt::format("D:{},{}|", id, padding);
  for (const std::string_view order : {"id", "id + 0"}) {
    const std::string query = fmt::format("SELECT id, repeat('x', 1000) FROM t ORDER BY {}", order);
    EXPECT_TRUE(session.run_query(query) == "T:id,repeat|" + rows + "C:SELECT 600|Z:I") << order;
    EXPECT_TRUE(session.run_query("BEGIN; DECLARE c CURSOR FOR " + query + "; FETCH ALL c; END") ==
                "C:BEGIN|C:DECLARE CURSOR|T:id,repeat|" + rows + "C:FETCH 600|C:COMMIT|Z:I")
        << order;
  }
  EXPECT_EQ(session.partial_reply_count, 8U);
}

TEST_P(SessionProtocolTest, CopiesOutInChunksWithOneHeaderThatIsNotCounted) {
  session.run_query("INSERT INTO t SELECT generate_series(5, 600)");
  std::string rows;
  for (int id = 1; id <= 600; ++id) rows += fmt::format("d:{},{}\n|", id, std::string(1000, 'x'));
  const auto copy_out = [&](std::string_view clause) {
    return session.run_query(fmt::format(
        "COPY (SELECT id, repeat('x', 1000) FROM t {}) TO STDOUT (FORMAT csv, HEADER)", clause));
  };
  for (const std::string_view clause : {"ORDER BY id", "ORDER BY id + 0"}) {
    EXPECT_TRUE(copy_out(clause) == "H|d:id,repeat\n|" + rows + "c|C:COPY 600|Z:I") << clause;
  }
  EXPECT_EQ(copy_out("WHERE id < 0"), "H|d:id,repeat\n|c|C:COPY 0|Z:I");
}

TEST_P(SessionProtocolTest, CopiesInPiecesThatSplitARow) {
  const auto make_data = [](std::string_view data) {
    return Batch().add_message(FrontendType::kCopyData, data);
  };
  EXPECT_EQ(session.run_query("COPY t FROM STDIN; COPY (SELECT max(id) FROM t) TO STDOUT"), "G");
  EXPECT_EQ(session.run_messages(make_data("5\n1").finish_with(FrontendType::kFlush)), "");
  EXPECT_EQ(session.run_messages(make_data("23\n").finish_with(FrontendType::kCopyDone)),
            "C:COPY 2|H|d:123\n|c|C:COPY 1|Z:I");

  EXPECT_EQ(session.run_messages(Batch().add_statement("COPY t FROM STDIN").finish_with()),
            "1|2|G");
  EXPECT_EQ(session.run_messages(make_data("7\nx\n").finish_with(FrontendType::kCopyDone)),
            "E:22P02");
  EXPECT_EQ(session.run_messages(Batch().finish_with()), "Z:I");
  EXPECT_EQ(session.run_query("SELECT count(*) FROM t"), "T:count|D:6|C:SELECT 1|Z:I");
}

TEST_P(SessionProtocolTest, CountsAdvisoryLocksAndRemembersSequenceValues) {
  TestSession other(pair);
  const auto try_lock = [&] { return other.run_query("SELECT pg_try_advisory_xact_lock(7) AS l"); };
  session.run_query("SELECT pg_advisory_lock(7), pg_advisory_lock(7)");
  session.run_query("SELECT pg_advisory_unlock(7)");
  EXPECT_EQ(try_lock(), "T:l|D:f|C:SELECT 1|Z:I");
  session.run_query("CREATE SEQUENCE s; SELECT setval('s', 41)");
  EXPECT_EQ(session.run_query("SELECT currval('s')"), "T:currval|D:41|C:SELECT 1|Z:I");
  EXPECT_EQ(session.run_query("DISCARD ALL"), "C:DISCARD ALL|Z:I");
  EXPECT_EQ(try_lock(), "T:l|D:t|C:SELECT 1|Z:I");
  EXPECT_EQ(session.run_query("SELECT currval('s')"), "E:55000|Z:I");
}

}  // namespace
}  // namespace holdfast::testing
