#include "sql/catalog/index_versions.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/types/unicode.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

class IndexRebuildTest : public SqlTest {
 protected:
  // Stores an index on lower(email) with ASCII-only entries and without a function version.
  void create_outdated_index(const std::string& rows) {
    set_up_database(
        "CREATE TABLE agencies (id int PRIMARY KEY); INSERT INTO agencies VALUES (1);"
        "CREATE TABLE customers (email text, agency int DEFAULT 1 REFERENCES agencies ON DELETE "
        "CASCADE);"
        "CREATE UNIQUE INDEX by_email ON customers (lower(email COLLATE \"C\"));"
        "INSERT INTO customers VALUES " +
        rows);
    database.run_task([&] {
      session.run_as_statement(false, [](ExecutionContext& context) {
        CatalogEditor editor(context);
        IndexDefinition& index =
            editor.edit_table({.name = "customers"}, LockMode::kAccessExclusive).indexes.at(0);
        index.keys.at(0).expression = "lower(email)";
        context.access.erase_entry(kCatalogTree, make_index_version_key(index.id));
        editor.flush_changes();
      });
    });
  }

  bool is_index_used() {
    return run_sql("EXPLAIN " + lookup_query).find("by_email") != std::string::npos;
  }

  std::string lookup_query = "SELECT email FROM customers WHERE lower(email) = 'müller'";
};

TEST_F(IndexRebuildTest, QueriesIgnoreAnOutdatedIndexUntilAWriteCommits) {
  create_outdated_index("('MÜLLER')");
  EXPECT_EQ(run_sql(lookup_query), "MÜLLER");
  EXPECT_EQ(get_sql_error("INSERT INTO customers VALUES ('müller')").sqlstate,
            sqlstate::kUniqueViolation);
  EXPECT_FALSE(is_index_used());
  EXPECT_EQ(
      run_sql("INSERT INTO customers VALUES ('müller') ON CONFLICT (lower(email)) DO NOTHING"),
      "INSERT 0 0");
  EXPECT_TRUE(is_index_used());
  EXPECT_EQ(run_sql(lookup_query), "MÜLLER");
}

TEST(IndexVersionTest, IsThatOfTheLatestChangeToAPartOfTheIndex) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"state = 'held'", ""},
      {"departure > '2027-03-01 10:30:00.5'", ""},
      {"lower(email) = 'a'", "1"},
      {"stops #>> '{+1}' = 'Bern'", "2"},
      {"lower(regexp_replace(email, '(a)?', '')) = 'a'", "2"},
      {"duration > '02:30.0'", "2"},
      {"departure > '11:59:60 PM'", "2"},
  };
  for (const auto& [predicate, revision] : test_cases) {
    const std::string expected =
        revision.empty() ? "" : revision + ", Unicode " + get_unicode_version();
    EXPECT_EQ(find_function_version({.predicate = predicate}).value_or(""), expected) << predicate;
  }
}

TEST(IndexVersionTest, HasTheRulesOfAZoneInATimestampLiteral) {
  for (const char* predicate : {"departure < '2030-01-01 00:00 Asia/Almaty'",
                                "departure = ANY ('{\"2030-01-01T00:00asia/almaty\"}')"}) {
    const std::string version = find_function_version({.predicate = predicate}).value_or("");
    EXPECT_NE(version.find("Asia/Almaty"), std::string::npos) << predicate;
  }
  EXPECT_FALSE(find_function_version({.predicate = "departure < '2030-01-01T00:00Z'"}));
  EXPECT_FALSE(find_function_version({.predicate = "zone = 'Asia/Almaty'"}));
}

TEST_F(IndexRebuildTest, CascadeRebuildsTheIndex) {
  create_outdated_index("('MÜLLER')");
  set_up_database("DELETE FROM agencies");
  EXPECT_TRUE(is_index_used());
  EXPECT_TRUE(session.run_script(lookup_query).rows.empty());
}

TEST_F(IndexRebuildTest, CopyRebuildsTheIndex) {
  create_outdated_index("('MÜLLER')");
  session.copy_input = {"müller\n"};
  EXPECT_EQ(get_sql_error("COPY customers (email) FROM STDIN").sqlstate,
            sqlstate::kUniqueViolation);
}

TEST_F(IndexRebuildTest, SecondWriterWaitsForTheRebuild) {
  create_outdated_index("('MÜLLER')");
  set_up_database("BEGIN; INSERT INTO customers VALUES ('ÅSA')");
  TestSession other_session(database);
  other_session.start_script(
      "INSERT INTO customers VALUES ('åsa'), ('öre') ON CONFLICT DO NOTHING");
  EXPECT_TRUE(other_session.is_waiting());
  set_up_database("COMMIT");
  EXPECT_EQ(other_session.finish_sql(), "INSERT 0 1");
}

TEST_F(IndexRebuildTest, UniqueIndexWithNewDuplicatesKeepsItsMeaning) {
  create_outdated_index("('MÜLLER'), ('müller')");
  const QueryResult result = session.run_script("INSERT INTO customers VALUES ('other')");
  EXPECT_EQ(result.format_outcome(), "INSERT 0 1");
  EXPECT_EQ(result.notices.size(), 1);
  EXPECT_EQ(run_sql(lookup_query), "MÜLLER\nmüller");
  EXPECT_EQ(get_sql_error("INSERT INTO customers VALUES ('mÜller')").sqlstate,
            sqlstate::kUniqueViolation);
  set_up_database("DELETE FROM customers; INSERT INTO customers VALUES ('MÜLLER')");
}

}  // namespace
}  // namespace holdfast::sql
