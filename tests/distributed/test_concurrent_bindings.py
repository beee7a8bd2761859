"""A statement of all pairs uses the same definitions on each, whatever DDL commits meanwhile."""

import pytest
from distributed_database import sell_seat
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
