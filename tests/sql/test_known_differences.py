"""Wrong answers that the README's known issues describe."""

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="a known issue in README.md")


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        yield connection
        connection.rollback()


def test_stable_default_of_a_large_copy_reads_one_snapshot(connection, server_uris):
    with psycopg.connect(server_uris[1], autocommit=True) as writer:
        writer.execute(
            """CREATE TABLE rates AS SELECT 1 AS rate;
            CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql STABLE AS 'TABLE rates';
            CREATE TABLE imports (id serial, rate int DEFAULT get_rate(), line text)"""
        )
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        with connection.cursor().copy("COPY imports (line) FROM STDIN") as copy:
            for _ in range(3000):
                copy.write_row(["x" * 1000])
            wait_until(lambda: query_value(writer, "SELECT last_value > 1 FROM imports_id_seq"))
            writer.execute("UPDATE rates SET rate = 2")
            copy.write_row(["last"])
    assert query_column(connection, "SELECT DISTINCT rate FROM imports") == [1]
