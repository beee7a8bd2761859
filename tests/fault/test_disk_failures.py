"""A disk that stalls, fills or fails costs one node and no transaction."""

import errno
import os
import shutil
import time

import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from history_checker import REFUSAL_SQLSTATE, Allowances
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import (
    ROLES,
    expect_log_text,
    fetch_role,
    make_case,
    measure_file_size,
    promote_node,
    wait_until_settled,
)
from recorded_workload import run_recorded_workload

FAULTS = {
    "stall": (Operation.ALL, STALL),
    "sync_stall": (Operation.SYNC, STALL),
    "read_stall": (Operation.READ, STALL),
    "full_disk": (Operation.WRITE, errno.ENOSPC),
    "write_error": (Operation.WRITE, errno.EIO),
    "sync_error": (Operation.SYNC, errno.EIO),
    "read_error": (Operation.READ, errno.EIO),
}
DEFAULT_CASES = {
    ("primary", "stall"),
    ("primary", "full_disk"),
    ("standby", "sync_stall"),
}
WAL_SEGMENT_SIZE = 16 << 20


@pytest.mark.parametrize(
    "role, fault",
    [
        make_case(role, fault, is_default=(role, fault) in DEFAULT_CASES)
        for role in ROLES
        for fault in FAULTS
    ],
)
def test_node_with_a_failed_disk_is_replaced(create_cluster, monkeypatch, role, fault):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="8MB")
    table = LargeTable(cluster, size_mib=12)
    operations, error_number = FAULTS[fault]
    node = cluster.find_node(role)
    with run_recorded_workload(cluster.open_connection) as workload:
        connection = cluster.open_connection()
        connection.execute("BEGIN")
        connection.execute("UPDATE large SET version = version + 1 WHERE key < 1000")

        with inject_disk_fault(node, operations, error_number) as wait_until_triggered:
            # The table exceeds the buffer pool, so every node reads and writes pages.
            connection.execute("UPDATE large SET version = version + 1 WHERE key >= 1000")
            wait_until_triggered()
            connection.execute("COMMIT")
            wait_until(lambda: fetch_role(cluster, node) not in ("primary", "standby"))
            if error_number != STALL:
                wait_until(lambda: fetch_role(cluster, node) == "down")
                assert os.strerror(error_number) in cluster.get_log_path(node).read_text()
            workload.wait_for_progress()

        cluster.start_processes()
        promote_node(cluster, node)
    table.increment_expected_versions()
    table.check_content()


def test_wal_for_an_absent_follower_is_bounded(create_cluster):
    retention_size, checkpoint_wal_size = 16 << 20, 8 << 20
    # Three segments are partly needed or prepared: the first, the last and the next.
    max_size = retention_size + checkpoint_wal_size + 3 * WAL_SEGMENT_SIZE
    cluster = create_cluster(buffer_pool="32MB")
    cluster.restart_with_node_options(
        wal_retention_size=str(retention_size), checkpoint_wal_size=str(checkpoint_wal_size)
    )
    table = LargeTable(cluster, size_mib=12)
    members = [cluster.find_node("primary"), cluster.find_node("standby")]
    with run_recorded_workload(cluster.open_connection):
        spare = cluster.kill_node("spare")
        for filler in "abcdefghijklmnop":
            table.rewrite_payloads(filler)
        assert members[0].fetch_status()["stream"]["byte_count"] > 2 * max_size
        for node in members:
            wait_until(lambda: measure_file_size(node, "wal-*[0-9]") <= max_size)
            assert measure_file_size(node, "wal-*.spare") <= 9 * WAL_SEGMENT_SIZE
            print(f"{node.name} keeps {measure_file_size(node, 'wal-*') >> 20} MiB of WAL")

        with expect_log_text(cluster, spare, "that node no longer has the WAL"):
            cluster.start_processes()
        promote_node(cluster, spare)
    table.check_content()


@pytest.mark.parametrize(
    "role, disk",
    [
        make_case("primary", "intact", is_default=True),
        make_case("primary", "empty", is_default=False),
        make_case("standby", "intact", is_default=False),
        make_case("standby", "empty", is_default=False),
    ],
)
def test_member_rejoins_before_a_commit_is_refused(create_cluster, role, disk):
    cluster = create_cluster(spares=0, buffer_pool="16MB")
    table = LargeTable(cluster, size_mib=48)
    allowances = Allowances(missing_standby=True)
    with run_recorded_workload(cluster.open_connection, allowances) as workload:
        kill_time = time.monotonic()
        node = cluster.kill_node(role)
        wait_until(lambda: fetch_role(cluster, node) == "down")
        if disk == "empty":
            shutil.rmtree(node.data_directory)
        cluster.start_processes()
        print(f"in sync {time.monotonic() - kill_time:.2f} s after the kill")
        wait_until_settled(cluster)
    assert workload.history.count_errors(REFUSAL_SQLSTATE) == 0
    promote_node(cluster, node)
    table.check_content()
