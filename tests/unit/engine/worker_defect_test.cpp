// A failed bounds check on a worker thread ends only its statement.

#include <gtest/gtest.h>

#include <stdexcept>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

TEST(WorkerDefectTest, FailsTheStatementAndKeepsItsTransaction) {
  EngineOptions options{.limits = {.statement_memory_limit = std::size_t{4} << 20}};
  options.create_temporary_file = []() -> std::unique_ptr<TemporaryFile> {
    throw std::out_of_range("injected defect");
  };
  EnginePair pair(1, options);  // This seed gives the primary two workers.
  TestSession session(pair);
  session.run_query("CREATE TABLE seats (id int)");
  session.run_query(
      "BEGIN ISOLATION LEVEL READ COMMITTED;"
      "INSERT INTO seats VALUES (1); SAVEPOINT inserted");
  session.send_query("SELECT n FROM generate_series(1, 500000) n ORDER BY -n OFFSET 499999");
  const std::string result = session.wait_for_result(std::chrono::seconds(60));
  EXPECT_TRUE(result.ends_with("E:XX000|Z:E")) << result;
  EXPECT_EQ(session.run_query("ROLLBACK TO inserted; COMMIT; TABLE seats"),
            "C:ROLLBACK|C:COMMIT|T:id|D:1|C:SELECT 1|Z:I");
  EXPECT_TRUE(pair.are_digests_equal());
}

}  // namespace
}  // namespace holdfast::testing
