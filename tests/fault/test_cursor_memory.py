"""An open cursor with a small LIMIT uses little of total_memory_limit."""

from contextlib import ExitStack

import psycopg
import pytest


@pytest.mark.parametrize("output", ["gen_random_uuid()", "nextval('calls')"])
def test_hash_tables_of_open_cursors_fit_the_memory_limit(cluster, output):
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
