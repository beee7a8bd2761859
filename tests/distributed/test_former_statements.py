"""Release 0.3.0 accepted these statements. Those that are refused now are expected failures."""

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value
from psycopg import errors


def expect_refusal(reason):
    return pytest.mark.xfail(raises=errors.FeatureNotSupported, reason=reason)


@pytest.fixture
def connection(create_database):
    with create_database(2, spares=0).open_connection() as connection:
        yield connection


@expect_refusal("no pair has all transition rows")
@pytest.mark.parametrize(
    "table, level", [("tickets", "STATEMENT"), ("seats", "ROW")], ids=["cascade", "row_trigger"]
)
def test_trigger_of_a_delete_without_a_key_sees_all_rows(connection, table, level):
    connection.execute(
        f"""CREATE TABLE tickets (service_id int NOT NULL, seat int);
        SELECT create_distributed_table('tickets', 'service_id');
        ALTER TABLE tickets ADD FOREIGN KEY (service_id, seat) REFERENCES seats ON DELETE CASCADE;
        INSERT INTO tickets SELECT service_id, seat FROM seats;
        CREATE FUNCTION check_count() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN ASSERT (SELECT count(*) FROM old_rows) = 60; RETURN NULL; END';
        CREATE TRIGGER counted AFTER DELETE ON {table} REFERENCING OLD TABLE old_rows
            FOR EACH {level} EXECUTE FUNCTION check_count()"""
    )
    assert connection.execute("DELETE FROM seats WHERE seat = 1").rowcount == 60


@expect_refusal("the cursor stays on the pair of its first key")
def test_cursor_follows_a_setting_that_is_its_key(connection):
    first_key, second_key = query_column(
        connection, "SELECT min(service_id) FROM seats GROUP BY holdfast_key_pair(service_id)"
    )
    connection.execute(
        f"""SET app.key = {first_key}; BEGIN;
        DECLARE own CURSOR FOR SELECT (
            SELECT service_id FROM seats
            WHERE service_id = current_setting('app.key')::int AND seat = number)
        FROM generate_series(1, 2) number"""
    )
    assert query_column(connection, "FETCH own") == [first_key]
    connection.execute(f"SET app.key = {second_key}")
    assert query_column(connection, "FETCH own") == [second_key]


def test_query_of_all_pairs_follows_the_time_zone_that_its_routine_sets(connection):
    connection.execute(
        """SET timezone = 'UTC'; CREATE FUNCTION set_zone(text) RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN RETURN set_config('timezone', $1, true); END $$"""
    )
    query = """SELECT set_zone('Asia/Tokyo'), (SELECT max(extract(day FROM
        timestamptz '2020-01-01 20:00+00' + seat * interval '1 s')) FROM seats)"""
    assert connection.execute(query).fetchall() == [("Asia/Tokyo", 2)]


@expect_refusal("each pair would read its own position")
def test_delete_without_a_key_reads_the_position_of_a_sequence(connection):
    connection.execute("CREATE SEQUENCE numbers START 2")
    statement = "DELETE FROM seats WHERE seat < (SELECT last_value FROM numbers)"
    assert connection.execute(statement).rowcount == SEAT_COUNT // 5


@expect_refusal("the pairs agree on a position only after the statement")
def test_routine_calls_nextval_after_it_has_changed_the_increment(connection):
    connection.execute("CREATE SEQUENCE numbers")
    connection.execute(
        "DO $$ BEGIN ALTER SEQUENCE numbers INCREMENT 5; PERFORM nextval('numbers'); END $$"
    )
    assert query_value(connection, "SELECT currval('numbers')") % 5 == 1
