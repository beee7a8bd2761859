"""The queries that still lock rows earlier than PostgreSQL does."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from holdfast_tools.cluster import wait_until

FREE_SEATS = "SELECT id FROM seat ORDER BY id FOR UPDATE SKIP LOCKED"


def test_a_cursor_with_a_join_above_its_locking_subquery_locks_only_fetched_rows(server_uris):
    with psycopg.connect(server_uris[-1]) as first, psycopg.connect(server_uris[-1]) as second:
        first.execute("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1), (2)")
        first.commit()
        first.execute(
            f"DECLARE seats CURSOR FOR SELECT id FROM ({FREE_SEATS}) free"
            " LEFT JOIN LATERAL generate_series(id, id) copy ON true"
        )
        first.execute("FETCH 1 FROM seats")
        assert second.execute(FREE_SEATS).fetchall() == [(2,)]


@pytest.mark.xfail(
    raises=AssertionError, reason="two-phase locking locks as it scans, before a sort"
)
def test_a_serializable_query_locks_rows_in_the_order_of_order_by(server_uris):
    uri = server_uris[-1]
    with (
        psycopg.connect(uri, autocommit=True) as monitor,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(uri, autocommit=True) as second,
        psycopg.connect(uri) as first,
    ):
        monitor.execute("CREATE TABLE coach (id int PRIMARY KEY, name text)")
        monitor.execute("INSERT INTO coach VALUES (1, 'B'), (2, 'A')")
        first.execute("SELECT FROM coach WHERE id = 2 FOR UPDATE")
        query = "SELECT id FROM coach WHERE id IN (1, 2) ORDER BY name FOR UPDATE"
        future = executor.submit(second.execute, query)
        wait_until(lambda: monitor.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        rows = monitor.execute(
            "SELECT id FROM coach WHERE id = 1 FOR UPDATE SKIP LOCKED"
        ).fetchall()
        first.rollback()
        future.result()
        assert rows == [(1,)]
