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


@pytest.mark.xfail(raises=AssertionError, reason="a window operator cannot save its state")
def test_a_window_above_a_locking_subquery_locks_only_fetched_rows(cluster):
    query = "SELECT id FROM berth FOR UPDATE SKIP LOCKED"
    with cluster.open_connection() as reader, cluster.open_connection() as observer:
        observer.execute("CREATE TABLE berth AS SELECT generate_series(1, 3) AS id")
        observer.commit()
        with reader.transaction():
            reader.execute(
                f"DECLARE berths CURSOR FOR SELECT row_number() OVER () FROM ({query}) q"
            )
            reader.execute("FETCH berths")
            assert observer.execute(query).fetchall() == [(2,), (3,)]
