// What the stream holds of an open query.

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class OpenQueryMirroringTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  OpenQueryMirroringTest() {
    EXPECT_EQ(
        session.run_query("CREATE TABLE seats (id int PRIMARY KEY, note text, unread_column int);"
                          "INSERT INTO seats SELECT n, lpad(n::text, 3000) "
                          "FROM generate_series(1, 300) n"),
        "C:CREATE TABLE|C:INSERT 0 300|Z:I");
    EXPECT_TRUE(pair.are_digests_equal());
    pair.on_frame_sealed = [this](std::string_view records) { stream += records; };
  }

  std::string stream;
  EnginePair pair{GetParam()};
  TestSession session{pair};
};

TEST_P(OpenQueryMirroringTest, SendsAPlanOnceForAllCursorsOfAStatement) {
  for (int id = 1; id <= 3; ++id) {
    stream.clear();
    session.run_query("ROLLBACK; BEGIN");
    session.run_query(
        fmt::format("DECLARE c CURSOR FOR SELECT id FROM seats WHERE id >= {} FOR UPDATE", id));
    EXPECT_EQ(session.run_query("FETCH c"), fmt::format("T:id|D:{}|C:FETCH 1|Z:T", id));
    // Only the table's definition in the plan has this name.
    EXPECT_EQ(absl::StrContains(stream, "unread_column"), id == 1);
  }
  pair.take_over();
  EXPECT_EQ(session.run_query("FETCH c"), "T:id|D:4|C:FETCH 1|Z:T");
}

TEST_P(OpenQueryMirroringTest, KeepsLargeBuffersThroughTakeoversWithinFetches) {
  pair.takeover_probability = 0.05;
  pair.uses_switchovers = GetParam() % 2 == 0;
  session.run_query(
      "BEGIN; DECLARE c CURSOR FOR WITH locked AS (SELECT * FROM seats ORDER BY -id FOR UPDATE) "
      "SELECT id, (SELECT note::int FROM seats WHERE id - 1 = locked.id) AS next FROM locked "
      "UNION ALL SELECT note::int, NULL FROM locked");
  for (int id = 270; id > 0; id -= 31) {
    EXPECT_EQ(session.run_query("MOVE 30 c; FETCH c"),
              fmt::format("C:MOVE 30|T:id,next|D:{},{}|C:FETCH 1|Z:T", id, id + 1));
  }
  EXPECT_TRUE(pair.are_digests_equal());
  EXPECT_EQ(session.run_query("MOVE ALL c"), "C:MOVE 321|Z:T");
  EXPECT_GT(pair.takeover_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OpenQueryMirroringTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
