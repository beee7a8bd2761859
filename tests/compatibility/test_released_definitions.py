"""The expressions of sql/definitions.sql, which 0.1.0 stored, keep their meaning."""

import lzma

import psycopg
import pytest
from postgres_tools import query_value
from released_data import COMPATIBILITY_DIRECTORY


@pytest.fixture
def connection(create_cluster, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(
        lzma.decompress((COMPATIBILITY_DIRECTORY / "definitions/backup.xz").read_bytes())
    )
    with create_cluster(
        spares=0, buffer_pool="16MB", backups=[path]
    ).open_connection() as connection:
        yield connection


def get_outcome(connection, statement):
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def check_outcomes(connection, outcomes_by_statement):
    assert {
        text: get_outcome(connection, text) for text in outcomes_by_statement
    } == outcomes_by_statement


def test_re2_patterns_are_translated(connection):
    check_outcomes(
        connection,
        {
            "UPDATE names SET visit_count = 1": "UPDATE 1",
            "INSERT INTO names VALUES ('Z-o-ë')": "23505",
            "INSERT INTO names VALUES ('Zoé')": "INSERT 0 1",
            "UPDATE stations SET visit_count = 1": "UPDATE 1",
            "INSERT INTO stations VALUES ('Ωμ]-7')": "INSERT 0 1",
            "INSERT INTO stations VALUES ('écône')": "23514",
            "INSERT INTO stations VALUES ('Bern (x)')": "23514",
            "INSERT INTO remarks VALUES ('xx'), (repeat('x', 300))": "INSERT 0 2",
            "INSERT INTO remarks VALUES (repeat('a', 255))": "INSERT 0 1",
            "INSERT INTO remarks VALUES ('x')": "23514",
            "INSERT INTO remarks VALUES (repeat('x', 301))": "23514",
            "INSERT INTO remarks VALUES (repeat('a', 256))": "23514",
        },
    )
    assert query_value(connection, "SELECT holdfast_check_table('names')") == 2


def test_upsert_finds_an_index_that_kept_ascii_rules(connection):
    upsert = """INSERT INTO subscribers VALUES ('{}')
        ON CONFLICT (lower(email)) WHERE email LIKE '%@%'
        DO UPDATE SET visit_count = subscribers.visit_count + 1 RETURNING visit_count"""
    emails = ["ADA@a", "ADA@a", "ZOË@a", "bob@a"]
    assert [query_value(connection, upsert.format(email)) for email in emails] == [1, 2, 1, 0]


def test_check_keeps_ascii_rules_only_if_its_rows_need_them(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    check_outcomes(
        connection,
        {
            "UPDATE customers SET visit_count = 1": "UPDATE 1",
            "INSERT INTO customers VALUES ('ADA')": "23514",
            "UPDATE agents SET visit_count = 1": "UPDATE 1",
            "INSERT INTO agents VALUES ('zoË')": "23514",
        },
    )
    assert len(notices) == 1 and '"customers_email_check" now uses COLLATE "C"' in notices[0]


def test_nullif_of_two_time_types_keeps_its_meaning(connection):
    lookup = "SELECT id FROM journeys WHERE NULLIF(day, cancelled_at) = '2020-01-01'"
    assert query_value(connection, "SELECT day::text FROM days") == "2020-01-01 00:00:00"
    assert query_value(connection, lookup) == 1
    check_outcomes(
        connection,
        {
            "INSERT INTO journeys VALUES (2, '2020-01-01', '2021-01-01')": "23505",
            "INSERT INTO journeys VALUES (2, '2020-01-02', '2021-01-01')": "INSERT 0 1",
        },
    )
    assert query_value(connection, lookup) == 1
    assert query_value(connection, "SELECT holdfast_check_table('journeys')") == 2


def test_recursive_view_with_two_type_modifiers_is_readable(connection):
    assert query_value(connection, "SELECT sum(fare) FROM totals") == 25


@pytest.mark.parametrize(
    "repair",
    [
        "ALTER TABLE notes DROP CONSTRAINT notes_body_check; UPDATE notes SET visit_count = 1",
        "ALTER TABLE trips ALTER value SET DEFAULT now(); INSERT INTO trips VALUES (2)",
    ],
)
def test_refused_expression_can_be_replaced(connection, repair):
    connection.execute(repair)


@pytest.mark.xfail(raises=AssertionError, reason="only some of RE2's syntax is translated")
def test_flag_in_the_middle_of_a_pattern(connection):
    check_outcomes(connection, {"UPDATE notes SET visit_count = 1": "UPDATE 1"})


@pytest.mark.xfail(raises=AssertionError, reason="a stored time literal is parsed again")
@pytest.mark.parametrize("table", ["laps", "trips"])
def test_default_keeps_its_value(connection, table):
    check_outcomes(connection, {f"INSERT INTO {table} VALUES (2)": "INSERT 0 1"})
    assert query_value(connection, f"SELECT count(DISTINCT value) FROM {table}") == 1
