"""A restarted node loads the hot pages before it is ready or gets a planned handover."""

import signal
from contextlib import contextmanager
from pathlib import Path

from disk_faults import Operation, delay_disk_operations, invert_bytes, preload_injector
from holdfast_tools.cluster import run_holdfast, wait_until
from large_table import LargeTable
from node_tools import fetch_role, kill_nodes, start_without_waiting

TABLE_SIZE_MIB = 40
MIN_PAGE_COUNT = 120 * TABLE_SIZE_MIB
# The last bytes of the encoded id of each early user tree, which every entry of the hot set has.
TREE_ID_SUFFIX = b"\x80\x01"


def create_checkpointed_table(cluster):
    """Afterwards a restart replays no write, and so loads no page of the table."""
    cluster.restart_with_node_options(checkpoint_interval="100ms")
    table = LargeTable(cluster, TABLE_SIZE_MIB)
    end_lsn = cluster.find_node("primary").fetch_status()["stream"]["end_lsn"]
    nodes = cluster.fetch_pair().nodes
    with cluster.open_connection() as connection:

        def is_checkpointed():
            connection.execute("UPDATE large SET version = 0 WHERE key = 0")
            return all(node.fetch_status()["stream"]["checkpoint_lsn"] > end_lsn for node in nodes)

        wait_until(is_checkpointed)
    return table


def count_pages_when_ready(node):
    def fetch_ready_status():
        status = node.fetch_status()
        return status["ready"] and status

    return wait_until(fetch_ready_status)["buffer_pool"]["resident_page_count"]


@contextmanager
def restart_standby_with_slow_reads(cluster):
    node = cluster.kill_node("standby")
    wait_until(lambda: fetch_role(cluster, node) == "down")
    with delay_disk_operations(node, Operation.READ, 50), start_without_waiting(cluster):
        cluster.wait_until_in_sync()
        yield cluster.find_node("standby")


def test_planned_handover_waits_for_a_warm_standby(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    create_checkpointed_table(cluster)
    primary = cluster.find_node("primary")
    with restart_standby_with_slow_reads(cluster) as standby:
        assert not standby.fetch_status()["ready"]
        result = run_holdfast("switchover", "--all", "--data-dir", cluster.directory)
        assert "still loading its cache" in result.stderr
        primary.send_signal(signal.SIGTERM)
        page_count = standby.fetch_status()["buffer_pool"]["resident_page_count"]
        wait_until(
            lambda: standby.fetch_status()["buffer_pool"]["resident_page_count"] > page_count + 100
        )
        assert fetch_role(cluster, primary) == "primary"
    wait_until(lambda: fetch_role(cluster, standby) == "primary")
    assert standby.fetch_status()["buffer_pool"]["resident_page_count"] >= MIN_PAGE_COUNT


def test_pair_that_restarts_whole_reloads_its_hot_set(create_cluster):
    cluster = create_cluster(spares=0)
    table = create_checkpointed_table(cluster)
    paths = [Path(node.data_directory) / "hot-set" for node in cluster.fetch_pair().nodes]

    def count_saved_leaves(path):
        return path.read_bytes().count(TREE_ID_SUFFIX) if path.exists() else 0

    wait_until(lambda: all(count_saved_leaves(path) >= MIN_PAGE_COUNT for path in paths))
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    cluster.start_processes()
    for node in cluster.fetch_pair().nodes:
        assert count_pages_when_ready(node) >= MIN_PAGE_COUNT

    kill_nodes(cluster, cluster.fetch_pair().nodes)
    for path in paths:
        invert_bytes(path, [100])
    cluster.start_processes()
    assert (
        MIN_PAGE_COUNT / 2 < count_pages_when_ready(cluster.find_node("primary")) < MIN_PAGE_COUNT
    )
    table.check_content()
