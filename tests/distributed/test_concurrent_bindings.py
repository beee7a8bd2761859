"""A statement of all pairs uses the same definitions on each, whatever DDL commits meanwhile."""

import pytest
from distributed_database import sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call
from psycopg import errors

FUNCTION = """CREATE OR REPLACE FUNCTION get_code({}) RETURNS {} STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN {}; END'"""
UPDATE = "UPDATE seats SET owner = get_code(seat)"
QUERY = "SELECT service_id, max(get_code(seat)) FROM seats GROUP BY 1"
TABLE = "CREATE TABLE early.seats AS SELECT 1 seat, '' owner"


@pytest.mark.parametrize(
    "statement, change, pair_index",
    [
        (UPDATE, FUNCTION.format("bigint", "int", 2), 1),
        (UPDATE, FUNCTION.format("int", "int", 2), 0),
        (UPDATE, TABLE, 0),
        (QUERY, FUNCTION.format("int", "text", 2), 1),
    ],
    ids=["body", "overload", "table", "result_type"],
)
def test_statement_fails_if_its_names_change(database, statement, change, pair_index):
    with database.open_connection() as connection, database.open_connection() as blocker:
        connection.execute(
            f"""DROP FUNCTION IF EXISTS get_code(int); {FUNCTION.format("bigint", "int", 1)};
            CREATE SCHEMA early; SET search_path = early, public"""
        )
        try:
            with blocker.transaction():
                sell_seat(blocker, database.keys[pair_index], "Ada")
                connection.execute(
                    f"SELECT FROM seats WHERE service_id = {database.keys[0]} AND seat = 2"
                )
                call = start_call(connection.execute, statement)
                database.wait_for_waiters(pair_index, 1)
                with database.open_connection() as migration:
                    migration.execute(change)
            assert isinstance(call.exception(timeout=30), errors.SerializationFailure)
        finally:
            connection.execute("DROP SCHEMA early CASCADE")


@pytest.mark.parametrize(
    "query",
    ["SELECT FROM seats", "SELECT negate_seat(seat) FROM seats", "SELECT * FROM negated_seats"],
    ids=["index_only", "call", "view"],
)
def test_query_outlasts_the_build_of_an_index_on_a_function(database, query):
    builder, buyer, blocker, connection = (database.open_connection() for _ in range(4))
    with builder, buyer, blocker, connection:
        builder.execute(
            """CREATE FUNCTION negate_seat(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN -$1; END';
            CREATE VIEW negated_seats AS SELECT service_id, negate_seat(seat) FROM seats"""
        )
        connection.execute("SET statement_timeout = '40s'")
        builder.execute("SET statement_timeout = '40s'")
        # The build waits for this writer, which locks no row.
        buyer.execute("BEGIN")
        buyer.execute(
            f"""INSERT INTO seats SELECT * FROM seats
                WHERE service_id = {database.keys[0]} AND seat = 0"""
        )
        build = start_call(
            builder.execute, "CREATE INDEX CONCURRENTLY ON seats (negate_seat(seat))"
        )
        wait_until(lambda: database.query_pair(0, "SELECT bool_or(NOT granted) FROM pg_locks"))
        blocker.execute("BEGIN")
        sell_seat(blocker, database.keys[1], "Bob")
        connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[0]} AND seat = 2")
        call = start_call(connection.execute, f"{query} WHERE service_id + 0 = {database.keys[1]}")
        database.wait_for_waiters(1, 1)
        buyer.execute("COMMIT")
        build.result(timeout=20)
        blocker.execute("ROLLBACK")
        try:
            call.result(timeout=20)
        finally:
            builder.execute("DROP FUNCTION negate_seat CASCADE")


def test_unnamed_query_of_all_pairs_waits_for_a_new_column(database):
    with database.open_connection() as migration, database.open_connection() as reader:
        migration.execute("BEGIN; ALTER TABLE seats ADD price int")
        query = start_call(reader.execute, "SELECT * FROM seats WHERE seat = %s", [1])
        waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: any(database.query_each_pair(waiter_query)))
        migration.execute("COMMIT")
        error = query.exception(timeout=30)
        migration.execute("ALTER TABLE seats DROP price")
        assert error is None
        assert len(query.result().description) == 4


def test_query_follows_a_commit_that_changes_the_key_of_its_view(database):
    view = "CREATE OR REPLACE VIEW first_seat AS SELECT * FROM seats WHERE service_id = {} LIMIT 1"
    with database.open_connection() as migration, database.open_connection() as reader:
        migration.execute(view.format(database.keys[0]))
        try:
            for index in range(1, 150):
                change = start_call(migration.execute, view.format(database.keys[index % 2]))
                while not change.done():
                    assert reader.execute("TABLE first_seat").rowcount == 1
                change.result()
        finally:
            migration.execute("DROP VIEW first_seat")
