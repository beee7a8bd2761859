"""A node that needs a data copy has no space for it beside its old data."""

from pathlib import Path

import pytest
from disk_faults import (
    COPY_MESSAGE,
    invert_bytes,
    limit_disk_capacity,
    measure_used_size,
    preload_injector,
)
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import (
    expect_log_text,
    fetch_role,
    measure_file_size,
    start_without_waiting,
    wait_until_settled,
)

TABLE_SIZE_MIB = 48


@pytest.fixture
def create_outdated_node(create_cluster, monkeypatch):
    """A function that stops the standby until the primary has recycled the WAL that it needs."""
    preload_injector(monkeypatch)

    def create_node(spare_count, is_corrupt):
        cluster = create_cluster(spares=spare_count)
        cluster.restart_with_node_options(
            wal_retention_size="1MB", checkpoint_wal_size="4MB", disk_reserve="4MB"
        )
        table = LargeTable(cluster, TABLE_SIZE_MIB)
        node = cluster.find_node("standby")
        wait_until(lambda: measure_file_size(node, "data") > TABLE_SIZE_MIB << 20)
        cluster.kill_node("standby")
        wait_until(lambda: fetch_role(cluster, node) == "down")
        for path in Path(node.data_directory).glob("wal-*.spare"):
            path.unlink()
        if is_corrupt:
            invert_bytes(Path(node.data_directory, "data"), [20, 4096 + 20])  # Both superblocks.
        limit_disk_capacity(node, measure_used_size(node) + (24 << 20))

        primary_directory = Path(cluster.find_node("primary").data_directory)
        needed_paths = list(primary_directory.glob("wal-*[0-9]"))

        def write_and_check_wal():
            with cluster.open_connection() as connection:
                connection.execute(
                    "BEGIN; UPDATE large SET version = 1 WHERE key < 20000; ROLLBACK"
                )
            return not any(path.exists() for path in needed_paths)

        wait_until(write_and_check_wal, timeout_s=120)
        return cluster, table, node

    return create_node


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_old_data_makes_room_if_two_nodes_have_its_commits(create_outdated_node, is_corrupt):
    cluster, table, node = create_outdated_node(spare_count=1, is_corrupt=is_corrupt)
    with expect_log_text(cluster, node, "removing the old data", COPY_MESSAGE):
        cluster.start_processes()
    wait_until_settled(cluster)
    table.check_content()


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_the_second_copy_of_the_commits_is_kept(create_outdated_node, is_corrupt):
    cluster, table, node = create_outdated_node(spare_count=0, is_corrupt=is_corrupt)
    data_size = measure_file_size(node, "data")
    with start_without_waiting(cluster):
        log_path = cluster.get_log_path(node)
        wait_until(lambda: "the old data may still be needed" in log_path.read_text())
        assert measure_file_size(node, "data") >= data_size
        limit_disk_capacity(node, 1 << 30)
        wait_until_settled(cluster)
    table.check_content()
