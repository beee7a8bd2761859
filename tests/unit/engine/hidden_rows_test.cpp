// A serializable read through a view waits for no row that the view hides, and stays serializable.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

constexpr std::string_view kCommitted = "C:COMMIT|Z:I";
constexpr std::string_view kNotSerializable = "E:40001|Z:I";

// Seeds above 0 take over at random frames.
class HiddenRowsTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  HiddenRowsTest() {
    const std::string result = owner.run_query(fmt::format(
        "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, coach int, passenger text);"
        "CREATE INDEX ON seats (coach); CREATE TABLE notes (id int);"
        "INSERT INTO seats VALUES (1, 1, 1, 'Ada'), (2, 2, 1, NULL), (3, 3, 1, NULL), (9, 9, 9, "
        "'Bo');"
        "CREATE VIEW free AS SELECT id, code, coach FROM seats WHERE passenger IS NULL;"
        "CREATE VIEW numbers AS SELECT id FROM seats;"
        "CREATE VIEW joined AS SELECT a.id FROM seats a JOIN seats b ON b.id = a.id - 1;"
        "CREATE VIEW nested AS SELECT id FROM (TABLE numbers OFFSET 0) n WHERE id > 1;"
        "CREATE VIEW later AS SELECT id FROM seats ORDER BY id OFFSET 1;"
        "CREATE VIEW tested AS SELECT id FROM seats s WHERE NOT EXISTS "
        "(SELECT FROM seats WHERE id = s.id AND passenger = 'Ada');"
        "CREATE USER clerk PASSWORD '{}'; GRANT INSERT ON seats, notes TO clerk;"
        "GRANT SELECT, UPDATE ON free, numbers, joined, nested, later, tested TO clerk",
        scram::format_verifier(scram::make_verifier("secret", EnginePair::kSalt, 1))));
    EXPECT_TRUE(result.ends_with("C:GRANT|Z:I")) << result;
    pair.user_name = "clerk";
    clerk.emplace(pair);
    other_clerk.emplace(pair);
    if (GetParam() > 0) pair.takeover_probability = 0.3;
  }

  void TearDown() override { EXPECT_TRUE(pair.are_digests_equal()); }

  EnginePair pair{GetParam()};
  TestSession owner{pair};
  std::optional<TestSession> clerk;
  std::optional<TestSession> other_clerk;
};

TEST_P(HiddenRowsTest, NeitherWaitsForAHiddenRowNorBlocksItsWriter) {
  constexpr std::string_view kWrite = "BEGIN; DELETE FROM seats WHERE id = 1";
  for (const std::string_view source :
       {"free", "free WHERE id = 1", "free WHERE code = 1", "free WHERE coach = 1",
        "free WHERE id < 3 FOR UPDATE", "free WHERE code IN (1, 2) ORDER BY -id FOR UPDATE",
        "joined", "nested", "later", "tested"}) {
    SCOPED_TRACE(source);
    const std::string query = fmt::format("BEGIN; SELECT id FROM {}", source);
    const std::string expected_result = clerk->run_query(query);
    EXPECT_TRUE(expected_result.ends_with("Z:T")) << expected_result;
    ASSERT_EQ(owner.run_query(kWrite), "C:BEGIN|C:DELETE 1|Z:T");
    EXPECT_EQ(clerk->run_query("COMMIT"), kCommitted);
    ASSERT_EQ(clerk->run_query(query), expected_result);
    EXPECT_EQ(clerk->run_query("COMMIT"), kCommitted);
    owner.run_query("ROLLBACK");
  }
}

TEST_P(HiddenRowsTest, FailsOnlyIfARangeThatWasReadHasChanged) {
  struct TestCase {
    std::string_view read;
    std::string_view write;
    std::string_view expected_result;
  };
  constexpr std::string_view kFreeFirstSeat = "UPDATE seats SET passenger = NULL WHERE id = 1";
  const TestCase test_cases[] = {
      {"TABLE free", kFreeFirstSeat, kNotSerializable},
      {"SELECT FROM free WHERE code = 1", kFreeFirstSeat, kNotSerializable},
      {"SELECT FROM free WHERE coach = 1", kFreeFirstSeat, kNotSerializable},
      {"SELECT FROM free WHERE id = 4", "INSERT INTO seats VALUES (4)", kNotSerializable},
      {"SELECT FROM free WHERE coach = 4", "INSERT INTO seats VALUES (4, 4, 4)", kNotSerializable},
      {"TABLE tested", kFreeFirstSeat, kNotSerializable},
      {"SAVEPOINT s; TABLE free; ROLLBACK TO s", kFreeFirstSeat, kNotSerializable},
      {"DECLARE c CURSOR FOR TABLE free; FETCH c", kFreeFirstSeat, kNotSerializable},
      {"DECLARE c CURSOR FOR TABLE free; FETCH c", "INSERT INTO seats VALUES (4)", kCommitted},
      {"SELECT FROM free WHERE id > 1", kFreeFirstSeat, kCommitted},
      {"TABLE free; INSERT INTO seats VALUES (4); TABLE free", "SELECT", kCommitted},
      {"SAVEPOINT s; INSERT INTO seats VALUES (4); TABLE free; ROLLBACK TO s", "SELECT",
       kCommitted},
  };
  for (const TestCase& test_case : test_cases) {
    for (const std::string_view own_write : {"", "INSERT INTO notes VALUES (1)"}) {
      const std::string script = fmt::format("BEGIN; {}; {}", test_case.read, own_write);
      SCOPED_TRACE(script);
      EXPECT_TRUE(clerk->run_query(script).ends_with("Z:T"));
      ASSERT_TRUE(owner.run_query(test_case.write).ends_with("1|Z:I"));
      EXPECT_EQ(clerk->run_query("COMMIT"), test_case.expected_result);
      owner.run_query(
          "DELETE FROM seats WHERE id = 4; UPDATE seats SET passenger = 'Ada' WHERE id = 1");
    }
  }
}

TEST_P(HiddenRowsTest, ValidatesWhatAFailedStatementHasRead) {
  EXPECT_TRUE(clerk->run_query("BEGIN; SAVEPOINT s; SELECT 1 / count(*) FROM free WHERE id = 1")
                  .ends_with("E:22012|Z:E"));
  clerk->run_query("ROLLBACK TO s");
  owner.run_query("UPDATE seats SET passenger = NULL WHERE id = 1");
  EXPECT_EQ(clerk->run_query("COMMIT"), kNotSerializable);
}

TEST_P(HiddenRowsTest, PreventsWriteSkew) {
  clerk->run_query("BEGIN; SELECT FROM free WHERE coach = 5; INSERT INTO seats VALUES (5, 5, 5)");
  other_clerk->run_query(
      "BEGIN; SELECT FROM free WHERE coach = 5; INSERT INTO seats VALUES (6, 6, 5)");
  EXPECT_EQ(clerk->run_query("COMMIT"), kNotSerializable);
  EXPECT_EQ(other_clerk->run_query("COMMIT"), kCommitted);
}

TEST_P(HiddenRowsTest, WaitsForTheWriterOfAVisibleRowAndThenCommits) {
  for (const std::string_view condition : {"id < 4", "coach = 1", "code IN (2, 3) FOR UPDATE"}) {
    for (const std::string_view write :
         {"UPDATE seats SET passenger = 'Cy'", "DELETE FROM seats"}) {
      SCOPED_TRACE(fmt::format("{}; {}", condition, write));
      owner.run_query(fmt::format("BEGIN; {} WHERE id = 2", write));
      clerk->send_query(fmt::format("BEGIN; SELECT id FROM free WHERE {}", condition));
      EXPECT_EQ(clerk->wait_for_result(), "(waiting)");
      owner.run_query("COMMIT");
      EXPECT_EQ(clerk->wait_for_result(), "C:BEGIN|T:id|D:3|C:SELECT 1|Z:T");
      EXPECT_EQ(clerk->run_query("COMMIT"), kCommitted);
      owner.run_query("DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (2, 2, 1)");
    }
  }
}

TEST_P(HiddenRowsTest, CommitsAheadOfAWriterThatWaitsForItsVisibleRow) {
  clerk->run_query("BEGIN; TABLE free; INSERT INTO notes VALUES (1)");
  owner.send_query("UPDATE seats SET passenger = 'Cy' WHERE id = 2");
  EXPECT_EQ(owner.wait_for_result(), "(waiting)");
  EXPECT_EQ(clerk->run_query("COMMIT"), kCommitted);
  EXPECT_EQ(owner.wait_for_result(), "C:UPDATE 1|Z:I");
}

TEST_P(HiddenRowsTest, LocksRangesIfNoRowIsHiddenFromTheRole) {
  for (const std::string_view view : {"numbers", "free"}) {
    clerk->run_query(fmt::format("BEGIN; TABLE {}", view));
    owner.send_query("UPDATE seats SET coach = coach + 1 WHERE id = 1");
    EXPECT_EQ(owner.wait_for_result(), "(waiting)");
    EXPECT_EQ(clerk->run_query("COMMIT"), kCommitted);
    EXPECT_EQ(owner.wait_for_result(), "C:UPDATE 1|Z:I");
    owner.run_query("GRANT SELECT ON seats TO clerk");
  }
}

TEST_P(HiddenRowsTest, LocksTheRangesOfAPreparedTransaction) {
  EXPECT_TRUE(clerk->run_query("BEGIN; TABLE free; PREPARE TRANSACTION 'p'")
                  .ends_with("C:PREPARE TRANSACTION|Z:I"));
  owner.send_query("UPDATE seats SET passenger = NULL WHERE id = 1");
  EXPECT_EQ(owner.wait_for_result(), "(waiting)");
  clerk->run_query("COMMIT PREPARED 'p'");
  EXPECT_EQ(owner.wait_for_result(), "C:UPDATE 1|Z:I");
}

INSTANTIATE_TEST_SUITE_P(Seeds, HiddenRowsTest, ::testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace holdfast::testing
