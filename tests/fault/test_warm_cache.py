"""A new primary has the old primary's pages in memory, also those that are only read."""

import random
import time

import pytest
from holdfast_tools.cluster import wait_until
from large_table import LargeTable, make_payload
from node_tools import kill_and_restart, make_case, wait_until_settled

BUFFER_POOL_MIB = 16
HOT_KEY_COUNT = 1000  # Each is in a page of its own; together they fill half of the buffer pool.
LOOKUP_COUNT = 3000
COLD_LOOKUP_INTERVAL = 20


def fetch_counters(node):
    counters = node.fetch_status()["buffer_pool"]
    return counters["hit_count"], counters["miss_count"]


def wait_until_loaded(node):
    """A node that has just joined loads the primary's pages in the background."""

    def is_pool_full():
        pool = node.fetch_status()["buffer_pool"]
        return pool["resident_page_count"] >= 0.99 * pool["capacity_page_count"]

    wait_until(is_pool_full)


@pytest.mark.parametrize("spare_count", [1, make_case(0, is_default=False)])
def test_hit_ratio_survives_takeovers(create_cluster, spare_count):
    """With a spare, the successors are the first standby, the first spare and a restarted node."""
    cluster = create_cluster(spares=spare_count, buffer_pool=f"{BUFFER_POOL_MIB}MB")
    table = LargeTable(cluster, size_mib=3 * BUFFER_POOL_MIB)
    hot_keys = table.keys[:: len(table.keys) // HOT_KEY_COUNT]
    generator = random.Random(1)
    connection = cluster.open_connection()

    def measure_hit_percentage(node, initial_counters):
        for index in range(LOOKUP_COUNT):
            key = generator.choice(hot_keys if index % COLD_LOOKUP_INTERVAL else table.keys)
            rows = connection.execute("SELECT payload FROM large WHERE key = %s", [key]).fetchall()
            assert rows == [(make_payload(key),)]
        hit_count, miss_count = (
            count - initial for count, initial in zip(fetch_counters(node), initial_counters)
        )
        return 100 * hit_count / (hit_count + miss_count)

    primary = cluster.find_node("primary")
    for _ in range(3):
        measure_hit_percentage(primary, fetch_counters(primary))
    for _ in range(2 + spare_count):
        percentage_before = measure_hit_percentage(primary, fetch_counters(primary))
        primary = cluster.find_node("standby")
        wait_until_loaded(primary)
        initial_counters = fetch_counters(primary)
        kill_and_restart(cluster, "primary")
        percentage_after = measure_hit_percentage(primary, initial_counters)
        print(f"{primary.name}: {percentage_before:.2f}% before, {percentage_after:.2f}% after")
        assert percentage_after >= percentage_before - 1
        wait_until_settled(cluster)


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_values_on_overflow_pages_stay_cached(create_cluster, restarts_standby):
    cluster = create_cluster(spares=0, buffer_pool=f"{BUFFER_POOL_MIB}MB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seat_maps (id int PRIMARY KEY, layout text)")
        connection.execute(
            "INSERT INTO seat_maps SELECT n, repeat('x', 8000) FROM generate_series(1, 600) n"
        )
    LargeTable(cluster, size_mib=3 * BUFFER_POOL_MIB)
    connection = cluster.open_connection()

    def count_misses(node):
        initial_count = fetch_counters(node)[1]
        connection.execute("SELECT max(md5(layout)) FROM seat_maps")
        return fetch_counters(node)[1] - initial_count

    primary = cluster.find_node("primary")
    assert count_misses(primary) >= 300
    wait_until(lambda: count_misses(primary) == 0)
    if restarts_standby:
        kill_and_restart(cluster, "standby")
    standby = cluster.find_node("standby")
    wait_until(lambda: standby.fetch_status()["ready"])

    # The standby counts a miss for each value that it loads.
    wait_until(lambda: fetch_counters(standby)[1] >= 300)
    kill_and_restart(cluster, "primary")
    assert count_misses(standby) <= 60


def count_statement_misses(connection, node, statement):
    initial_count = fetch_counters(node)[1]
    connection.execute(statement)
    return fetch_counters(node)[1] - initial_count


def test_value_of_many_megabytes_stays_cached(create_cluster):
    cluster = create_cluster(spares=0, buffer_pool=f"{BUFFER_POOL_MIB}MB")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE files (content bytea)")
    connection.execute("INSERT INTO files VALUES (%b)", [random.Random(1).randbytes(5_000_000)])
    LargeTable(cluster, size_mib=3 * BUFFER_POOL_MIB)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    statement = "SELECT md5(content) FROM files"
    assert count_statement_misses(connection, primary, statement) > 0
    wait_until(lambda: count_statement_misses(connection, primary, statement) == 0)
    time.sleep(1)
    kill_and_restart(cluster, "primary")
    connection.execute("SELECT count(*) FROM files WHERE false")
    assert count_statement_misses(connection, standby, statement) == 0


@pytest.mark.parametrize("value_size", [8000, 200_000])
def test_hot_values_stay_cached_beside_cold_ones(create_cluster, value_size):
    """A worker thread reads the smaller values, and the write thread the larger ones."""
    cluster = create_cluster(spares=0, buffer_pool=f"{BUFFER_POOL_MIB}MB")
    connection = cluster.open_connection()
    hot_count = 2_000_000 // value_size
    connection.execute("CREATE TABLE maps (id int PRIMARY KEY, layout text)")
    connection.execute(
        f"INSERT INTO maps SELECT n, repeat('x', {value_size})"
        f" FROM generate_series(0, {21 * hot_count}) n"
    )

    def make_read(group):
        ids = f"id >= {group * hot_count} AND id < {(group + 1) * hot_count}"
        return f"SELECT max(md5(layout)) FROM maps WHERE {ids}"

    for group in [*range(1, 21)] * 2:
        connection.execute(f"{make_read(0)}; {make_read(0)}; {make_read(group)}")
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    assert count_statement_misses(connection, primary, make_read(0)) == 0
    time.sleep(1)
    kill_and_restart(cluster, "primary")
    assert count_statement_misses(connection, standby, make_read(0)) <= hot_count // 4
