"""A commit is acknowledged only with a standby, and its reported outcome is final."""

import itertools
import signal
import time

import psycopg
import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from postgres_tools import query_column, start_call

LIST_SALES = "SELECT sale_id FROM sales ORDER BY sale_id"


def connect_and_create_sales(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY)")
    return connection


def test_commit_without_a_standby_is_refused_after_five_seconds(create_cluster):
    cluster = create_cluster(spares=0)
    connection = connect_and_create_sales(cluster)
    connection.execute("INSERT INTO sales VALUES (1)")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO sales VALUES (2)")

    cluster.kill_node("standby")
    assert not cluster.fetch_pair().in_sync
    connection.execute("INSERT INTO sales VALUES (3)")
    assert query_column(connection, LIST_SALES) == [1, 2, 3]
    start_time = time.monotonic()
    with pytest.raises(psycopg.Error) as refusal:
        connection.execute("COMMIT")
    assert refusal.value.sqlstate == "40000"
    assert 5 <= time.monotonic() - start_time < 6.5
    assert query_column(connection, LIST_SALES) == [1]

    cluster.kill_node("primary")
    cluster.start_processes()
    assert query_column(cluster.open_connection(), LIST_SALES) == [1]


def test_waiting_commit_succeeds_when_the_standby_returns(create_cluster):
    cluster = create_cluster(spares=0)
    connection = connect_and_create_sales(cluster)
    cluster.kill_node("standby")
    insert = start_call(connection.execute, "INSERT INTO sales VALUES (1)")
    time.sleep(0.5)
    assert not insert.done()
    assert query_column(cluster.open_connection(), LIST_SALES) == []

    cluster.start_processes()
    insert.result(timeout=10)
    cluster.kill_node("primary")
    assert query_column(connection, LIST_SALES) == [1]


def test_commits_in_progress_are_atomic_under_sigkill_of_every_node(cluster):
    writer_count = 8
    connect_and_create_sales(cluster).close()
    acknowledged_ids = []

    def insert_until_failure(first_id):
        """Return the id whose outcome is unknown."""
        with cluster.open_connection() as connection:
            for sale_id in itertools.count(first_id, writer_count):
                try:
                    connection.execute("INSERT INTO sales VALUES (%s), (%s)", [sale_id, -sale_id])
                except psycopg.Error:
                    return sale_id
                acknowledged_ids.append(sale_id)

    writers = [start_call(insert_until_failure, 1 + index) for index in range(writer_count)]
    wait_until(lambda: len(acknowledged_ids) > 1000, timeout_s=30 * SLOWDOWN_FACTOR)
    for node in cluster.fetch_pair().nodes:
        node.send_signal(signal.SIGKILL)
    cluster.start_processes()

    unknown_ids = {writer.result(timeout=40) for writer in writers}
    stored_ids = set(query_column(cluster.open_connection(), LIST_SALES))
    assert stored_ids == {-sale_id for sale_id in stored_ids}
    assert {abs(sale_id) for sale_id in stored_ids} - unknown_ids == set(acknowledged_ids)
