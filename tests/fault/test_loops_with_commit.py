"""The rows of a loop that commits are mirrored once, and survive a takeover and DDL."""

import pytest
from postgres_tools import query_column, start_call

ROW_COUNT = 3000
# Each loop has more rows than fit beside the variables. The inner one is in a procedure.
SCHEMA = f"""
    CREATE TABLE tickets AS SELECT n AS id, repeat('x', 300) AS note
        FROM generate_series(1, {ROW_COUNT}) n;
    CREATE TABLE visits (number serial, id int);
    CREATE PROCEDURE visit_all() LANGUAGE plpgsql AS $$ DECLARE id int; BEGIN
        FOREACH id IN ARRAY (SELECT array_agg(-n) FROM generate_series(1, 20000) n) LOOP
            IF id % 5000 = 0 THEN INSERT INTO visits (id) VALUES (id); COMMIT; END IF;
        END LOOP;
    END $$"""
LOOP = """DO $$ DECLARE ticket {}; BEGIN
    FOR ticket IN SELECT * FROM tickets ORDER BY id LOOP
        INSERT INTO visits (id) VALUES (ticket.id);
        IF ticket.id % 10 = 0 THEN COMMIT; END IF;
        IF ticket.id = 1000 THEN CALL visit_all(); END IF;
        IF ticket.id = 2000 THEN {}; END IF;
    END LOOP; END $$"""
EXPECTED_IDS = [*range(1, 1001), -5000, -10000, -15000, -20000, *range(1001, ROW_COUNT + 1)]


@pytest.fixture
def connection(cluster):
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    return connection


def list_visits(connection):
    return query_column(connection, "SELECT id FROM visits ORDER BY number")


@pytest.mark.parametrize("variable_type", ["record", "tickets"])
def test_rows_are_mirrored_once(cluster, connection, variable_type):
    def count_stream_bytes():
        return int(cluster.find_node("primary").fetch_status()["stream"]["byte_count"])

    first_count = count_stream_bytes()
    connection.execute(LOOP.format(variable_type, "NULL"))
    assert count_stream_bytes() - first_count < 30 << 20
    assert list_visits(connection) == EXPECTED_IDS


def test_loop_continues_after_takeovers(cluster, connection):
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    call = start_call(connection.execute, LOOP.format("record", "PERFORM pg_advisory_xact_lock(1)"))
    for _ in range(2):
        cluster.wait_for_lock_waiters(1)
        cluster.kill_node("primary")
        cluster.start_processes()
        cluster.wait_until_in_sync()
    holder.execute("SELECT pg_advisory_unlock(1)")
    call.result(timeout=60)
    assert list_visits(connection) == EXPECTED_IDS


def test_remaining_rows_follow_their_row_type(connection):
    connection.execute(LOOP.format("tickets", "ALTER TABLE tickets DROP note"))
    assert list_visits(connection) == EXPECTED_IDS
