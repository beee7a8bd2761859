// PostgreSQL fails on some of these hidden rows, so no transcript can record the outcomes.

#include <gmock/gmock.h>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class ViewConditionsTest : public SqlTest {
 protected:
  ViewConditionsTest() {
    set_up_database(R"(
        CREATE TABLE booking (id int PRIMARY KEY, agent text, code text);
        CREATE INDEX booking_code ON booking (lower(code));
        CREATE TABLE agent (name text PRIMARY KEY, is_visible bool);
        CREATE TABLE past (id int, code text);
        INSERT INTO agent VALUES ('own', true), ('other', false);
        INSERT INTO booking VALUES (1, 'own', '1'), (2, 'other', 'secret'), (3, NULL, 'secret'))");
  }
};

TEST_F(ViewConditionsTest, NoConditionFailsOnARowThatAViewHides) {
  for (const std::string definition : {
           "SELECT id, code FROM booking WHERE agent || '' = 'own'",
           "SELECT id, code FROM booking WHERE agent IN (SELECT name FROM agent WHERE is_visible)",
           "SELECT id, code FROM booking WHERE (SELECT is_visible FROM agent WHERE name = agent)",
           "SELECT id, code FROM booking JOIN agent ON name = agent WHERE is_visible",
           "SELECT DISTINCT id, code FROM booking JOIN agent ON name = agent AND is_visible",
           "SELECT id, code FROM booking GROUP BY id, code HAVING min(agent) = 'own'",
           R"(SELECT z.id, z.code FROM booking b, LATERAL (SELECT DISTINCT c.id, b.code, b.agent
                  FROM booking c WHERE c.id <= b.id) z, agent WHERE name = z.agent AND is_visible)",
           "SELECT id, code FROM booking INTERSECT SELECT 1, '1'",
           "TABLE past UNION SELECT id, code FROM booking JOIN agent ON name = agent AND id = 1",
       }) {
    set_up_database("DROP VIEW IF EXISTS own; CREATE VIEW own AS " + definition);
    for (const std::string query : {
             "SELECT id FROM own WHERE code::int > 0",
             "SELECT id FROM own WHERE id = code::int",
             "SELECT id FROM (SELECT id, code::int AS number FROM own) typed WHERE number > 0",
             "SELECT own.id FROM own JOIN booking ON booking.id = own.code::int",
             "SELECT own.id FROM booking JOIN own ON own.id = booking.id AND own.code::int > 0",
             "SELECT id FROM own, generate_series(1, code::int)",
             "SELECT id FROM own WHERE EXISTS (SELECT FROM booking WHERE id = own.code::int)",
             "SELECT id FROM booking WHERE id IN (SELECT code::int FROM own)",
             "SELECT min(id) FROM own GROUP BY code HAVING code::int > 0",
             "SELECT * FROM (SELECT code::int AS number FROM own GROUP BY 1) sums WHERE number > 0",
             "SELECT id FROM own WHERE code::int BETWEEN 1 AND 2 OR id = 9",
             "SELECT id FROM own, LATERAL (SELECT FROM unnest(ARRAY[1]) WHERE code::int > 0) z",
             R"(SELECT id FROM (SELECT id, code FROM own, agent WHERE is_visible
                                FOR UPDATE OF agent) q WHERE code::int > 0)",
             R"(SELECT id FROM own WHERE code NOT LIKE 'sec%\')",
             "SELECT id FROM own WHERE id = 9 OR lower(code) LIKE '1%' AND code::int > 0",
             "SELECT id FROM own WHERE code::int = (SELECT 1) OR id = 9",
             "SELECT id FROM own WHERE code::int > 0 ORDER BY id DESC LIMIT 1",
             "SELECT id FROM own WHERE (SELECT code::int) > 0",
             "SELECT id FROM own WHERE (SELECT 1 FROM booking WHERE own.code <> '1' OR id = 1) = 1",
             "SELECT id FROM own WHERE (WITH c AS MATERIALIZED (SELECT code::int) TABLE c) = 1",
             "SELECT id FROM own WHERE CASE WHEN 0 = 0 THEN id ELSE 1 / 0 END = 1",
             "SELECT id FROM own WHERE CASE 0 WHEN 0 THEN id ELSE 1 / 0 END = 1",
             "SELECT id FROM own WHERE CASE WHEN 0 = 0 OR id = 9 THEN true ELSE id < 1 / 0 END",
             "SELECT id FROM own WHERE NOT (0 > 0 AND id = 9) OR id < 1 / 0",
             "SELECT id FROM own WHERE '' = '' OR id = ''::text::int",
         }) {
      EXPECT_EQ(run_sql(query), "1") << definition << "\n" << query;
    }
  }
}

TEST_F(ViewConditionsTest, ConditionsThatCannotFailReachTheIndexesOfAJoinView) {
  set_up_database("CREATE VIEW own AS SELECT id, code FROM booking JOIN agent ON name = agent");
  EXPECT_THAT(run_sql("EXPLAIN SELECT * FROM own WHERE lower(code) LIKE 'ab%'"),
              HasSubstr("booking_code"));
  EXPECT_THAT(run_sql("EXPLAIN SELECT * FROM own WHERE id = 1 + 1 AND code::int > 0"),
              Not(HasSubstr("Seq Scan")));
}

TEST_F(ViewConditionsTest, AnIndexKeyFromAnotherTableFailsOnlyForAVisibleRow) {
  set_up_database(R"(
      CREATE TABLE trip (id int PRIMARY KEY, owner_id int);
      INSERT INTO trip SELECT id, 1 FROM generate_series(1, 5000) id;
      CREATE VIEW own AS SELECT b.id, code, t.id AS trip_id FROM booking b, trip t
          WHERE owner_id >= b.id)");
  const std::string query = "SELECT trip_id FROM own WHERE id IN (1, 2) AND trip_id = code::int";
  EXPECT_THAT(run_sql("EXPLAIN " + query), HasSubstr("trip_pkey"));
  EXPECT_EQ(run_sql(query), "1");
  set_up_database("UPDATE trip SET owner_id = 2 WHERE id = 7");
  EXPECT_THAT(run_sql(query), HasSubstr("22P02"));
}

TEST_F(ViewConditionsTest, AConditionStillFailsOnAVisibleRow) {
  set_up_database("CREATE VIEW own AS SELECT id, code FROM booking JOIN agent ON name = agent");
  EXPECT_THAT(run_sql("SELECT id FROM own WHERE code::int > 0"), HasSubstr("22P02"));
  EXPECT_THAT(run_sql("SELECT * FROM (SELECT code FROM booking EXCEPT SELECT '1') q "
                      "WHERE code::int > 0"),
              HasSubstr("22P02"));
}

}  // namespace
}  // namespace holdfast::sql
