"""Nodes that lose their tmpfs recover by themselves, unless an absent node may know more."""

import signal
import time

import psycopg
import pytest
from history_checker import Allowances
from holdfast_tools.cluster import run_holdfast, wait_until
from networked_cluster import ETCD_MEMBERS, OBSERVATION_S
from postgres_tools import query_column
from recorded_workload import run_recorded_workload
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    power_off,
    restore_snapshots,
    run_command,
    run_nodes,
    take_disk_snapshots,
    wait_for_activity,
    wait_for_durable_commit,
)

SIZES = pytest.mark.parametrize("spares, voter_count", [(0, 3), (0, 5), (1, 3), (1, 5)])
CONFIRMATION_COMMAND = "holdfast confirm-recovery --pair pair1"


def wait_until_ready(cluster):
    """Wait only as long as an operator does between two machines."""
    cluster.run_admin_command("status", "--wait", "30s").check_returncode()


def check_takeover_keeps_a_transaction(cluster):
    primary = cluster.find_node("primary").name
    with cluster.open_connection() as connection:
        connection.execute("BEGIN; CREATE TABLE takeovers (count int)")
        cluster.power_off(primary)
        start_time = time.monotonic()
        connection.execute("DROP TABLE takeovers")
        assert time.monotonic() - start_time < 3
        cluster.start_process(primary)
        connection.execute("COMMIT")


@SIZES
def test_pair_recovers_from_a_power_failure_without_etcd(
    create_networked_cluster, spares, voter_count
):
    cluster = create_networked_cluster(spares=spares, voter_count=voter_count)
    cluster.open_connection().execute("CREATE TABLE sales AS SELECT 1 AS seat")
    cluster.power_off(*cluster.process_names)
    cluster.process_names = [name for name in cluster.process_names if name not in ETCD_MEMBERS]
    cluster.start_processes()
    check_takeover_keeps_a_transaction(cluster)
    assert query_column(cluster.open_connection(), "TABLE sales") == [1]


@SIZES
@pytest.mark.parametrize(
    "stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["reboot", "container"]
)
def test_takeover_follows_the_restart_of_each_voter(
    create_networked_cluster, spares, voter_count, stop_signal
):
    cluster = create_networked_cluster(spares=spares, voter_count=voter_count)
    with run_recorded_workload(cluster.open_connection, Allowances(missing_standby=spares == 0)):
        for name in cluster.arbiter_names + cluster.node_names:
            cluster.processes[name].send_signal(stop_signal)
            cluster.processes[name].wait()
            cluster.power_off(name)
            cluster.start_process(name)
            wait_until_ready(cluster)
            check_takeover_keeps_a_transaction(cluster)
            wait_until_ready(cluster)


def test_rebooted_members_recover_without_their_spare_once_confirmed(cluster):
    commit_sale(cluster, 1)
    run_command(cluster, "confirm-recovery", expected_error="no node of pair pair1 waits")
    *members, spare = find_nodes(cluster)
    power_off(cluster, [*members, spare])
    with run_nodes(cluster, members):
        wait_until(
            lambda: CONFIRMATION_COMMAND
            in run_holdfast("status", "--data-dir", cluster.directory).stdout
        )
        with pytest.raises(psycopg.OperationalError):
            cluster.open_connection(connect_timeout=OBSERVATION_S)
        run_command(cluster, *CONFIRMATION_COMMAND.split()[1:])
        commit_sale(cluster, 2)
        assert list_sales(cluster) == [1, 2]


def test_rebooted_majority_recovers_once_confirmed(create_cluster):
    cluster = create_cluster(spares=0)
    commit_sale(cluster, 1)
    members, arbiters = cluster.fetch_pair().nodes, cluster.list_arbiters()
    power_off(cluster, members + arbiters)
    with run_nodes(cluster, members + arbiters[:1]):
        status = wait_for_activity(members[0], "waiting for one more voter", "serving")
        assert status["operator_command"] == CONFIRMATION_COMMAND
        wait_for_activity(members[1], "waiting", "recovering")
        run_command(cluster, "confirm-recovery")
        commit_sale(cluster, 2)
        assert list_sales(cluster) == [1, 2]


def test_members_on_old_disks_wait_for_the_only_node_that_has_seen_more(cluster):
    cluster.restart_with_node_options(progress_interval="60m")
    commit_sale(cluster, 1)
    *members, spare = find_nodes(cluster)
    old_voters = members + cluster.list_arbiters()
    # The primary writes to etcd within a second after each record, and then not again.
    time.sleep(2)
    take_disk_snapshots(old_voters)
    commit_sale(cluster, 2)
    wait_for_durable_commit(cluster, spare)
    cluster.kill_gateway()
    power_off(cluster, [*old_voters, spare])
    restore_snapshots(cluster)

    with run_nodes(cluster, old_voters):
        wait_for_activity(members[0], "which may have later commits")
        time.sleep(OBSERVATION_S)
        assert [node.fetch_status()["role"] for node in members] == ["spare", "spare"]
    cluster.start_processes()
    assert list_sales(cluster) == [1, 2]


def test_runtime_directory_must_be_in_a_tmpfs(cluster):
    spare = cluster.find_node("spare")
    power_off(cluster, [spare])
    config_path = cluster.directory / f"config/{spare.name}.toml"
    result = run_holdfast(
        "node", "--config", config_path, "--runtime-directory", cluster.directory / "absent"
    )
    assert result.returncode == 1 and "must be a directory in a tmpfs" in result.stderr
