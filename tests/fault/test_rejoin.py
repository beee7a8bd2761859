"""Large sessions and bulk writes keep no follower out of the pair, and stall no other session."""

import time
from contextlib import contextmanager
from threading import Event

import pytest
from disk_faults import STALL, Operation, delay_disk_operations, inject_disk_fault, preload_injector
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from large_table import LargeTable
from node_tools import kill_and_restart, make_case, wait_until_settled
from postgres_tools import start_call

MAX_STALL_S = 3 * SLOWDOWN_FACTOR
BULK_INSERT = "INSERT INTO archive SELECT repeat(md5(n::text), 32) FROM generate_series(1, {}) n"


@contextmanager
def check_latency(cluster, statement):
    """Repeat `statement` in another session during the block, and check its longest duration."""
    connection, is_finished = cluster.open_connection(), Event()

    def measure_max_duration():
        max_duration_s = 0
        while not is_finished.wait(0.01):
            start_time = time.monotonic()
            connection.execute(statement)
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
        return max_duration_s

    call = start_call(measure_max_duration)
    try:
        yield
    finally:
        is_finished.set()
    assert call.result(timeout=60) < MAX_STALL_S


def open_large_cursor(cluster, megabyte_count):
    connection = cluster.open_connection()
    connection.execute(
        f"""BEGIN; DECLARE report CURSOR WITH HOLD FOR SELECT n, repeat('x', 10000)
            FROM generate_series(1, {100 * megabyte_count}) n; COMMIT"""
    )
    return connection


def count_catch_ups(cluster, primary):
    return cluster.get_log_path(primary).read_text().count("catches up from the WAL")


def limit_follower_bandwidth(cluster, megabits_per_second):
    followers = [node.name for node in cluster.fetch_pair().nodes if node.role != "primary"]
    cluster.network.limit_bandwidth(followers, megabits_per_second)


@pytest.mark.parametrize("holder", ["cursor", "reply", "settings", "snapshot"])
def test_standby_rejoins_beside_a_session_that_exceeds_the_frame_buffer(create_cluster, holder):
    cluster = create_cluster(spares=0)
    writer, reader = cluster.open_connection(), cluster.open_connection()
    writer.execute("CREATE TABLE documents (body text)")
    if holder == "cursor":
        reader = open_large_cursor(cluster, 40)
        check, expected_value = "MOVE 3999 FROM report; FETCH report", 4000
    elif holder == "reply":
        reader.execute("SELECT repeat('x', 40000000)")
        check, expected_value = "SELECT 1", 1
    elif holder == "settings":
        reader.execute(
            """SELECT count(set_config('app.key' || n, repeat('x', 60000), false))
               FROM generate_series(1, 600) n"""
        )
        check, expected_value = "SELECT length(current_setting('app.key600'))", 60000
    else:
        writer.execute("INSERT INTO documents VALUES (repeat('x', 40000000))")
        reader.execute("BEGIN READ ONLY; SELECT count(*) FROM documents")
        writer.execute("DELETE FROM documents")
        check, expected_value = "SELECT body = repeat('x', 40000000) FROM documents", True

    # The second node to restart gets the session from the first, which had it only from images.
    for _ in range(2):
        kill_and_restart(cluster, "primary")
    writer.execute("INSERT INTO documents VALUES ('')")
    for statement in check.split("; "):
        cursor = reader.execute(statement)
    assert cursor.fetchone()[0] == expected_value


@pytest.mark.parametrize(
    "megabyte_count", [make_case(100, is_default=True), make_case(1000, is_default=False)]
)
def test_images_for_the_spare_do_not_stall_commits(networked_cluster, megabyte_count):
    cluster = networked_cluster
    reader = open_large_cursor(cluster, megabyte_count)
    reader.execute("CREATE TABLE sales (sale_id int)")
    cluster.wait_until_all_nodes_follow()
    # The images take 4 s to reach the standby.
    limit_follower_bandwidth(cluster, 2 * megabyte_count)
    spare, epoch = cluster.find_node("spare"), cluster.fetch_pair().epoch
    with check_latency(cluster, "INSERT INTO sales VALUES (1)"):
        cluster.kill_processes(spare.name)
        cluster.start_process(spare.name)
        wait_until(lambda: cluster.fetch_node_status(spare.name).get("has_volatile_state"), 120)
    assert cluster.fetch_pair().epoch == epoch
    for _ in range(2):
        cluster.wait_until_in_sync()
        cluster.kill_processes(cluster.find_node("primary").name)
    assert cluster.find_node("primary").name == spare.name
    reader.execute(f"MOVE {100 * megabyte_count - 1} FROM report")
    assert reader.execute("FETCH report").fetchone()[0] == 100 * megabyte_count


def test_bulk_write_on_a_slow_link_does_not_withhold_replies(networked_cluster):
    connection = networked_cluster.open_connection()
    connection.execute("CREATE TABLE archive (note text)")
    limit_follower_bandwidth(networked_cluster, 50)
    with check_latency(networked_cluster, "SELECT 1"):
        connection.execute(BULK_INSERT.format(35_000))


def test_script_that_changes_large_settings_waits_for_the_stream(networked_cluster):
    connection = networked_cluster.open_connection()
    connection.execute(
        """SELECT count(set_config('app.key' || n, repeat('x', 60000), false))
           FROM generate_series(1, 16) n"""
    )
    limit_follower_bandwidth(networked_cluster, 400)
    with check_latency(networked_cluster, "SELECT 1"):
        connection.execute("SET app.step = 1; SELECT pg_sleep(0.001);" * 300)


@pytest.mark.parametrize("load", ["insert", "reads"])
def test_spare_is_admitted_under_a_load_that_saturates_its_link(networked_cluster, load):
    cluster = networked_cluster
    writer = cluster.open_connection()
    writer.execute("CREATE TABLE archive (note text); CREATE TABLE sales (sale_id int)")
    writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    limit_follower_bandwidth(cluster, 200)
    statement = BULK_INSERT.format(300_000) if load == "insert" else "SELECT repeat('x', 200000)"
    is_finished = Event()

    def run_load(connection):
        connection.execute("BEGIN")
        while not is_finished.is_set():
            connection.execute(statement)

    connections = [cluster.open_connection() for _ in range(1 if load == "insert" else 40)]
    load_calls = [start_call(run_load, connection) for connection in connections]
    try:
        time.sleep(1)
        cluster.kill_processes(cluster.find_node("standby").name)
        start_time = time.monotonic()
        writer.execute("COMMIT")
        assert time.monotonic() - start_time < MAX_STALL_S
        assert not [call.exception() for call in load_calls if call.done()]
    finally:
        is_finished.set()


def test_nobody_waits_for_a_follower_with_a_stalled_disk(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE archive (note text)")
    with inject_disk_fault(cluster.find_node("standby"), Operation.ALL, STALL):
        insertion = start_call(connection.execute, "BEGIN; " + BULK_INSERT.format(60_000))
        insertion.result(timeout=20 * SLOWDOWN_FACTOR)
        start_time = time.monotonic()
        for _ in range(10):
            connection.execute("SELECT 1")
        assert time.monotonic() - start_time < MAX_STALL_S


def test_spare_that_falls_behind_keeps_its_sessions(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="8MB")
    table = LargeTable(cluster, size_mib=12)
    wait_until_settled(cluster)
    primary, spare = cluster.find_node("primary"), cluster.find_node("spare")
    connection = cluster.open_connection()
    with delay_disk_operations(spare, Operation.READ, 1000):
        connection.execute("UPDATE large SET version = version + 1")
        for _ in range(250):
            connection.execute("SELECT repeat('x', 200000)")
        # The standby must have the frames that the spare lacks, too.
        cluster.kill_node("primary")
        primary = wait_until(lambda: (node := cluster.find_node("primary")) != primary and node)
    cluster.wait_until_in_sync()
    assert count_catch_ups(cluster, primary) == 0
    table.increment_expected_versions()
    table.check_content()
