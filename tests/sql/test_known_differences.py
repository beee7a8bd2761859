"""Wrong answers that the README's known issues describe."""

import pytest

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="a known issue in README.md")

COLUMN = """CREATE DOMAIN amount AS numeric(6, 2);
    CREATE TABLE fares AS SELECT ARRAY[1::amount] AS prices"""
ELEMENT = """CREATE DOMAIN amount AS numeric(6, 2);
    CREATE FUNCTION set_first(prices anyelement) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN prices[1] := 1.234; RETURN prices; END'"""
ZONE_COLUMN = """SET TIME ZONE 'Asia/Shanghai';
    CREATE TABLE runs (departure timestamptz, zone text);
    CREATE UNIQUE INDEX ON runs (date_trunc('day', departure, zone));
    INSERT INTO runs VALUES ('2027-01-06 01:00', 'CST')"""
DOCUMENTS = """CREATE TABLE documents (words tsvector) PARTITION BY RANGE (words);
    CREATE TABLE low PARTITION OF documents FOR VALUES FROM (MINVALUE) TO ('b');
    CREATE TABLE high PARTITION OF documents DEFAULT; INSERT INTO documents VALUES ('aa')"""
CASCADES = """CREATE TABLE trains (id int PRIMARY KEY);
    CREATE TABLE cars (id int PRIMARY KEY, previous int REFERENCES cars ON UPDATE SET NULL,
        train int REFERENCES trains);
    CREATE FUNCTION add_train() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO trains VALUES (9) ON CONFLICT DO NOTHING; RETURN NULL; END';
    CREATE TRIGGER "Earlier" AFTER UPDATE ON cars FOR EACH ROW WHEN (NEW.previous IS NULL)
        EXECUTE FUNCTION add_train();
    INSERT INTO cars VALUES (1, 1)"""
COLLATIONS = """CREATE TABLE stations (name text, code text COLLATE "C");
    INSERT INTO stations VALUES ('é', 'é');
    CREATE TABLE labels AS SELECT CASE WHEN true THEN name ELSE code END AS label FROM stations"""

CASES = {
    "domain_in_a_created_column": (COLUMN, "INSERT INTO fares VALUES ('{1.234}')", "TABLE fares"),
    "domain_in_an_element_argument": (ELEMENT, "SELECT set_first(ARRAY[1::amount])"),
    "abbreviation_in_a_column": (
        ZONE_COLUMN,
        "INSERT INTO runs VALUES ('2027-01-05 23:00', 'CST')",
    ),
    "range_partitions_of_documents": (DOCUMENTS, "TABLE high"),
    "reference_of_a_row_that_a_cascade_updates": (CASCADES, "UPDATE cars SET id = 2, train = 9"),
    "collation_of_a_constant_case": (COLLATIONS, "SELECT upper(label) FROM labels"),
    "unread_json_surrogate": (r"""SELECT '"\ud800"'::json ->> 0""",),
    "equality_of_queries": ("SELECT 'a:A'::tsquery = 'a'",),
    "stem_of_a_doubled_consonant": ("SELECT to_tsvector('english', 'added')",),
}
EXPECTED_SQLSTATES = {"unread_json_surrogate": "22P02"}


@pytest.mark.parametrize("name", CASES)
def test_result_matches_postgres(servers_18, name):
    for statement in CASES[name]:
        if servers_18.compare_statement(statement).sqlstate != EXPECTED_SQLSTATES.get(name, ""):
            pytest.fail(f"PostgreSQL has an unexpected SQLSTATE for {statement}")
    assert not servers_18.differences, "\n".join(servers_18.differences)
