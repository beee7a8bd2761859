"""What the commands and the fleet do about a node that answers although its disk does not work."""

import errno
import shutil
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from holdfast_tools.cluster import Node, run_holdfast, wait_until
from postgres_tools import start_call
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    run_command,
    run_nodes,
    wait_for_activity,
)


@pytest.fixture(autouse=True)
def load_injector(monkeypatch):
    preload_injector(monkeypatch)


@contextmanager
def fail_writes_and_restart(node, error_number):
    """Restart the node 1 s after each exit, as the packaged unit does."""
    command = Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1]
    stop_event = threading.Event()

    def run_service_manager():
        while not stop_event.wait(1):
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
                while process.poll() is None and not stop_event.wait(0.05):
                    pass
                process.kill()

    with inject_disk_fault(node, Operation.WRITE, error_number):
        manager = start_call(run_service_manager)
        try:
            yield
        finally:
            stop_event.set()
            manager.result()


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


def try_commit_sale(cluster, sale_id):
    try:
        commit_sale(cluster, sale_id)
    except psycopg.errors.TransactionRollback:
        return False
    return True


def test_pool_replaces_the_standby(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1)
    commit_sale(cluster, 1)
    with stall_disk(cluster.find_node("standby")):
        wait_until(lambda: try_commit_sale(cluster, 2), timeout_s=60)
    assert list_sales(cluster) == [1, 2]


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_pool_replaces_a_node_that_keeps_restarting(create_cluster, error_number):
    cluster = create_cluster(spares=0, pool_nodes=1)
    commit_sale(cluster, 1)
    standby = cluster.find_node("standby")
    with fail_writes_and_restart(standby, error_number):
        wait_until(lambda: try_commit_sale(cluster, 2), timeout_s=40)
    assert list_sales(cluster) == [1, 2]


def test_repaired_node_stays_in_the_pair_that_its_restarts_made_it_leave(create_cluster):
    cluster = create_cluster(pool_nodes=2, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="4s")
    spare = cluster.kill_node("spare")
    for _ in range(4):
        with run_nodes(cluster, [spare]):
            wait_for_activity(spare, "following", "retired")
            time.sleep(0.3)

    def list_node_names():
        return {node.name for node in cluster.fetch_pair().nodes}

    wait_until(lambda: spare.name not in list_node_names())
    shutil.rmtree(spare.data_directory)
    with run_nodes(cluster, [spare]):
        wait_for_activity(spare, "waiting in the pool")
        wait_until(lambda: cluster.find_node("spare")).send_signal(signal.SIGKILL)
        wait_for_activity(spare, "following")
        time.sleep(3)
        assert spare.name in list_node_names()


def test_two_unusable_nodes_do_not_keep_a_healthy_one_out(create_cluster):
    cluster = create_cluster(pool_nodes=2, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="1s")
    first_node, healthy_node = (Node(**fields) for fields in cluster.fetch_status()["pool"])
    spare = cluster.find_node("spare")
    with fail_writes_and_restart(spare, errno.EIO), fail_writes_and_restart(first_node, errno.EIO):
        commit_sale(cluster, 1)
        wait_until(lambda: healthy_node.fetch_status()["ready"], timeout_s=90)
