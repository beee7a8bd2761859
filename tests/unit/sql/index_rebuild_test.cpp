#include "sql/binder/definition_binder.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/parser/parser.h"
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
        TableDefinition& table =
            editor.edit_table({.name = "customers"}, LockMode::kAccessExclusive);
        IndexDefinition& index = table.indexes.at(0);
        index.keys.at(0).expression = define_expression(
            *parse_expression("lower(email)"), {.table = &table}, editor.open_binding_context());
        index.function_version.clear();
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

TEST_F(IndexRebuildTest, VersionIsThatOfTheLatestChangeToAPartOfTheIndex) {
  set_up_database("CREATE TABLE trips (email text, stops jsonb, departure timestamptz)");
  const auto get_version = [&](const std::string& predicate) {
    set_up_database("CREATE INDEX ON trips (email) WHERE " + predicate);
    std::string version;
    database.run_task([&] {
      session.run_as_statement(/*is_read_only_query=*/true, [&](ExecutionContext& context) {
        version =
            CatalogReader(context).get_table({.name = "trips"})->indexes.back().function_version;
      });
    });
    return version;
  };
  const std::string unicode_version = ", Unicode " + get_unicode_version();
  EXPECT_EQ(get_version("email = 'Asia/Almaty'"), "");
  EXPECT_EQ(get_version("departure < '2030-01-01 11:59:60 PM Asia/Almaty'"), "");
  EXPECT_EQ(get_version("lower(email) = 'a'"), "1" + unicode_version);
  EXPECT_EQ(get_version("stops #>> '{+1}' = 'Bern'"), "2" + unicode_version);
  EXPECT_EQ(get_version("lower(regexp_replace(email, '(a)?', '')) = 'a'"), "2" + unicode_version);
  EXPECT_TRUE(get_version("departure AT TIME ZONE 'Asia/Almaty' < '2030-01-01'")
                  .starts_with("1" + unicode_version + ", Asia/Almaty "));
  EXPECT_TRUE(get_version("departure AT TIME ZONE email < '2030-01-01'")
                  .starts_with("3" + unicode_version + ", all zones "));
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
