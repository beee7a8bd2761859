#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using DdlOptionsTest = SqlTest;

TEST_F(DdlOptionsTest, OnlyOptionsThatChangeNoResultAreDropped) {
  set_up_database(
      "CREATE TABLE seats (id int) WITH (fillfactor = 70) TABLESPACE pg_default;"
      "ALTER TABLE seats SET (autovacuum_enabled = false);"
      "CREATE VIEW free_seats WITH (security_invoker = false) AS SELECT * FROM seats;"
      "ALTER VIEW free_seats RESET (security_barrier); VACUUM (FREEZE, ANALYZE) seats");
  const std::pair<std::string, std::string_view> test_cases[] = {
      {"ALTER VIEW free_seats SET (security_barrier = other)", "22023"},
      {"ALTER TABLE seats SET (fill_factor = 70)", "22023"},
      {"CREATE TABLE other (id int) WITH (oids = true)", "0A000"},
      {"CREATE TABLE other (id int) USING columnar", "42704"},
      {"CREATE TABLE other (id int UNIQUE USING INDEX TABLESPACE archive)", "42704"},
      {"CREATE TABLE other TABLESPACE archive AS SELECT 1", "42704"},
      {"CREATE INDEX ON seats (id) WITH (unknown = 1)", "22023"},
      {"VACUUM (unknown) seats", "42601"},
  };
  for (const auto& [statement, expected_code] : test_cases) {
    EXPECT_EQ(get_sql_error(statement).sqlstate.code, expected_code) << statement;
  }
}

}  // namespace
}  // namespace holdfast::sql
