#include <gmock/gmock.h>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

class CopyTest : public SqlTest {
 protected:
  CopyTest() {
    set_up_database("CREATE TABLE t (id serial PRIMARY KEY, name varchar(12), fare numeric(5,2))");
  }

  // Loads `input` in pieces of three bytes.
  QueryResult copy_in(const std::string& statement, std::string_view input) {
    session.copy_input.clear();
    for (std::size_t offset = 0; offset < input.size(); offset += 3) {
      session.copy_input.emplace_back(input.substr(offset, 3));
    }
    return session.run_script(statement);
  }

  std::string copy_out(const std::string& statement) {
    std::string output;
    for (const std::string& message : session.run_script(statement).rows) output += message;
    return output;
  }
};

TEST_F(CopyTest, LoadsSpreadsheetCsvWithDefaultsAndModifiers) {
  EXPECT_EQ(copy_in("COPY t (name, fare) FROM STDIN (FORMAT csv, HEADER match)",
                    "\xEF\xBB\xBFname,fare\r\n\"Doe, J\",1.005\r\n,\r\n")
                .format_outcome(),
            "COPY 2");
  EXPECT_EQ(run_sql("SELECT * FROM t"), "1|Doe, J|1.01\n2|NULL|NULL");
}

TEST_F(CopyTest, AppliesForceNullAndForceNotNull) {
  copy_in("COPY t (name, fare) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (fare))",
          ",\"\"\n");
  EXPECT_EQ(run_sql("SELECT * FROM t"), "1||NULL");
}

TEST_F(CopyTest, NamesLineAndColumnInErrors) {
  struct TestCase {
    std::string second_line;
    std::string expected_sqlstate;
    std::string expected_context;
  };
  const TestCase test_cases[] = {
      {"2\tb\tx", "22P02", "COPY t, line 2, column fare: \"x\""},
      {"2\tmuch too long a name\t1", "22001",
       "COPY t, line 2, column name: \"much too long a name\""},
      {"2\tb", "22P04", "COPY t, line 2: \"2\tb\""},
      {"2\tb\t1\t1", "22P04", "COPY t, line 2: \"2\tb\t1\t1\""},
      {"1\tb\t1", "23505", "COPY t, line 2: \"1\tb\t1\""},
      {"2\t\xC3\t1", "22021", "COPY t, line 2"},
  };
  for (const TestCase& test_case : test_cases) {
    const QueryResult result = copy_in("COPY t FROM STDIN", "1\ta\t1\n" + test_case.second_line);
    ASSERT_TRUE(result.error) << test_case.second_line;
    EXPECT_EQ(result.error->sqlstate.code, test_case.expected_sqlstate);
    EXPECT_EQ(result.error->context, test_case.expected_context);
    EXPECT_EQ(run_sql("SELECT count(*) FROM t"), "0");
  }
}

TEST_F(CopyTest, WritesTextAndCsv) {
  set_up_database(R"(INSERT INTO t (name, fare) VALUES (E'a\t"b",\\\n', 1), ('', NULL))");
  EXPECT_EQ(copy_out("COPY t TO STDOUT"), "1\ta\\t\"b\",\\\\\\n\t1.00\n2\t\t\\N\n");
  EXPECT_EQ(copy_out("COPY t TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (id))"),
            "id,name,fare\n\"1\",\"a\t\"\"b\"\",\\\n\",1.00\n\"2\",\"\",\n");
  EXPECT_EQ(copy_out(R"(COPY (SELECT '\.') TO STDOUT CSV)"), "\"\\.\"\n");
}

TEST_F(CopyTest, RoundTripsEveryFormat) {
  set_up_database(
      R"(INSERT INTO t (name, fare) VALUES (E'\r\n\t\\."é|', 1), ('\N', NULL), ('', 2))");
  const std::string expected_rows = run_sql("SELECT * FROM t");
  for (const std::string options :
       {"", "CSV", "BINARY", "CSV HEADER ESCAPE '\\'", "DELIMITER '|'"}) {
    const std::string data = copy_out("COPY t TO STDOUT " + options);
    set_up_database("TRUNCATE t");
    EXPECT_EQ(copy_in("COPY t FROM STDIN " + options, data).format_outcome(), "COPY 3") << options;
    EXPECT_EQ(run_sql("SELECT * FROM t"), expected_rows) << options;
  }
}

// The migration commits at the first yield of the COPY. A task yields at random, and only at every
// 32nd check, so the preceding checks move that yield to each catalog read in turn.
TEST_F(CopyTest, FindsATableThatIsReplacedWhileItsNameIsResolved) {
  TestSession migration(database);
  set_up_database("CREATE TABLE fares (price int)");
  SqlProcessor& processor = *database.processor;
  for (int round = 0; round < 2000; ++round) {
    ASSERT_EQ(migration.run_sql("BEGIN; DROP TABLE fares; CREATE TABLE fares (price int)"),
              "CREATE TABLE");
    database.run_task([&] {
      const Statement copy = processor.parse_script("COPY fares FROM STDIN").at(0);
      database.scheduler.yield_now();
      const Task commit_task =
          database.scheduler.start_task([&] { database.commit_transaction(migration.get_id()); });
      session.run_as_statement(false, [&](ExecutionContext& context) {
        for (int index = 0; index < round % 32; ++index) context.access.check_interrupts();
        if (round / 32 % 2 == 0) processor.describe_statement(copy, {}, context);
        std::string state;
        processor.load_copy_data(copy, state, "1\n", true, context);
      });
    });
    ASSERT_EQ(run_sql("TABLE fares"), "1") << "in round " << round;
  }
}

TEST_F(CopyTest, ChecksSelfReferencesAfterTheLastPiece) {
  set_up_database("CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree); BEGIN");
  EXPECT_EQ(copy_in("COPY tree FROM STDIN CSV", "1,3\n2,1\n3,\n").format_outcome(), "COPY 3");
  EXPECT_THAT(copy_in("COPY tree FROM STDIN CSV", "4,9\n5,1\n").format_outcome(),
              ::testing::StartsWith("ERROR 23503"));
}

}  // namespace
}  // namespace holdfast::sql
