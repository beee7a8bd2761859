"""A pair resumes by itself after a change of hardware ids, a restore of etcd, or one bad disk."""

import shutil

import pytest
from disk_faults import (
    STALL,
    Operation,
    delay_disk_operations,
    inject_disk_fault,
    preload_injector,
)
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import wait_until_settled
from recovery_tools import (
    commit_sale,
    list_sales,
    restore_snapshots,
    run_command,
    take_etcd_snapshot,
    wait_for_activity,
)


def test_only_member_restarts_with_another_hardware_id(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    commit_sale(cluster, 1)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    cluster.kill_processes(standby.name)
    wait_for_activity(primary, "serving without a standby")
    cluster.kill_processes(primary.name)
    cluster.get_hardware_id_path(primary.name).write_text("another source of the id")
    cluster.start_processes()
    assert list_sales(cluster) == [1]


@pytest.mark.parametrize("new_name", ["pair1", "sales"])
def test_restored_etcd_does_not_revive_a_deleted_pair(create_cluster, new_name):
    cluster = create_cluster(spares=0)
    take_etcd_snapshot(cluster)
    directories = [node.data_directory for node in cluster.fetch_pair().nodes]
    arbiters = cluster.list_arbiters()
    run_command(cluster, "pair", "delete", "pair1", "--force")
    cluster.stop_processes()
    # No voter remembers the deletion.
    for directory in directories + [arbiter.data_directory for arbiter in arbiters]:
        shutil.rmtree(directory)
    cluster.start_processes()
    run_command(cluster, "pair", "create", new_name, "--spares=0")
    cluster.start_processes()
    commit_sale(cluster, 1)
    cluster.stop_processes()
    restore_snapshots(cluster)

    cluster.start_processes()
    wait_until(lambda: run_holdfast("status", "--data-dir", cluster.directory).returncode == 0)
    with cluster.open_connection(dbname=new_name) as connection:
        assert connection.execute("SELECT id FROM sales").fetchall() == [(1,)]


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_rename_continues_without_a_member_whose_reads_stall(create_cluster, monkeypatch, role):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    commit_sale(cluster, 1)
    with inject_disk_fault(cluster.find_node(role), Operation.READ, STALL):
        run_command(cluster, "pair", "rename", "pair1", "sales", "--force")
        with cluster.open_connection(dbname="sales") as connection:
            connection.execute("INSERT INTO sales VALUES (2)")
            assert connection.execute("SELECT count(*) FROM sales").fetchone() == (2,)


def test_spare_in_backoff_replaces_a_member_whose_syncs_take_seconds(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int)")
    # Each follower is silent three times, so that its backoff doubles beyond the timeout below.
    for _ in range(6):
        wait_until_settled(cluster)
        with cluster.pause_node("standby") as node:
            primary = cluster.find_node("primary")
            wait_until(lambda: primary.fetch_status()["standby"] not in (None, node.name))
    wait_until_settled(cluster)
    standby = cluster.find_node("standby")

    def is_replaced():
        connection.execute("INSERT INTO sales VALUES (1)")
        return primary.fetch_status()["standby"] != standby.name

    with delay_disk_operations(standby, Operation.SYNC, delay_ms=1000):
        wait_until(is_replaced, timeout_s=20)
