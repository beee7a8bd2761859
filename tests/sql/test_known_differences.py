"""Wrong answers that the README's known issues describe."""

import pytest

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="a known issue in README.md")

COLUMN = """CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE > 0);
    CREATE TABLE fares AS SELECT ARRAY[1::amount] AS prices;
    DO $$BEGIN INSERT INTO fares VALUES ('{-1}'); EXCEPTION WHEN check_violation THEN END$$"""
ELEMENT = """CREATE DOMAIN amount AS numeric(6, 2);
    CREATE FUNCTION set_first(prices anyelement) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN prices[1] := 1.234; RETURN prices; END'"""
ZONE_COLUMN = """SET TIME ZONE 'Asia/Shanghai';
    CREATE TABLE runs (departure timestamptz, zone text);
    CREATE UNIQUE INDEX ON runs (date_trunc('day', departure, zone));
    INSERT INTO runs VALUES ('2027-01-06 01:00', 'CST')"""
ZONE_CONSTANT = """SET TIME ZONE 'Asia/Shanghai'; CREATE TABLE runs (id int, departure timestamptz);
    CREATE UNIQUE INDEX ON runs (date_trunc('day', departure, 'CST'));
    INSERT INTO runs VALUES (1, '2027-01-06 01:00')"""
DOCUMENTS = """CREATE TABLE documents (words tsvector) PARTITION BY RANGE (words);
    CREATE TABLE low PARTITION OF documents FOR VALUES FROM (MINVALUE) TO ('b');
    CREATE TABLE high PARTITION OF documents DEFAULT; INSERT INTO documents VALUES ('aa')"""
COLLATIONS = """CREATE TABLE stations (name text, code text COLLATE "C");
    INSERT INTO stations VALUES ('é', 'é');
    CREATE TABLE labels AS SELECT CASE 1 WHEN 1 THEN name ELSE code END AS label FROM stations"""
UNVALIDATED = """CREATE DOMAIN seat AS int; CREATE TABLE tickets AS SELECT 500::seat AS number;
    ALTER DOMAIN seat ADD CHECK (VALUE < 100) NOT VALID"""
OPERATOR = """CREATE DOMAIN code AS text;
    CREATE FUNCTION is_equal(code, code) RETURNS bool RETURN lower($1) = lower($2);
    CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)"""
CODES = "CREATE TABLE codes AS SELECT 'a'::code AS a"
PAYMENTS = """CREATE DOMAIN seat AS int; CREATE DOMAIN amount AS numeric(5, 1);
    CREATE TABLE payments (p seat, m amount); INSERT INTO payments VALUES (1, 1.5)"""
DEFERRED_TRIGGER = """CREATE TABLE fares (id int PRIMARY KEY); INSERT INTO fares VALUES (1);
    CREATE TABLE bookings (fare int REFERENCES fares INITIALLY DEFERRED);
    CREATE FUNCTION restore_fare() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO fares VALUES (1); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER "Earlier" AFTER DELETE ON fares INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION restore_fare(); INSERT INTO bookings VALUES (1)"""

CASES = {
    "domain_in_a_created_column": (COLUMN, "SELECT count(*) FROM fares"),
    "domain_in_a_union_of_arrays": (
        "CREATE DOMAIN amount AS numeric(6, 2)",
        "SELECT a::text FROM (SELECT ARRAY[1::amount] UNION SELECT ARRAY[1.234]) AS prices (a)",
    ),
    "domain_in_an_element_argument": (ELEMENT, "SELECT set_first(ARRAY[1::amount])"),
    "abbreviation_in_a_column": (
        ZONE_COLUMN,
        "INSERT INTO runs VALUES ('2027-01-05 23:00', 'CST')",
    ),
    "abbreviation_after_a_rewrite": (
        ZONE_CONSTANT,
        "SET TIME ZONE 'UTC'; ALTER TABLE runs ADD PRIMARY KEY (id); SET TIME ZONE 'Asia/Shanghai'",
        "INSERT INTO runs VALUES (2, '2027-01-06 01:00') ON CONFLICT DO NOTHING",
    ),
    "range_partitions_of_documents": (DOCUMENTS, "TABLE high"),
    "collation_of_a_simple_case": (COLLATIONS, "SELECT upper(label) FROM labels"),
    "unread_json_surrogate": (r"""SELECT '"\ud800"'::json ->> 0""",),
    "assigned_subquery_of_the_domain": (UNVALIDATED, "UPDATE tickets SET number = (TABLE tickets)"),
    "domain_operator_with_any": (OPERATOR, "SELECT 'A'::code = ANY ('{a}')"),
    "domain_operator_with_using": (OPERATOR, CODES, "SELECT FROM codes JOIN codes y USING (a)"),
    "domain_operator_with_an_untyped_branch": (
        OPERATOR,
        "SELECT 'A'::code = ANY (coalesce(ARRAY['a'::code], '{b}'))",
    ),
    "rollup_of_a_domain_cast_without_modifier": (
        PAYMENTS,
        "SELECT m::numeric(5, 1) FROM payments GROUP BY ROLLUP (m::numeric) ORDER BY 1",
    ),
    "rollup_of_two_casts_from_a_domain": (
        PAYMENTS,
        "SELECT p::int::bigint, p::bigint FROM payments "
        "GROUP BY ROLLUP (p::int::bigint, p::bigint) ORDER BY 1, 2",
    ),
    "deferred_trigger_before_a_deferred_check": (DEFERRED_TRIGGER, "DELETE FROM fares"),
    "qualified_operator_with_any": (
        OPERATOR,
        "SELECT 'A'::code OPERATOR(public.=) ANY (ARRAY['a'])",
    ),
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
