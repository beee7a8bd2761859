"""Wrong answers that the README's known issues describe."""

import pytest

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="a known issue in README.md")

THIRD = """CREATE DOMAIN amount AS numeric(6, 2);
    CREATE FUNCTION third(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1] / 3'"""
RECORD = """CREATE DOMAIN amount AS numeric(6, 2);
    CREATE FUNCTION make_fare() RETURNS record LANGUAGE sql AS 'SELECT 1::amount';
    CREATE FUNCTION change_fare() RETURNS text LANGUAGE plpgsql
        AS 'DECLARE fare record := make_fare(); BEGIN fare.amount := 1.234; RETURN fare; END'"""
GENERATED = """SET TIME ZONE 'Asia/Shanghai';
    CREATE TABLE trips (departure timestamptz,
        local_time timestamp GENERATED ALWAYS AS (departure AT TIME ZONE 'CST') STORED)"""
ORPHAN = """CREATE SCHEMA orphaned; SET search_path = orphaned; SET TIME ZONE 'UTC';
    CREATE FUNCTION get_day(timestamptz) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN RETURN extract(day FROM $1); END';
    CREATE TABLE runs (id int PRIMARY KEY, departure timestamptz);
    CREATE UNIQUE INDEX ON runs (get_day(departure)) WHERE get_day(departure) = 1;
    INSERT INTO runs VALUES (1, '2020-01-01 23:30');
    SET TIME ZONE 'Europe/Berlin'; DELETE FROM runs; SET TIME ZONE 'UTC';
    INSERT INTO runs VALUES (1, '2020-01-05')"""

CASES = {
    "domain_of_an_element": (THIRD, "SELECT third(ARRAY[10::amount])"),
    "domain_in_a_returned_record": (RECORD, "SELECT change_fare()"),
    "order_of_documents": ("SELECT", "SELECT 'aaaaaaaa'::tsvector < 'b'"),
    "abbreviation_in_a_generated_column": (
        GENERATED,
        "INSERT INTO trips VALUES ('2027-01-06') RETURNING local_time",
    ),
    "orphaned_entry_of_a_reused_key": (ORPHAN, "INSERT INTO runs VALUES (2, '2020-01-01')"),
}


@pytest.mark.parametrize("name", CASES)
def test_result_matches_postgres(servers_18, name):
    for statement in CASES[name]:
        if servers_18.compare_statement(statement).sqlstate:
            pytest.fail(f"PostgreSQL has refused {statement}")
    assert not servers_18.differences, "\n".join(servers_18.differences)
