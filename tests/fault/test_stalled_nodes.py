"""What the commands and the fleet do about a node that answers although its disk has stalled."""

import psycopg
import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from holdfast_tools.cluster import run_holdfast, wait_until
from postgres_tools import start_call
from recovery_tools import commit_sale, find_nodes, list_sales, run_command


@pytest.fixture(autouse=True)
def load_injector(monkeypatch):
    preload_injector(monkeypatch)


def stall_disk(node):
    return inject_disk_fault(node, Operation.ALL, STALL)


def test_spare_is_not_ready_and_another_node_sends_the_backup(cluster, tmp_path):
    commit_sale(cluster, 1)
    _, standby, spare = find_nodes(cluster)
    with stall_disk(spare):
        commit_sale(cluster, 2)
        wait_until(lambda: not spare.fetch_status()["ready"])
        run_command(cluster, "status", "--wait", "1s", expected_error="not ready")
        output = run_command(cluster, "backup", "--output", tmp_path / "backup")
        assert f"taken from node {standby.name}" in output


def test_status_fails_while_commits_wait_for_both_disks(cluster):
    commit_sale(cluster, 1)
    primary, standby, _ = find_nodes(cluster)
    with stall_disk(primary), stall_disk(standby):
        commit = start_call(commit_sale, cluster, 2)
        wait_until(lambda: run_holdfast("status", "--data-dir", cluster.directory).returncode == 1)
    commit.exception()


def test_pool_replaces_the_standby(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1)
    commit_sale(cluster, 1)

    def is_sale_committed():
        try:
            commit_sale(cluster, 2)
        except psycopg.errors.TransactionRollback:
            return False
        return True

    with stall_disk(cluster.find_node("standby")):
        wait_until(is_sale_committed, timeout_s=60)
    assert list_sales(cluster) == [1, 2]
