"""Tables that are much larger than the buffer pool."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from holdfast_tools.cluster import wait_until

ROW_COUNT = 300_000  # About 100 MB.
HOT_QUERY = "SELECT sum(balance) FROM generate_series(1, 8000, 10) n JOIN accounts ON id = n"
SCAN_QUERY = "SELECT count(*), sum(balance) FROM accounts WHERE note <> ''"


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    cluster.restart_with_node_options(workers="2")
    cluster.open_connection().execute(
        f"""CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int, note text);
        INSERT INTO accounts SELECT n, n % 1000, 0, repeat('n', 300)
            FROM generate_series(1, {ROW_COUNT}) n;
        CREATE INDEX ON accounts (branch)"""
    )
    return cluster


def count_misses(node):
    return int(node.fetch_status()["buffer_pool"]["miss_count"])


def test_reads_beside_writes_see_a_snapshot(cluster):
    stop_event = threading.Event()

    def transfer_within_branches():
        generator = random.Random(1)
        connection = cluster.open_connection()
        while not stop_event.is_set():
            branch = generator.randint(1, 5)
            source, target = (branch + 1000 * n for n in generator.sample(range(300), 2))
            connection.execute(
                """UPDATE accounts SET balance = balance + CASE id WHEN %(source)s THEN -1
                ELSE 1 END WHERE id IN (%(source)s, %(target)s)""",
                {"source": source, "target": target},
            )

    reader = cluster.open_connection()
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(transfer_within_branches)
        try:
            for index in range(15):
                assert reader.execute(SCAN_QUERY).fetchone() == (ROW_COUNT, 0)
                branch_query = f"{SCAN_QUERY} AND branch = {1 + index % 5}"
                assert reader.execute(branch_query).fetchone() == (300, 0)
        finally:
            stop_event.set()
        writer.result()
    assert reader.execute("SELECT max(balance) FROM accounts").fetchone()[0] > 0


def test_scans_leave_the_hot_pages_on_both_members(cluster):
    connection = cluster.open_connection()

    def count_hot_misses(node):
        initial_count = count_misses(node)
        connection.execute(HOT_QUERY)
        return count_misses(node) - initial_count

    primary = cluster.find_node("primary")
    connection.execute(SCAN_QUERY)
    for _ in range(5):
        wait_until(lambda: count_hot_misses(primary) == 0)
    for _ in range(3):
        connection.execute(SCAN_QUERY)
    # The hot rows fill about 350 leaves.
    assert count_hot_misses(primary) <= 10
    standby = cluster.find_node("standby")
    cluster.kill_node("primary")
    connection.execute(f"EXPLAIN {HOT_QUERY}")  # The new primary samples the table.
    assert count_hot_misses(standby) <= 10
