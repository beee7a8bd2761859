"""DDL changes the same definitions on every pair, or on none."""

import pytest
from postgres_tools import query_value, start_call
from psycopg import errors

TABLE_COUNT = "SELECT count(*) FROM pg_class WHERE relname = 'imports'"


@pytest.fixture(autouse=True)
def drop_tables(database):
    with database.open_connection() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS imports, reports; DROP SCHEMA IF EXISTS own CASCADE"
        )


@pytest.mark.parametrize(
    ("statement", "concurrent_statement"),
    [
        ("DROP TABLE IF EXISTS imports, reports", "CREATE TABLE imports AS SELECT 1 id"),
        (
            "DROP INDEX IF EXISTS owner_index, report_index",
            "CREATE INDEX owner_index ON seats (owner)",
        ),
        ("SET search_path = own, public; TRUNCATE reports", "CREATE TABLE own.reports (id int)"),
    ],
    ids=["table", "index", "search_path"],
)
def test_name_that_changes_between_pairs_fails_the_statement(
    database, statement, concurrent_statement
):
    with database.open_connection() as blocker, database.open_connection() as connection:
        blocker.execute(
            """CREATE SCHEMA own; CREATE TABLE reports (id int);
            CREATE INDEX report_index ON reports (id)"""
        )
        blocker.execute("BEGIN; ALTER TABLE reports ADD note text")
        change = start_call(connection.execute, statement)
        database.wait_for_waiters(0, 1)
        with database.open_connection() as other_connection:
            other_connection.execute(concurrent_statement)
        blocker.execute("ROLLBACK")
        error = change.exception(timeout=30)
        database.check_pairs()
        if error is not None:
            assert isinstance(error, errors.SerializationFailure)
            connection.execute(statement)


def test_grant_succeeds_although_an_unrelated_table_is_dropped_between_pairs(database):
    with database.open_connection() as connection, database.open_connection() as other_connection:
        connection.execute(
            """CREATE ROLE importer; CREATE TABLE imports (); CREATE TABLE reports ();
            GRANT SELECT ON imports, seats TO importer"""
        )
        # The DO block reaches the other pairs only after its wait on the first.
        other_connection.execute("SELECT pg_advisory_lock(7)")
        grant = start_call(
            connection.execute,
            "DO 'BEGIN GRANT SELECT ON reports TO importer; PERFORM pg_advisory_xact_lock(7); END'",
        )
        database.wait_for_waiters(0, 1)
        other_connection.execute("DROP TABLE imports")
        other_connection.execute("SELECT pg_advisory_unlock(7)")
        grant.result(timeout=20)
        connection.execute("ALTER ROLE importer LOGIN; DROP TABLE reports")
        connection.execute("REVOKE ALL ON seats FROM importer; DROP ROLE importer")


def test_partition_bounds_are_those_of_the_first_pair(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE imports (time timestamptz, weight float8) PARTITION BY RANGE (time);
            CREATE TABLE old_imports PARTITION OF imports
                FOR VALUES FROM (MINVALUE) TO (clock_timestamp()) PARTITION BY LIST (weight);
            CREATE TABLE some_imports (LIKE imports);
            ALTER TABLE old_imports ATTACH PARTITION some_imports FOR VALUES IN (random(), NULL)"""
        )
    bounds = database.query_each_pair(
        """SELECT array_agg(pg_get_expr(relpartbound, oid) ORDER BY oid)
           FROM pg_class WHERE relname LIKE '%_imports'"""
    )
    assert bounds == [bounds[0]] * 3


def test_statement_with_thousands_of_entries_has_one_hash(database):
    columns = ", ".join(f"c{index} int CHECK (c{index} > 0)" for index in range(40))
    with database.open_connection() as connection:
        # After many insertions, a transaction keeps fewer undo records, here on one pair only.
        connection.execute(
            f"""BEGIN;
            INSERT INTO seats SELECT {database.keys[1]}, generate_series(6, 20000);
            CREATE TABLE imports ({columns}, id serial PRIMARY KEY);
            INSERT INTO seats SELECT {database.keys[0]}, generate_series(6, 20000);
            CREATE TABLE reports (LIKE imports INCLUDING ALL);
            COMMIT"""
        )
        assert query_value(connection, TABLE_COUNT) == 1
