// Workers copy resident overflow values themselves, and leave very large ones to the write thread.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

// Counts the rows that hold repetitions of `pattern`, by both scan directions and by point reads.
std::string count_matching_rows(TestSession& session, std::string_view pattern) {
  return session.run_query(
      fmt::format("SELECT (SELECT count(*) FROM documents WHERE {0}) AS a,"
                  " (SELECT count(*) FROM (SELECT * FROM documents ORDER BY id DESC LIMIT 99) d "
                  "WHERE {0}) AS b,"
                  " (SELECT count((SELECT 1 FROM documents WHERE id = n AND {0}))"
                  " FROM generate_series(1, 40) n) AS c",
                  fmt::format("body = repeat('{}', 15 * id * id)", pattern)));
}

TEST(OverflowReadTest, ReturnsTheVisibleVersionOfEachValue) {
  const std::string expected = "T:a,b,c|D:40,40,40|C:SELECT 1|Z:T";
  for (std::uint64_t seed = 0; seed < 4; ++seed) {  // The seed decides the worker count.
    EnginePair pair(seed);
    TestSession reader(pair);
    TestSession writer(pair);
    writer.run_query(
        "CREATE TABLE documents (id int PRIMARY KEY, body text);"
        "INSERT INTO documents SELECT n, repeat('initial', 15 * n * n) FROM generate_series(1, 40) "
        "n");
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    EXPECT_EQ(count_matching_rows(reader, "initial"), expected);
    writer.run_query(
        "BEGIN ISOLATION LEVEL READ COMMITTED;"
        "UPDATE documents SET body = repeat('updated', 15 * id * id)");
    EXPECT_EQ(count_matching_rows(writer, "updated"), expected);
    EXPECT_EQ(count_matching_rows(reader, "initial"), expected);
    writer.run_query("COMMIT");
    EXPECT_EQ(count_matching_rows(reader, "initial"), expected);
    reader.run_query("COMMIT AND CHAIN");
    EXPECT_EQ(count_matching_rows(reader, "updated"), expected);
  }
}

}  // namespace
}  // namespace holdfast::testing
