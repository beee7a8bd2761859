// A follower that joins gets large sessions and large old rows in short frames, while they change.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/large_strings.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class LargeImageTest : public ::testing::TestWithParam<int> {
 protected:
  LargeImageTest() {
    session.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    session.run_query(
        "INSERT INTO notes SELECT n, repeat(n::text, 3000000) "
        "FROM generate_series(1, 3) n");
  }

  // Starts an image round, and runs it until the stream has a size that depends on the seed.
  void start_round() {
    pair.take_over();
    stream_size = 0;
    pair.on_frame_sealed = [this](std::string_view records) {
      stream_size += records.size();
      EXPECT_LT(records.size(), 12 * kFragmentSize);
    };
    pair.loop.run_until([&] { return stream_size > GetParam() * 3 * kFragmentSize; });
  }

  std::size_t stream_size = 0;
  EnginePair pair{static_cast<std::uint64_t>(GetParam())};
  TestSession session{pair};
};

TEST_P(LargeImageTest, KeepsTheChangesDuringTheImage) {
  session.run_query(
      "BEGIN; DECLARE closed CURSOR FOR SELECT body FROM notes ORDER BY -id; MOVE 1 FROM closed;"
      "DECLARE kept CURSOR FOR SELECT n, repeat('x', 1000) FROM generate_series(1, 9000) n "
      "ORDER BY -n; MOVE 1 FROM kept; PREPARE removed AS SELECT 1");
  session.run_query("SELECT body FROM notes WHERE id = 1");
  start_round();
  session.run_query("CLOSE closed; DEALLOCATE removed");
  for (int index = 0; index < 10; ++index) {
    session.run_query(
        fmt::format("MOVE 300 FROM kept; SAVEPOINT s; PREPARE p{0} AS SELECT {0} AS "
                    "c{0}; EXECUTE p{0}; SELECT pg_advisory_lock({0})",
                    index));
  }
  EXPECT_TRUE(pair.are_digests_equal());
  pair.take_over();
  EXPECT_TRUE(session.run_query("FETCH 1 FROM kept").starts_with("T:n,repeat|D:5999,x"));
  EXPECT_EQ(session.run_query("EXECUTE p7"), "T:c7|D:7|C:SELECT 1|Z:T");
}

TEST_P(LargeImageTest, ForgetsASessionThatEndsDuringItsImage) {
  TestSession other(pair);
  other.run_query("BEGIN; DECLARE c CURSOR FOR SELECT body FROM notes ORDER BY -id; MOVE 1 FROM c");
  start_round();
  other.send_close();
  EXPECT_TRUE(pair.are_digests_equal());
  pair.take_over();
  EXPECT_EQ(pair.get_primary().get_statistics().session_count, 1U);
}

TEST_P(LargeImageTest, KeepsTheOldRowsOfASnapshot) {
  TestSession earlier_reader(pair);
  TestSession reader(pair);
  const std::string begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT id FROM notes";
  earlier_reader.run_query(begin);
  session.run_query("DELETE FROM notes WHERE id = 1");
  reader.run_query(begin);
  session.run_query("DELETE FROM notes");
  start_round();
  earlier_reader.run_query("COMMIT");  // The first row may be purged between its fragments.
  pair.take_over();
  EXPECT_EQ(reader.run_query("SELECT id, body = repeat(id::text, 3000000) AS ok FROM notes"),
            "T:id,ok|D:2,t|D:3,t|C:SELECT 2|Z:T");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeImageTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace holdfast::testing
