"""Consecutive takeovers lose no transaction and accumulate no memory or disk space."""

import os
import re
import select
import time
from pathlib import Path

import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, find_serving_process, wait_until
from node_tools import (
    FULL_SUITE_SCALE,
    IS_FULL_SUITE,
    kill_and_restart,
    make_case,
    measure_file_size,
    wait_until_settled,
)
from postgres_tools import query_column, start_call
from recorded_workload import run_recorded_workload

TAKEOVERS_PER_QUARTER = round(50 * FULL_SUITE_SCALE) if IS_FULL_SUITE else 3
TAKEOVER_COUNT = 4 * TAKEOVERS_PER_QUARTER
# The workload's tables grow, and a node allocates memory in huge pages and WAL in 16 MiB segments.
MAX_GROWTH_MIB = {"node memory": 24, "gateway memory": 4, "node disk": 32}


def measure_memory_size(pid):
    return int(re.search(r"VmRSS:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def measure_usage_mib(cluster):
    nodes = cluster.fetch_pair().nodes
    sizes = {
        "node memory": max(measure_memory_size(node.pid) for node in nodes),
        "gateway memory": measure_memory_size(
            find_serving_process(cluster.fetch_status()["gateways"][0]["pid"])
        ),
        "node disk": max(measure_file_size(node, "*") for node in nodes),
    }
    return {name: size >> 20 for name, size in sizes.items()}


def kill_primary(cluster):
    kill_and_restart(cluster, "primary")


def pause_primary(cluster):
    """The same processes go through every takeover, so a leak accumulates."""
    standby = cluster.find_node("standby")
    with cluster.pause_node("primary"):
        wait_until(lambda: standby.fetch_status()["role"] == "primary")


@pytest.mark.long_running
@pytest.mark.parametrize(
    "cause_takeover", [kill_primary, make_case(pause_primary, is_default=False)]
)
@pytest.mark.parametrize("has_quarantine", [False, True] if SLOWDOWN_FACTOR > 1 else [False])
def test_transaction_stays_open_through_consecutive_takeovers(
    create_cluster, monkeypatch, cause_takeover, has_quarantine
):
    # By default ASan delays the reuse of freed memory and stack frames, which resembles a leak.
    # It needs that delay to detect a use after free, so each check has its own case.
    if not has_quarantine:
        asan_options = ":quarantine_size_mb=1:detect_stack_use_after_return=0"
        monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + asan_options)
    cluster = create_cluster(buffer_pool="8MB")
    connection, observer = cluster.open_connection(), cluster.open_connection()
    connection.execute("CREATE TABLE takeovers (number int PRIMARY KEY)")
    list_numbers = "SELECT number FROM takeovers ORDER BY number"
    connection.execute("INSERT INTO takeovers VALUES (0)")
    # A scan of this table by its inserter would deadlock with the waiter; see transactions.md.
    connection.execute("CREATE TABLE uncommitted (number int PRIMARY KEY)")
    connection.execute("BEGIN; SELECT * FROM takeovers WHERE number = 0 FOR UPDATE")
    connection.execute("INSERT INTO uncommitted VALUES (0)")
    # One waits for an explicit row lock, and one for the implicit lock of an insert.
    waiting_deletes = [
        start_call(cluster.open_connection().execute, f"DELETE FROM {table} WHERE number = 0")
        for table in ("takeovers", "uncommitted")
    ]
    cluster.wait_for_lock_waiters(2)
    usages = []
    with run_recorded_workload(cluster.open_connection) as workload:
        start_time = time.monotonic()
        for number in range(1, TAKEOVER_COUNT + 1):
            standby = cluster.find_node("standby")
            cause_takeover(cluster)
            wait_until_settled(cluster)
            assert cluster.find_node("primary").name == standby.name
            connection.execute("INSERT INTO takeovers VALUES (%s)", [number])
            assert query_column(connection, list_numbers) == list(range(number + 1))
            assert query_column(observer, list_numbers) == [0]
            assert not any(delete.done() for delete in waiting_deletes)
            workload.wait_for_progress(round_count=1)
            usages.append(measure_usage_mib(cluster))
        print(f"{TAKEOVER_COUNT} takeovers in {time.monotonic() - start_time:.0f} s")

    connection.execute("COMMIT")
    assert [delete.result(timeout=10).rowcount for delete in waiting_deletes] == [1, 1]
    assert query_column(observer, list_numbers) == list(range(1, TAKEOVER_COUNT + 1))

    quarters = [
        usages[start : start + TAKEOVERS_PER_QUARTER]
        for start in range(0, len(usages), TAKEOVERS_PER_QUARTER)
    ]
    peaks = {
        name: [max(usage[name] for usage in quarter) for quarter in quarters]
        for name in MAX_GROWTH_MIB
    }
    print("peak MiB in each quarter:", peaks)
    for name, (_, second_peak, _, last_peak) in peaks.items():
        if has_quarantine and name.endswith("memory"):
            continue
        assert last_peak - second_peak <= MAX_GROWTH_MIB[name], name


def test_killed_node_leaves_no_process(cluster):
    """A descriptor in the child that frees the memory would delay the node's restart."""
    node = cluster.find_node("primary")
    [child_pid] = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
    assert os.listdir(f"/proc/{child_pid}/fd") == ["0"]
    with open(os.pidfd_open(int(child_pid))) as child:
        cluster.kill_node("primary")
        assert select.select([child], [], [], 30)[0] == [child]
