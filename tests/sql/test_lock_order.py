"""A serializable locking query locks its rows in the order of ORDER BY, whatever it scans."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest
from holdfast_tools.cluster import wait_until

SCHEMA = """
    DROP TABLE IF EXISTS coach, train;
    CREATE TABLE train (id int PRIMARY KEY);
    CREATE TABLE coach (id int PRIMARY KEY, code int UNIQUE, train_id int, name text, sold int);
    CREATE INDEX ON coach (train_id);
    INSERT INTO train VALUES (1);
    INSERT INTO coach VALUES (1, 1, 1, 'C', 0), (2, 2, 1, 'B', 0), (3, 3, 1, 'A', 0)"""
SOURCES = [
    "coach WHERE id IN (1, 2, 3)",
    "coach WHERE code IN (1, 2, 3)",
    "coach WHERE train_id = 1",
    "coach WHERE (id = 1 OR code = 2 OR id = 3)",
    "coach WHERE id IN (SELECT generate_series(1, 3))",
    "train JOIN coach ON train_id = train.id WHERE train.id = 1",
]


@pytest.mark.parametrize("source", SOURCES)
def test_a_waiting_query_has_locked_only_the_earlier_rows(server_uris, source):
    uri = server_uris[-1]
    with (
        psycopg.connect(uri, autocommit=True) as monitor,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(uri, autocommit=True) as waiter,
        psycopg.connect(uri) as holder,
    ):
        monitor.execute(SCHEMA)
        holder.execute("UPDATE coach SET sold = 1 WHERE id = 2")
        future = executor.submit(
            waiter.execute, f"SELECT name, sold FROM {source} ORDER BY name FOR UPDATE OF coach"
        )
        wait_until(lambda: monitor.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        free_rows = monitor.execute("SELECT name FROM coach FOR UPDATE SKIP LOCKED").fetchall()
        holder.commit()
        assert future.result().fetchall() == [("A", 0), ("B", 1), ("C", 0)]
        assert free_rows == [("C",)]


@pytest.mark.parametrize("source", SOURCES)
def test_equal_queries_whose_filter_changes_do_not_deadlock(server_uris, source):
    def run_transactions(seed):
        random = Random(seed)
        with psycopg.connect(server_uris[-1]) as connection:
            for _ in range(100):
                if seed % 2 == 0:
                    query = (
                        f"SELECT FROM {source} AND sold % 2 = 0 ORDER BY name FOR UPDATE OF coach"
                    )
                    connection.execute(query)
                for coach_id in sorted(random.sample([1, 2, 3], 2), reverse=True):
                    connection.execute("UPDATE coach SET sold = sold + 1 WHERE id = %s", [coach_id])
                connection.commit()

    with psycopg.connect(server_uris[-1], autocommit=True) as connection:
        connection.execute(SCHEMA)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(run_transactions, range(4)))
        assert connection.execute("SELECT sum(sold) FROM coach").fetchall() == [(800,)]


def test_equal_queries_whose_sort_key_changes_do_not_deadlock(server_uris):
    def run_transactions(_):
        query = "SELECT id FROM coach WHERE id IN (1, 2, 3) ORDER BY sold FOR UPDATE"
        with psycopg.connect(server_uris[-1]) as connection:
            for _ in range(100):
                first_row = connection.execute(query).fetchone()
                connection.execute("UPDATE coach SET sold = sold + 1 WHERE id = %s", first_row)
                connection.execute("SELECT * FROM pg_locks")
                connection.commit()

    with psycopg.connect(server_uris[-1], autocommit=True) as connection:
        connection.execute(SCHEMA)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_transactions, range(4)))


def test_the_holder_of_the_first_row_passes_an_equal_query_that_waits_for_it(server_uris):
    query = "SELECT name FROM coach WHERE id IN (1, 2, 3) ORDER BY name FOR UPDATE"
    with (
        psycopg.connect(server_uris[-1], autocommit=True) as waiter,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(server_uris[-1]) as holder,
    ):
        waiter.execute(SCHEMA)
        holder.execute("SELECT FROM coach WHERE id = 3 FOR UPDATE")
        future = executor.submit(waiter.execute, query)
        wait_until(lambda: holder.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        rows = holder.execute(query).fetchall()
        holder.commit()
        assert rows == future.result().fetchall() == [("A",), ("B",), ("C",)]


@pytest.mark.parametrize("held_id", [3, 100, 1400])
def test_index_scan_lets_the_holder_of_a_row_change_its_key(server_uris, held_id):
    uri = server_uris[-1]
    query = "SELECT id FROM coach WHERE train_id = 1 FOR UPDATE"
    with (
        psycopg.connect(uri, autocommit=True) as monitor,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(uri) as waiter,
        psycopg.connect(uri) as holder,
    ):
        monitor.execute(SCHEMA)
        monitor.execute(
            "INSERT INTO coach SELECT n, n, 1 + n / 1501 FROM generate_series(4, 20000) n"
        )
        assert "coach_train_id_idx" in str(monitor.execute(f"EXPLAIN {query}").fetchall())
        holder.execute("UPDATE coach SET sold = 1 WHERE id = %s", [held_id])
        future = executor.submit(waiter.execute, query)
        wait_until(lambda: monitor.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        holder.execute("UPDATE coach SET train_id = 9 WHERE id = %s", [held_id])
        holder.commit()
        assert {row_id for (row_id,) in future.result()} == set(range(1, 1501)) - {held_id}
