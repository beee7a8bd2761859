"""An open cursor with a small LIMIT uses little of total_memory_limit."""

from contextlib import ExitStack

import psycopg
import pytest

STORES_HASH_TABLE = pytest.mark.xfail(
    raises=AssertionError, reason="a paused hash join stores its whole table, whatever the LIMIT"
)


@pytest.mark.parametrize(
    "output", ["gen_random_uuid()", pytest.param("nextval('calls')", marks=STORES_HASH_TABLE)]
)
def test_limited_cursors_do_not_store_a_hash_table(cluster, output):
    cluster.restart_with_node_options(total_memory_limit="64MB")
    cluster.open_connection().execute(
        """CREATE SEQUENCE calls;
        CREATE TABLE bookings AS SELECT generate_series(1, 40000) AS code;
        CREATE TABLE notes AS
            SELECT code, repeat('x', 400) AS body FROM generate_series(1, 20000) code"""
    )
    query = f"SELECT body, {output} FROM bookings LEFT JOIN notes USING (code) LIMIT 100"
    with ExitStack() as sessions:
        for index in range(12):
            session = cluster.open_connection()
            sessions.callback(session.close)
            session.execute(
                f"BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE page CURSOR FOR {query}"
            )
            try:
                for _ in range(2):
                    assert session.execute("FETCH 10 page").rowcount == 10
            except psycopg.errors.OutOfMemory as error:
                raise AssertionError(f"cursor {index} exceeds total_memory_limit") from error
