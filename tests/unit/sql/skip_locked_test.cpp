// A forward scan passes over locked rows through a HeldKeyProbe, and a backward one requests each
// lock. Both must return the same rows.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

constexpr auto kLockModes =
    std::to_array<std::string_view>({"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"});
constexpr auto kIsolationLevels =
    std::to_array<std::string_view>({"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"});

using SkipLockedTest = SqlTest;

TEST_F(SkipLockedTest, SkipsTheSameRowsInBothDirections) {
  // The keys have from a few bytes to more than the lock index keeps inline.
  set_up_database(
      "CREATE TABLE seat (coach text, id int, PRIMARY KEY (coach, id));"
      "INSERT INTO seat SELECT repeat('c', n / 10), n FROM generate_series(0, 99) n");
  std::deque<TestSession> holders;
  for (int count = 0; count < 6; ++count)
    holders.emplace_back(database).run_sql("BEGIN ISOLATION LEVEL READ COMMITTED");
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto make_locking_query = [&] {
    const auto first_id = random() % 100;
    return fmt::format("SELECT FROM seat WHERE id BETWEEN {} AND {} FOR {} SKIP LOCKED", first_id,
                       first_id + 15, kLockModes.at(random() % kLockModes.size()));
  };
  std::size_t skipped_count = 0;
  for (std::size_t round = 0; round < 120; ++round) {
    TestSession& holder = holders.at(random() % holders.size());
    if (random() % 3 == 0) holder.run_sql("COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED");
    ASSERT_FALSE(holder.run_script(make_locking_query()).error);
    const std::string own_locks = make_locking_query();
    const auto list_seats = [&](std::string_view direction) {
      const QueryResult result = session.run_script(
          fmt::format("BEGIN ISOLATION LEVEL {0}; {1}; SELECT id FROM seat ORDER BY coach {2}, id "
                      "{2} FOR {3} SKIP LOCKED",
                      kIsolationLevels.at(round % kIsolationLevels.size()), own_locks, direction,
                      kLockModes.at(round % kLockModes.size())));
      EXPECT_FALSE(result.error);
      run_sql("ROLLBACK");
      return result.rows;
    };
    std::vector<std::string> expected_rows = list_seats("DESC");
    std::ranges::reverse(expected_rows);
    ASSERT_EQ(list_seats("ASC"), expected_rows) << "round " << round;
    skipped_count += 100 - expected_rows.size();
  }
  EXPECT_GT(skipped_count, 3000);
}

TEST_F(SkipLockedTest, ReturnsItsOwnInsertWhileAnotherSessionWaitsForIt) {
  set_up_database(
      "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (-1), (0), (1), (3)");
  set_up_database("CREATE TABLE ticket (seat int REFERENCES seat)");
  run_sql("BEGIN; INSERT INTO seat VALUES (2)");
  TestSession other(database);
  other.start_script("INSERT INTO ticket VALUES (2)");
  ASSERT_TRUE(other.is_waiting());
  EXPECT_EQ(run_sql("SELECT id FROM seat FOR UPDATE SKIP LOCKED"), "-1\n0\n1\n2\n3");
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "INSERT 0 1");
}

}  // namespace
}  // namespace holdfast::sql
