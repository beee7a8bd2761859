"""An attempt that is planned again, restarted or redirected leaves nothing behind on any pair."""

import pytest
from distributed_database import SEAT_COUNT
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

AUDIT_SCHEMA = """
    DROP TABLE IF EXISTS seat_reads;
    CREATE TABLE seat_reads (service_id int NOT NULL);
    SELECT create_distributed_table('seat_reads', 'service_id');
    CREATE OR REPLACE FUNCTION log_access(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO seat_reads VALUES ($1);
        PERFORM pg_notify('seat_reads', $1::text);
        RETURN true;
    END $$;
    CREATE OR REPLACE FUNCTION check_access(int) RETURNS bool STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN log_access($1); END';
    DELETE FROM seats WHERE seat > 1"""
CREATE_SEQUENCE = "DROP SEQUENCE IF EXISTS replay_ids; CREATE SEQUENCE replay_ids"
READ_SEQUENCE = "PERFORM last_value FROM replay_ids"  # Restarts the statement with the pairs' rows.


def run_behind_migration(database, migration_text, run_statement):
    with database.open_connection() as migration:
        migration.execute(f"BEGIN; {migration_text}")
        call = start_call(run_statement)
        database.wait_for_waiters(0, 1)
        migration.execute("COMMIT")
        return call.result(timeout=30)


def list_held_keys(database):
    with database.open_connection() as observer:
        statement = "SELECT k FROM generate_series(1, 3) k WHERE NOT pg_try_advisory_xact_lock(k)"
        return query_column(observer, statement)


def test_keyless_update_behind_ddl_runs_once(database):
    with database.open_connection() as connection:
        cursor = run_behind_migration(
            database,
            "ALTER TABLE seats ADD note text",
            lambda: connection.execute("UPDATE seats SET owner = concat(owner, 'x')"),
        )
        assert cursor.rowcount == SEAT_COUNT
        assert query_column(connection, "SELECT DISTINCT owner FROM seats") == ["x"]


@pytest.mark.parametrize("statement", ["COPY seats TO STDOUT", "UPDATE seats SET seat = seat + 1"])
def test_statement_follows_a_table_that_has_become_copied(database, statement):
    with database.open_connection() as connection:

        def count_rows():
            cursor = connection.cursor()
            if not statement.startswith("COPY"):
                return cursor.execute(statement).rowcount
            with cursor.copy(statement) as copy:
                return len(list(copy.rows()))

        connection.execute("BEGIN")
        migration_text = """CREATE TABLE new_seats AS SELECT * FROM seats;
                            DROP TABLE seats; ALTER TABLE new_seats RENAME TO seats"""
        assert run_behind_migration(database, migration_text, count_rows) == SEAT_COUNT
        connection.execute("COMMIT")


def test_rounds_of_skip_locked_keep_the_writes_of_the_last(connection):
    connection.execute(AUDIT_SCHEMA.replace("PERFORM pg_notify", "-- "), prepare=False)
    connection.execute(
        "SELECT FROM seats WHERE check_access(service_id) LIMIT 60 FOR UPDATE SKIP LOCKED"
    )
    assert (
        query_column(connection, "SELECT count(*) FROM seat_reads GROUP BY service_id") == [1] * 60
    )


def test_redirect_undoes_the_writes_of_gathered_rows(database, connection):
    connection.execute(AUDIT_SCHEMA.replace("PERFORM pg_notify", "-- "), prepare=False)
    with connection.transaction():
        connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[1]} FOR UPDATE")
        connection.execute(
            """SELECT CASE WHEN count(*) > 0 THEN pg_try_advisory_xact_lock(1) END
               FROM seats WHERE check_access(service_id)"""
        )
    assert (
        query_column(connection, "SELECT count(*) FROM seat_reads GROUP BY service_id") == [1] * 60
    )


def test_query_of_all_pairs_delivers_the_notifications_of_each(database):
    with database.open_connection() as listener, database.open_connection() as connection:
        payloads = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        listener.execute(f"{AUDIT_SCHEMA}; LISTEN seat_reads")
        connection.execute("BEGIN; SELECT FROM seats WHERE check_access(service_id); COMMIT")
        connection.execute("NOTIFY seat_reads, 'last'")
        wait_until(lambda: listener.execute("SELECT") and "last" in payloads)
        assert sorted(map(int, payloads[:-1])) == list(range(1, 61))


@pytest.mark.parametrize(
    "initial_count, calls, expected_count",
    [
        (0, "pg_advisory_lock(1)", 1),
        (1, "pg_advisory_lock(1)", 2),
        (2, "pg_advisory_unlock(1)", 1),
        (1, "nextval('replay_ids'), pg_advisory_unlock(1)", 0),
        (1, "pg_advisory_unlock_all(), pg_try_advisory_lock(1)", 1),
        (0, "pg_advisory_lock(1), pg_advisory_unlock(1)", 0),
    ],
)
def test_restart_counts_each_advisory_call_once(database, initial_count, calls, expected_count):
    with database.open_connection() as connection:
        connection.execute(CREATE_SEQUENCE)
        connection.execute(f"SELECT pg_advisory_lock(1) FROM generate_series(1, {initial_count})")
        connection.execute(f"DO $$ BEGIN PERFORM {calls}; {READ_SEQUENCE}; END $$")
        assert list_held_keys(database) == [1] * min(expected_count, 1)
        results = query_column(
            connection, "SELECT pg_advisory_unlock(1) FROM generate_series(1, 4)"
        )
        assert results.count(True) == expected_count
        assert list_held_keys(database) == []


def test_restart_gets_the_result_of_its_first_unlock(database, connection):
    connection.execute(CREATE_SEQUENCE, prepare=False)
    connection.execute("SELECT pg_advisory_lock(1)")
    connection.execute(f"DO $$ BEGIN ASSERT pg_advisory_unlock(1); {READ_SEQUENCE}; END $$")
    assert list_held_keys(database) == []


def test_restart_that_takes_another_path_releases_its_first_lock(database):
    with database.open_connection() as connection:
        connection.execute(CREATE_SEQUENCE)
        connection.execute(
            f"""DO $$ BEGIN
                PERFORM pg_advisory_lock((extract(epoch FROM clock_timestamp()) * 1e6)::int8);
                {READ_SEQUENCE};
            END $$"""
        )
        statement = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
        assert database.query_pair(0, statement) == 1


def test_statement_that_needs_two_pairs_unlocks_once(database, connection):
    connection.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(1)")
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(
            f"""DO $$ BEGIN
                PERFORM pg_advisory_unlock(1);
                PERFORM FROM seats WHERE service_id = {database.keys[1]};
            END $$"""
        )
    assert list_held_keys(database) == [1]


def test_redirected_statement_sees_the_earlier_currval(database, connection):
    connection.execute(CREATE_SEQUENCE, prepare=False)
    value = query_value(connection, "SELECT nextval('replay_ids')")
    connection.execute(
        f"""DO $$ DECLARE earlier_value int8 := currval('replay_ids'); BEGIN
            PERFORM nextval('replay_ids');
            UPDATE seats SET owner = earlier_value WHERE service_id = {database.keys[1]};
        END $$"""
    )
    assert query_value(connection, "SELECT max(owner) FROM seats") == str(value)
