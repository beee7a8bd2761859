"""Locking cursors lock the rows that they return. ORACLE_SEEDS=100:500 selects other seeds."""

import os

import pytest
from holdfast_tools.cluster import run_cluster, run_holdfast
from sql_oracle.locking_cursors import check_locking_cursors

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:3").split(":")))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), spares=0) as cluster:
        yield cluster


@pytest.mark.parametrize("seed", SEEDS)
def test_a_cursor_locks_exactly_the_fetched_rows(cluster, seed):
    def change_primary():
        run_holdfast("switchover", "--all", "--data-dir", cluster.directory).check_returncode()
        cluster.wait_until_in_sync()

    check_locking_cursors(cluster.uri, seed, cursor_count=100, change_primary=change_primary)


def test_a_large_hash_table_keeps_its_rows_across_fetches_and_a_switchover(cluster):
    with cluster.open_connection() as reader, reader.transaction():
        reader.execute("CREATE TABLE cabin AS SELECT generate_series(1, 300) AS id")
        reader.execute(
            "DECLARE cabins CURSOR FOR SELECT id, n, time FROM (TABLE cabin FOR UPDATE) locked"
            " LEFT JOIN (SELECT n, to_timestamp(0)::text AS time FROM generate_series(1, 9000) n)"
            " numbers ON n / 2 = id"
        )
        rows = reader.execute("FETCH cabins").fetchall()
        rows += reader.execute("FETCH 2 cabins").fetchall()
        run_holdfast("switchover", "--all", "--data-dir", cluster.directory).check_returncode()
        # A table that is built again has other times.
        reader.execute("SET LOCAL TimeZone = 'Asia/Tokyo'")
        while batch := reader.execute("FETCH 7 cabins").fetchall():
            rows += batch
    assert rows == [(n // 2, n, rows[0][2]) for n in range(2, 602)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, lag(note) OVER () FROM ({}) free",
        "WITH free AS ({}) TABLE free UNION ALL TABLE free",
    ],
)
def test_a_buffer_that_outgrows_a_pause_keeps_its_rows(cluster, query):
    query = query.format(
        "SELECT id, repeat(id::text, 9000) AS note FROM berth ORDER BY id FOR UPDATE"
    )
    with cluster.open_connection() as reader, reader.transaction(force_rollback=True):
        reader.execute("CREATE TABLE berth AS SELECT generate_series(1, 30) AS id")
        reader.execute(f"DECLARE berths CURSOR FOR {query}")
        rows = []
        while batch := reader.execute("FETCH berths").fetchall():
            rows += batch
            if len(rows) == 20:
                run_holdfast(
                    "switchover", "--all", "--data-dir", cluster.directory
                ).check_returncode()
                cluster.wait_until_in_sync()
        assert rows == reader.execute(query).fetchall()


def test_a_window_above_a_locking_subquery_locks_only_fetched_rows(cluster):
    query = "SELECT id FROM couchette FOR UPDATE SKIP LOCKED"
    with cluster.open_connection() as reader, cluster.open_connection() as observer:
        observer.execute("CREATE TABLE couchette AS SELECT generate_series(1, 3) AS id")
        with reader.transaction():
            reader.execute(f"DECLARE free CURSOR FOR SELECT row_number() OVER () FROM ({query}) q")
            reader.execute("FETCH free")
            assert observer.execute(query).fetchall() == [(2,), (3,)]


def test_a_window_over_large_rows_locks_only_fetched_rows(cluster):
    query = "SELECT id, repeat('x', 70000) AS note FROM bunk FOR UPDATE SKIP LOCKED"
    with cluster.open_connection() as reader, cluster.open_connection() as observer:
        observer.execute("CREATE TABLE bunk AS SELECT generate_series(1, 3) AS id")
        observer.commit()
        with reader.transaction():
            reader.execute(f"DECLARE bunks CURSOR FOR SELECT lag(note) OVER () FROM ({query}) q")
            reader.execute("FETCH bunks")
            assert observer.execute(query).rowcount == 2
