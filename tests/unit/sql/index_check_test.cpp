#include "sql/catalog/catalog_reader.h"
#include "sql/types/key_encoding.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

constexpr const char* kCheckQuery = "SELECT holdfast_check_table('bookings')";
constexpr const char* kExpectedError =
    R"(ERROR XX002: index "bookings_seat_key" does not match table "bookings")";

std::string encode_key(int number) {
  std::string key;
  append_key_value(key, TypeId::kInt4, Value::from_integer(number));
  return key;
}

class IndexCheckTest : public SqlTest {
 protected:
  void SetUp() override {
    set_up_database(R"(
        CREATE TABLE bookings (id int PRIMARY KEY, seat int UNIQUE, name text);
        CREATE INDEX ON bookings (lower(name) DESC) WHERE id > 1;
        INSERT INTO bookings VALUES (1, 21, 'A'), (2, 22, 'B'), (3, NULL, NULL))");
  }

  // Makes the unique index refer from `seat` to `booking_id`, or erases that entry.
  void overwrite_entry(int seat, std::optional<int> booking_id) {
    database.run_task([&] {
      session.run_as_statement(/*is_read_only_query=*/false, [&](ExecutionContext& context) {
        const TreeId tree_id =
            CatalogReader(context).get_table({.name = "bookings"})->indexes[1].tree_id;
        if (booking_id) {
          context.access.get_writer().put_entry(tree_id, encode_key(seat), encode_key(*booking_id));
        } else {
          context.access.get_writer().erase_entry(tree_id, encode_key(seat));
        }
      });
    });
  }
};

TEST_F(IndexCheckTest, CountsTheRowsOfAConsistentTableWithoutWaitingForWriters) {
  TestSession writer(database);
  writer.run_sql("BEGIN; DELETE FROM bookings WHERE id = 1; UPDATE bookings SET seat = seat + 5");
  EXPECT_EQ(run_sql(kCheckQuery), "3");
  EXPECT_EQ(writer.run_sql(kCheckQuery), "2");
}

TEST_F(IndexCheckTest, ReportsAMissingEntry) {
  overwrite_entry(21, std::nullopt);
  EXPECT_EQ(run_sql(kCheckQuery), kExpectedError);
}

TEST_F(IndexCheckTest, ReportsAnEntryThatRefersToAnotherRow) {
  overwrite_entry(21, 2);
  EXPECT_EQ(run_sql(kCheckQuery), kExpectedError);
}

TEST_F(IndexCheckTest, AnEntryWithoutARowFailsTheCheckAndAnUpsertUntilTheIndexIsRebuilt) {
  overwrite_entry(23, 9);
  EXPECT_EQ(run_sql(kCheckQuery), kExpectedError);
  EXPECT_EQ(run_sql("INSERT INTO bookings VALUES (4, 23) ON CONFLICT DO NOTHING"), kExpectedError);
  set_up_database("ALTER TABLE bookings DROP CONSTRAINT bookings_seat_key, ADD UNIQUE (seat)");
  EXPECT_EQ(run_sql(kCheckQuery), "3");
}

TEST_F(IndexCheckTest, ComparesTheRowKeysOfAnIndexOnAZoneAbbreviation) {
  set_up_database(R"(
      ALTER TABLE bookings DROP CONSTRAINT bookings_seat_key;
      DROP INDEX bookings_lower_idx;
      CREATE UNIQUE INDEX bookings_seat_key ON bookings
          ((seat + 0 * extract(hour FROM to_timestamp(id) AT TIME ZONE 'CST')::int)))");
  EXPECT_EQ(run_sql(kCheckQuery), "3");
  overwrite_entry(21, 2);
  EXPECT_EQ(run_sql(kCheckQuery), kExpectedError);
  overwrite_entry(21, std::nullopt);
  EXPECT_EQ(run_sql(kCheckQuery), kExpectedError);
}

TEST_F(IndexCheckTest, RejectsARelationThatIsNotATable) {
  EXPECT_EQ(get_sql_error("SELECT holdfast_check_table('bookings_pkey')").sqlstate,
            sqlstate::kWrongObjectType);
  EXPECT_EQ(get_sql_error("SELECT holdfast_check_table(999999)").sqlstate,
            sqlstate::kUndefinedTable);
}

}  // namespace
}  // namespace holdfast::sql
