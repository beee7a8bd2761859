"""A statement skips a pair only if no row of that pair can affect it."""

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value
from psycopg import errors

SETTING = "current_setting('app.key')::int"


@pytest.fixture
def connection(database):
    with database.open_connection() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS copied_seats; CREATE TABLE copied_seats AS TABLE seats"
        )
        yield connection


def compare_with_copied_table(connection, query):
    expected_rows = sorted(connection.execute(query.replace("seats", "copied_seats")), key=repr)
    assert sorted(connection.execute(query), key=repr) == expected_rows


@pytest.mark.parametrize(
    "query",
    [
        """SELECT a.service_id, total FROM seats a, LATERAL (SELECT count(*) total FROM seats b
           WHERE b.service_id = a.service_id AND b.service_id = 1) s""",
        """SELECT a.service_id FROM seats a,
           LATERAL (SELECT 1 FROM stations WHERE a.service_id = 1 HAVING true) s""",
        """SELECT count(*) FROM seats a, seats b,
           LATERAL (SELECT max(code) FROM stations WHERE a.service_id = b.service_id) s
           WHERE a.seat = 1 AND b.seat = 1""",
        """SELECT key, (SELECT count(*) + (SELECT count(*) FROM seats WHERE service_id = key)
                        FROM stations WHERE key = 1) FROM generate_series(1, 9) key""",
        """SELECT key, total FROM generate_series(1, 9) key,
           LATERAL (SELECT count(*) + (SELECT count(*) FROM seats WHERE service_id = key) total
                    FROM stations WHERE key = 1) s""",
    ],
)
def test_condition_below_an_aggregate_selects_no_pair(connection, query):
    compare_with_copied_table(connection, query)


def test_write_is_not_local_because_of_a_condition_below_an_aggregate(connection):
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(
            """DELETE FROM seats a WHERE NOT EXISTS (
                SELECT FROM seats b,
                    LATERAL (SELECT count(*) FROM stations WHERE a.service_id = b.service_id) s
                WHERE b.service_id <> a.service_id AND b.seat = 5 AND a.seat = 1 OFFSET 0)"""
        )
    assert query_value(connection, "SELECT count(*) FROM seats") == SEAT_COUNT


@pytest.mark.parametrize("change", ["set_config('app.key', key::text, true)", "set_key(key)"])
def test_key_from_a_setting_that_the_statement_changes(database, connection, change):
    connection.execute(
        f"""SET app.key = {database.keys[0]};
        CREATE OR REPLACE FUNCTION set_key(key int) RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE 'SET LOCAL app.key = ' || key; RETURN ''; END $$"""
    )

    def make_query(keys, condition):
        return f"""SELECT service_id FROM (SELECT {change} result FROM unnest(ARRAY{keys}) key) s,
            LATERAL (SELECT service_id FROM seats
                     WHERE {condition} AND seat = 1 AND result IS NOT NULL OFFSET 0) t"""

    keyed_condition = f"service_id = {SETTING}"
    assert (
        query_column(connection, make_query(database.keys[:1], keyed_condition))
        == database.keys[:1]
    )
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute(make_query(database.keys[::-1], keyed_condition))
    compare_with_copied_table(connection, make_query(database.keys, f"service_id + 0 = {SETTING}"))


def test_routine_may_change_the_setting_between_its_statements(database, connection):
    connection.execute(
        f"""SET app.key = {database.keys[1]};
        DO $$ BEGIN
            UPDATE seats SET owner = set_config('app.other', 'Ada', true)
                WHERE service_id = {SETTING};
            PERFORM set_config('app.key', '{database.keys[2]}', false);
        END $$"""
    )
    assert query_value(connection, "SELECT count(owner) FROM seats") == 5


def test_trigger_may_clear_the_setting_and_restore_it(database, connection):
    connection.execute(
        f"""SET app.key = {database.keys[1]};
        CREATE OR REPLACE FUNCTION clear_key() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('app.key', '', true);
            PERFORM set_config('app.key', NEW.service_id::text, true);
            RETURN NEW;
        END $$;
        CREATE TRIGGER clear BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION clear_key()"""
    )
    assert (
        connection.execute(f"UPDATE seats SET owner = '' WHERE service_id = {SETTING}").rowcount
        == 5
    )


def test_after_trigger_may_set_a_key_of_another_pair(database, connection):
    connection.execute(
        f"""SET app.key = {database.keys[1]};
        CREATE OR REPLACE FUNCTION change_key() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN SET LOCAL app.key = {database.keys[2]}; RETURN NULL; END $$;
        CREATE TRIGGER change AFTER DELETE ON seats FOR EACH ROW EXECUTE FUNCTION change_key()"""
    )
    assert connection.execute(f"DELETE FROM seats WHERE service_id = {SETTING}").rowcount == 5


def test_ended_setting_is_empty_on_every_pair(database):
    query = (
        "SELECT current_setting('app.ended', true) FROM seats WHERE service_id = {} AND seat = 1"
    )
    with database.open_connection() as connection, database.open_connection() as other_connection:
        connection.execute("BEGIN; SET LOCAL app.ended = 1; COMMIT")
        for key in database.keys * 2:
            assert query_value(connection, query.format(key)) == ""
            assert query_value(other_connection, query.format(key)) is None


@pytest.mark.parametrize("code", ["HF000", "HF001", "HF002", "HF003", "HF004"])
def test_raised_code_is_no_routing_signal(connection, code):
    connection.execute("SET statement_timeout = '20s'")
    connection.execute(
        f"DO $$ BEGIN RAISE SQLSTATE '{code}'; EXCEPTION WHEN SQLSTATE '{code}' THEN NULL; END $$"
    )
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION raise_code(int) RETURNS bool STABLE LANGUAGE plpgsql
            AS $$ BEGIN RAISE SQLSTATE '{code}'; END $$"""
    )
    for query in ("SELECT raise_code(1)", "SELECT FROM seats WHERE raise_code(seat)"):
        with pytest.raises(errors.DatabaseError) as failure:
            connection.execute(query)
        assert failure.value.sqlstate == code
