// Which bytes of a reply the stream holds, and that a repeated request gets all of them again.

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <list>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class ReplyMirroringTest : public ::testing::Test {
 protected:
  explicit ReplyMirroringTest(const EngineLimits& limits = {}) : pair(1, {.limits = limits}) {
    EXPECT_EQ(writer.run_query("CREATE TABLE seats (id int PRIMARY KEY, rank int, owner text);"
                               "INSERT INTO seats SELECT n, -n, 'passenger' || n "
                               "FROM generate_series(1, 50) n"),
              "C:CREATE TABLE|C:INSERT 0 50|Z:I");
    pair.on_frame_sealed = [this](std::string_view records) { stream += records; };
  }

  void open_cursor(std::string_view transaction_mode, std::string_view query) {
    EXPECT_EQ(reader.run_query(
                  fmt::format("BEGIN {}; DECLARE page CURSOR FOR {}", transaction_mode, query)),
              "C:BEGIN|C:DECLARE CURSOR|Z:T");
    stream.clear();
  }

  [[nodiscard]] bool is_in_stream(const std::string& text) const {
    return absl::StrContains(stream, text);
  }

  // The first new primary got the reply as a change, the second one in an image, and the third one
  // in an image from a node that never had the rows.
  void expect_repeated_result(const std::string& result) {
    for (const int takeover_count : {1, 1, 2}) {
      for (int count = 0; count < takeover_count; ++count) {
        EXPECT_TRUE(pair.are_digests_equal());
        pair.take_over();
      }
      EXPECT_EQ(reader.repeat_request(), result);
      EXPECT_EQ(reader.repeat_request(), result);
    }
    pair.switch_over();
    EXPECT_EQ(reader.repeat_request(), result);
    EXPECT_TRUE(pair.are_digests_equal());
  }

  std::string stream;
  EnginePair pair;
  TestSession writer{pair};
  TestSession reader{pair};
};

struct CursorCase {
  const char* name;
  const char* transaction_mode;
  const char* query;
  bool has_mirrored_rows;
};

constexpr const char* kSerializable = "ISOLATION LEVEL SERIALIZABLE";
constexpr const char* kRepeatableRead = "ISOLATION LEVEL REPEATABLE READ";
constexpr const char* kScan = "SELECT id, owner FROM seats ORDER BY id";

class CursorMirroringTest : public ReplyMirroringTest,
                            public ::testing::WithParamInterface<CursorCase> {};

TEST_P(CursorMirroringTest, RepeatsEachFetchAfterTakeovers) {
  open_cursor(GetParam().transaction_mode, GetParam().query);
  for (const char* fetch : {"FETCH 15 FROM page", "FETCH 15 FROM page", "FETCH ALL FROM page"}) {
    stream.clear();
    const std::string result = reader.run_query(fetch);
    EXPECT_TRUE(absl::StrContains(result, "passenger")) << result;
    EXPECT_EQ(is_in_stream("passenger"), GetParam().has_mirrored_rows);
    expect_repeated_result(result);
  }
  EXPECT_EQ(reader.run_query("COMMIT"), "C:COMMIT|Z:I");
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(
    , CursorMirroringTest,
    ::testing::Values(
        CursorCase{"Serializable", kSerializable, kScan, false},
        CursorCase{"ReadOnly", "READ ONLY", kScan, false},
        CursorCase{"RepeatableRead", kRepeatableRead, kScan, false},
        CursorCase{"Locking", kSerializable,
                   "SELECT upper(owner), owner FROM seats WHERE id > 2 AND rank <> -7 "
                   "ORDER BY id DESC FOR UPDATE",
                   false},
        CursorCase{"LockingSnapshot", kRepeatableRead, "SELECT owner FROM seats FOR SHARE", false},
        CursorCase{"KeyShare", kSerializable, "SELECT owner FROM seats FOR KEY SHARE", false},
        CursorCase{"ReadCommitted", "ISOLATION LEVEL READ COMMITTED", kScan, true},
        CursorCase{"Volatile", kSerializable, "SELECT random(), owner FROM seats", true},
        CursorCase{"Stable", kSerializable, "SELECT statement_timestamp(), owner FROM seats", true},
        CursorCase{"VolatileFilter", kSerializable, "SELECT owner FROM seats WHERE random() < 0.99",
                   true},
        CursorCase{"CatalogName", kSerializable, "SELECT id::oid::regclass, owner FROM seats",
                   true},
        CursorCase{"SkipLocked", kSerializable, "SELECT owner FROM seats FOR UPDATE SKIP LOCKED",
                   true},
        CursorCase{"Limit", kSerializable, "SELECT owner FROM seats LIMIT 45", true},
        CursorCase{"Sort", kSerializable, "SELECT owner FROM seats ORDER BY rank", true}),
    [](const auto& test) { return test.param.name; });

TEST_F(ReplyMirroringTest, MirrorsRowsThatALaterStatementOfTheRequestCanChange) {
  open_cursor(kSerializable, kScan);
  const std::string result = reader.run_query("FETCH 15 FROM page; CLOSE page; DELETE FROM seats");
  EXPECT_TRUE(result.ends_with("C:FETCH 15|C:CLOSE CURSOR|C:DELETE 50|Z:T")) << result;
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, RepeatsRowsThatTheirLocksDoNotProtect) {
  open_cursor(kRepeatableRead, "SELECT id, owner FROM seats FOR KEY SHARE");
  const std::string result = reader.run_query("FETCH 15 FROM page");
  EXPECT_EQ(writer.run_query("UPDATE seats SET owner = ''"), "C:UPDATE 50|Z:I");
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, RegeneratesTheRowsOfASecondaryIndexWhileOthersWrite) {
  writer.run_query("CREATE INDEX ON seats (rank)");
  open_cursor(kSerializable,
              "SELECT owner FROM seats WHERE rank BETWEEN -30 AND -1 AND owner <> 'passenger25' "
              "ORDER BY rank");
  const std::string result = reader.run_query("FETCH 15 FROM page");
  EXPECT_FALSE(is_in_stream("passenger1"));
  EXPECT_EQ(writer.run_query("UPDATE seats SET owner = '' WHERE id = 40"), "C:UPDATE 1|Z:I");
  // The filter rejected this row.
  EXPECT_EQ(writer.run_query("UPDATE seats SET owner = '' WHERE id = 25"), "(waiting)");
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, AnswersTheNextRequestDuringARegeneration) {
  open_cursor(kSerializable, kScan);
  reader.run_query("FETCH 48 FROM page");
  pair.take_over();
  reader.send_repetition();
  reader.send_query("FETCH 1 FROM page");
  pair.run_with_takeovers([] { return false; }, std::chrono::seconds(1));
  EXPECT_EQ(reader.wait_for_result(), "T:id,owner|D:49,passenger49|C:FETCH 1|Z:T");
}

TEST_F(ReplyMirroringTest, AnswersARepeatedRequestWhoseSessionEndsDuringTheRegeneration) {
  open_cursor(kSerializable, kScan);
  reader.run_query("FETCH 15 FROM page");
  pair.take_over();
  reader.send_repetition();
  reader.send_close();
  EXPECT_EQ(reader.wait_for_result(), "E:40P02");
}

TEST_F(ReplyMirroringTest, RegeneratesTheRowsOfASnapshotAfterOtherCommits) {
  open_cursor("READ ONLY", kScan);
  const std::string result = reader.run_query("FETCH ALL FROM page");
  EXPECT_FALSE(is_in_stream("passenger"));
  EXPECT_EQ(writer.run_query("UPDATE seats SET owner = ''"), "C:UPDATE 50|Z:I");
  EXPECT_EQ(writer.run_query("DROP TABLE seats"), "C:DROP TABLE|Z:I");
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, RegeneratesTheFirstFetchFromItsOwnIndex) {
  open_cursor(kSerializable, "SELECT owner FROM seats WHERE rank BETWEEN -30 AND -1");
  const std::string result = reader.run_query("FETCH 15 FROM page");
  EXPECT_FALSE(is_in_stream("passenger"));
  EXPECT_EQ(writer.run_query("CREATE INDEX ON seats (rank)"), "C:CREATE INDEX|Z:I");
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, RegeneratesRowsAfterTheirReaderLostItsPrivilege) {
  writer.run_query(
      fmt::format("CREATE USER clerk PASSWORD '{}'; GRANT SELECT ON seats TO clerk",
                  scram::format_verifier(scram::make_verifier("secret", EnginePair::kSalt, 1))));
  pair.user_name = "clerk";
  TestSession clerk(pair);
  clerk.run_query(fmt::format("BEGIN; DECLARE page CURSOR FOR {}", kScan));
  stream.clear();
  const std::string result = clerk.run_query("FETCH 15 FROM page");
  EXPECT_TRUE(result.ends_with("C:FETCH 15|Z:T")) << result;
  EXPECT_FALSE(is_in_stream("passenger"));
  for (const char* change : {"REVOKE SELECT ON seats FROM clerk", "DROP ROLE clerk"}) {
    EXPECT_TRUE(writer.run_query(change).starts_with("C:")) << change;
    pair.take_over();
    EXPECT_EQ(clerk.repeat_request(), result);
  }
  EXPECT_EQ(clerk.run_query("FETCH page"), "T:id,owner|D:16,passenger16|C:FETCH 1|Z:T");
  EXPECT_EQ(clerk.run_query("TABLE seats"), "E:42501|Z:E");
}

// Each change either waits for the reader's locks or leaves its rows as they were.
TEST_F(ReplyMirroringTest, RepeatsAFetchAfterConcurrentDefinitionChanges) {
  for (const char* transaction_mode : {kSerializable, kRepeatableRead, "READ ONLY"}) {
    for (const char* change :
         {"DROP TABLE flights", "ALTER TABLE flights RENAME TO trips", "DROP VIEW owners",
          "CREATE OR REPLACE VIEW owners AS SELECT id, upper(owner) AS owner FROM seats",
          "ALTER VIEW owners RENAME TO names", "ALTER TABLE seats ADD COLUMN price int DEFAULT 1",
          "CREATE UNIQUE INDEX ON seats (id DESC, owner)", "TRUNCATE seats"}) {
      for (const char* query : {"SELECT * FROM owners ORDER BY id",
                                "SELECT owner FROM seats WHERE id <> -'flights'::regclass::int"}) {
        SCOPED_TRACE(fmt::format("{}; {}; {}", transaction_mode, query, change));
        ASSERT_TRUE(writer
                        .run_query("DROP TABLE IF EXISTS seats, flights, trips CASCADE;"
                                   "CREATE TABLE flights (id int);"
                                   "CREATE TABLE seats (id int PRIMARY KEY, owner text);"
                                   "INSERT INTO seats SELECT n, 'passenger' || n "
                                   "FROM generate_series(1, 20) n;"
                                   "CREATE VIEW owners AS SELECT id, owner FROM seats")
                        .ends_with("C:CREATE VIEW|Z:I"));
        open_cursor(transaction_mode, query);
        const std::string result = reader.run_query("FETCH 15 FROM page");
        const std::string change_result = writer.run_query(change);
        pair.take_over();
        ASSERT_EQ(reader.repeat_request(), result);
        EXPECT_EQ(reader.run_query("COMMIT"), "C:COMMIT|Z:I");
        EXPECT_TRUE((change_result == "(waiting)" ? writer.wait_for_result() : change_result)
                        .starts_with("C:"));
      }
    }
  }
}

TEST_F(ReplyMirroringTest, EndsTheSessionIfTheNewPrimaryReadsOtherRows) {
  pair.corrupt_mirrored_frame = [](std::string& records) {
    absl::StrReplaceAll({{"original", "modified"}}, &records);
  };
  writer.run_query("UPDATE seats SET owner = 'original' WHERE id = 3");
  open_cursor(kSerializable, kScan);
  reader.run_query("FETCH 15 FROM page");
  pair.take_over();
  EXPECT_EQ(reader.repeat_request(), "E:40P02");
  EXPECT_EQ(pair.get_primary().get_statistics().lock_count, 0U);
}

constexpr const char* kWideScan = "SELECT id, repeat(owner, 20) FROM seats ORDER BY id";

TEST_F(ReplyMirroringTest, MirrorsALargeAutocommitResultOnlyIfNoRequestFollows) {
  reader.run_query(kWideScan);
  const std::string result = reader.run_query(kWideScan);
  EXPECT_FALSE(is_in_stream("passenger7"));
  pair.loop.run_for(std::chrono::milliseconds(50));
  EXPECT_TRUE(is_in_stream("passenger7"));
  writer.run_query("DROP TABLE seats");
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, RepeatsALargeAutocommitResultFromItsSnapshot) {
  writer.run_query("CREATE TABLE originals AS TABLE seats");
  for (const bool is_repeated_at_once : {true, false}) {
    for (const char* change :
         {"UPDATE seats SET owner = 'other'", "TRUNCATE seats", "DROP TABLE seats",
          "ALTER TABLE seats ALTER owner TYPE int USING 1"}) {
      SCOPED_TRACE(change);
      writer.run_query(
          "DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, rank int, owner "
          "text); INSERT INTO seats TABLE originals");
      const std::string result = reader.run_query(kWideScan);
      ASSERT_TRUE(writer.run_query(change).starts_with("C:"));
      pair.loop.run_for(std::chrono::milliseconds(5));
      pair.take_over();
      if (is_repeated_at_once) {
        EXPECT_EQ(reader.repeat_request(), result);
      }
      expect_repeated_result(result);
    }
  }
}

TEST_F(ReplyMirroringTest, RepeatsALimitedAutocommitScanFromItsSnapshot) {
  const std::string result = reader.run_query(fmt::format("{} LIMIT 40 OFFSET 3", kWideScan));
  EXPECT_TRUE(result.ends_with("C:SELECT 40|Z:I")) << result;
  EXPECT_FALSE(is_in_stream("passenger7"));
  EXPECT_EQ(writer.run_query("DELETE FROM seats WHERE id < 9"), "C:DELETE 8|Z:I");
  pair.take_over();
  EXPECT_EQ(reader.repeat_request(), result);
}

TEST_F(ReplyMirroringTest, FailsOnlyTheAutocommitScanThatCannotBeReadAgain) {
  pair.corrupt_mirrored_frame = [](std::string& records) {
    absl::StrReplaceAll({{"original", "modified"}}, &records);
  };
  writer.run_query("UPDATE seats SET owner = 'original' WHERE id = 3");
  reader.run_query(kWideScan);
  pair.take_over();
  EXPECT_EQ(reader.repeat_request(), "T:id,repeat|E:40001|Z:I");
  pair.loop.run_for(std::chrono::milliseconds(50));  // The snapshot is no longer pinned.
  EXPECT_EQ(reader.repeat_request(), "T:id,repeat|E:40001|Z:I");
  EXPECT_EQ(reader.run_query("SELECT count(*) FROM seats"), "T:count|D:50|C:SELECT 1|Z:I");
}

TEST_F(ReplyMirroringTest, MirrorsTheRowsOfAScanInATransactionBlock) {
  reader.run_query("BEGIN ISOLATION LEVEL READ COMMITTED");
  const std::string result = reader.run_query(kWideScan);
  EXPECT_TRUE(is_in_stream("passenger7"));
  expect_repeated_result(result);
}

class TransactionLimitMirroringTest : public ReplyMirroringTest {
 protected:
  TransactionLimitMirroringTest() : ReplyMirroringTest({.transaction_memory_limit = 32 << 10}) {}
};

TEST_F(TransactionLimitMirroringTest, RegeneratesRowsWhoseLocksExceededTheLimit) {
  for (int count = 1; count <= 20; ++count) {
    writer.run_query(
        fmt::format("INSERT INTO seats SELECT n + 50 * {}, 0, 'passenger' "
                    "FROM generate_series(1, 50) n",
                    count));
  }
  open_cursor(kRepeatableRead, "SELECT owner FROM seats FOR SHARE");
  const std::string result = reader.run_query("FETCH 900 FROM page");
  EXPECT_TRUE(result.ends_with("C:FETCH 900|Z:T")) << result;
  EXPECT_FALSE(is_in_stream("passenger"));
  expect_repeated_result(result);
  EXPECT_EQ(reader.run_query("FETCH 1 FROM page"), "E:53200|Z:E");
}

class MemoryBudgetMirroringTest : public ReplyMirroringTest {
 protected:
  MemoryBudgetMirroringTest() : ReplyMirroringTest({.total_memory_limit = 8 << 20}) {}

  void expect_repeated_fetch_without_memory(std::string_view query) {
    open_cursor(kSerializable, query);
    const std::string result = reader.run_query("FETCH 15 FROM page");
    EXPECT_TRUE(result.ends_with("C:FETCH 15|Z:T")) << result;
    pair.take_over();
    // Each of these sessions is a small consumer, so together they use the whole budget.
    std::list<TestSession> sessions;
    const std::string prepare =
        fmt::format("PREPARE lookup AS SELECT '{}'", std::string(10'000, 'x'));
    for (int count = 0; count < 5000 && !is_budget_exhausted(); ++count) {
      sessions.emplace_back(pair).run_query(fmt::format("{}, {}", prepare, count));
    }
    ASSERT_TRUE(is_budget_exhausted());
    EXPECT_EQ(reader.repeat_request(), result);
  }

  bool is_budget_exhausted() {
    return pair.get_primary().get_statistics().used_memory_size > 8 << 20;
  }
};

TEST_F(MemoryBudgetMirroringTest, RegeneratesLockedRows) {
  expect_repeated_fetch_without_memory(kScan);
}

TEST_F(MemoryBudgetMirroringTest, RegeneratesRowsThatNeedLargeValues) {
  expect_repeated_fetch_without_memory("SELECT md5(repeat(owner, 1000)) FROM seats");
}

TEST_F(MemoryBudgetMirroringTest, RepeatsTheFetchOfALargeQuery) {
  expect_repeated_fetch_without_memory(
      fmt::format("SELECT owner FROM seats WHERE owner <> '{}'", std::string(20'000, 'x')));
}

TEST_F(ReplyMirroringTest, RegeneratesRowsWhileAnotherSessionWaitsForThem) {
  open_cursor(kSerializable, kScan);
  const std::string result = reader.run_query("FETCH 15 FROM page");
  EXPECT_EQ(writer.run_query("UPDATE seats SET owner = '' WHERE id = 3"), "(waiting)");
  expect_repeated_result(result);
  EXPECT_EQ(reader.run_query("COMMIT"), "C:COMMIT|Z:I");
  EXPECT_EQ(writer.wait_for_result(), "C:UPDATE 1|Z:I");
}

TEST_F(ReplyMirroringTest, RegeneratesTheBinaryRowsOfANamedPortal) {
  const auto make_execute = [](std::string payload) {
    postgres::append_execute(payload, {"page", 15});
    postgres::append_message(payload, postgres::FrontendType::kSync);
    return payload;
  };
  std::string payload;
  postgres::append_parse(payload, {.text = kScan});
  postgres::append_bind(payload,
                        {.portal_name = "page", .result_formats = {postgres::Format::kBinary}});
  reader.run_query("BEGIN");
  reader.run_messages(make_execute(payload));
  stream.clear();
  const std::string result = reader.run_messages(make_execute({}));
  EXPECT_TRUE(absl::StrContains(result, "passenger30")) << result;
  EXPECT_FALSE(is_in_stream("passenger"));
  expect_repeated_result(result);
}

TEST_F(ReplyMirroringTest, SendsARowDescriptionOnceUntilTheTableIsFull) {
  const auto run_select = [this](int number) {
    stream.clear();
    const std::string name = fmt::format("column_{}", number);
    EXPECT_EQ(reader.run_query("SELECT 1 AS " + name), "T:" + name + "|D:1|C:SELECT 1|Z:I");
    return is_in_stream(name);
  };
  EXPECT_TRUE(run_select(0));
  EXPECT_FALSE(run_select(0));
  for (int number = 1; number <= 1024; ++number) EXPECT_TRUE(run_select(number));
  EXPECT_TRUE(run_select(0));
  EXPECT_FALSE(run_select(0));
  expect_repeated_result("T:column_0|D:1|C:SELECT 1|Z:I");

  // Each new standby needs the entry again.
  for (int count = 0; count < 3; ++count) {
    run_select(0);
    pair.switch_over();
    EXPECT_EQ(reader.repeat_request(), "T:column_0|D:1|C:SELECT 1|Z:I");
    run_select(count + 1);
  }
}

}  // namespace
}  // namespace holdfast::testing
