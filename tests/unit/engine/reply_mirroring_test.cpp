// Which bytes of a reply the stream holds, and that a repeated request gets all of them again.

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class ReplyMirroringTest : public ::testing::Test {
 protected:
  ReplyMirroringTest() {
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

TEST_F(ReplyMirroringTest, MirrorsRowsThatTheirLocksDoNotProtect) {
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
  EXPECT_EQ(reader.wait_for_result(), "E:08006");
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
