"""etcd returns to a state from before pairs were renamed or deleted, or nodes changed pairs."""

import json
import shutil
import signal
import subprocess

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Node, run_holdfast, wait_until
from node_tools import kill_nodes, start_without_waiting
from postgres_tools import query_column, start_call
from recovery_tools import (
    restore_snapshots,
    run_command,
    run_nodes,
    take_disk_snapshots,
    take_etcd_snapshot,
    wait_for_activity,
    wait_for_promotion,
)

ETCD_STATES = pytest.mark.parametrize("has_snapshot", [False, True], ids=["empty", "snapshot"])


def add_label(cluster, pair_name, label):
    with cluster.open_connection(dbname=pair_name) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS labels (label text)")
        connection.execute("INSERT INTO labels VALUES (%s)", [label])


def list_labels(cluster, pair_name):
    with cluster.open_connection(dbname=pair_name, connect_timeout=5) as connection:
        return query_column(connection, "SELECT label FROM labels ORDER BY 1")


def rename_pairs(cluster, *name_pairs):
    for names in name_pairs:
        run_command(cluster, "pair", "rename", *names, "--force")


def roll_back_etcd(cluster, has_snapshot=True):
    """Stop the cluster, restore or erase etcd, and erase the gateway's cache."""
    cluster.stop_processes()
    restore_snapshots(cluster)
    (cluster.directory / "run/gateway1.directory.json").unlink()
    if not has_snapshot:
        shutil.rmtree(cluster.directory / "data/etcd")


def check_databases(cluster, labels_by_name):
    """Wait until exactly these databases exist. None may ever serve other labels."""

    def is_served(name):
        try:
            assert list_labels(cluster, name) == labels_by_name.get(name)
            return True
        except psycopg.OperationalError:
            return False

    def list_pair_names():
        return {row["pair"] for row in json.loads(run_command(cluster, "pair", "list", "--json"))}

    with start_without_waiting(cluster) as start_command:
        names = {"pair1", "pair2", "sales"}
        wait_until(
            lambda: set(filter(is_served, names)) == set(labels_by_name)
            and start_command.poll() == 0
        )
        wait_until(lambda: list_pair_names() == set(labels_by_name))
        assert set(filter(is_served, names)) == set(labels_by_name)


@ETCD_STATES
def test_rename_is_kept(create_cluster, has_snapshot):
    cluster = create_cluster(spares=0)
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    add_label(cluster, "sales", "current")
    roll_back_etcd(cluster, has_snapshot)
    check_databases(cluster, {"sales": ["current"]})
    run_command(cluster, "pair", "create", "sales", "--nodes", "pair1-node1", "pair1-node2")
    assert list_labels(cluster, "sales") == ["current"]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_name_that_is_released_during_the_creation_is_not_served(create_cluster, is_renamed):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    add_label(cluster, "pair1", "first")
    options = ["--data-dir", cluster.directory]
    # The creation waits for this node.
    paused_node = Node(**cluster.fetch_status()["pool"][0])
    paused_node.send_signal(signal.SIGSTOP)
    command = [HOLDFAST_PROGRAM, "pair", "create", "pair2", "--nodes", "pool-node1", "pool-node2"]
    change = ["pair", *(["rename", "pair2", "sales"] if is_renamed else ["delete", "pair2"])]
    with subprocess.Popen([*command, *options]) as creation:
        try:
            wait_until(lambda: "pair2" in run_command(cluster, "pair", "list"))
            attempt = start_call(run_holdfast, *change, "--force", *options)
        finally:
            paused_node.send_signal(signal.SIGCONT)
            creation.kill()
    result = attempt.result()
    labels_by_name = {"pair1": ["first"]}
    if is_renamed:
        assert result.returncode == 0 or "not confirmed" in result.stderr
        wait_until(
            lambda: "sales" in run_command(cluster, "pair", "list")
            or run_holdfast(*change, "--force", *options).returncode == 0
        )
        labels_by_name["sales"] = ["second"]
        cluster.stop_processes()
        cluster.start_processes()
        add_label(cluster, "sales", "second")
    else:
        assert result.returncode == 0 or "is pending" in result.stderr
    check_databases(cluster, labels_by_name)


def test_swap_of_names_is_kept(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "other"), ("pair2", "pair1"), ("other", "pair2"))
    for name in "pair1", "pair2":
        add_label(cluster, name, name)
    roll_back_etcd(cluster)
    check_databases(cluster, {"pair1": ["pair1"], "pair2": ["pair2"]})


@ETCD_STATES
def test_deleted_pair_does_not_get_its_name_back(create_cluster, has_snapshot):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    run_command(cluster, "pair", "create", "sales", "--spares=0")
    run_command(cluster, "pair", "delete", "pair1", "--force")
    rename_pairs(cluster, ("sales", "pair1"))
    add_label(cluster, "pair1", "current")
    roll_back_etcd(cluster, has_snapshot)
    check_databases(cluster, {"pair1": ["current"]})


def test_nodes_that_moved_stay_in_their_last_pair(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    add_label(cluster, "pair1", "first")
    take_etcd_snapshot(cluster)
    run_command(cluster, "pair", "delete", "pair2", "--force")
    cluster.stop_processes()
    for directory in cluster.directory.glob("data/pair2-node?"):
        shutil.rmtree(directory)
    cluster.start_processes()
    moved_nodes = [Node(**fields) for fields in cluster.fetch_status()["pool"]]
    for old_node, moved_node in zip(cluster.fetch_pair().nodes, moved_nodes):
        old_node.send_signal(signal.SIGKILL)
        wait_for_activity(moved_node, "mirroring")
        cluster.wait_until_in_sync()
    add_label(cluster, "pair1", "second")
    roll_back_etcd(cluster)
    check_databases(cluster, {"pair1": ["first", "second"]})


def test_returning_node_does_not_repeat_a_reverted_rename(cluster):
    add_label(cluster, "pair1", "current")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    take_disk_snapshots([cluster.find_node("spare")])
    rename_pairs(cluster, ("sales", "pair1"))
    roll_back_etcd(cluster)
    check_databases(cluster, {"pair1": ["current"]})


@pytest.mark.parametrize("spares, expected_error", [(0, None), (1, "is pending")])
def test_pair_that_was_deleted_while_down_stays_deleted(create_cluster, spares, expected_error):
    """Three arbiters are a quorum. Two only keep the deletion until the data nodes return."""
    cluster = create_cluster(spares=spares)
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    run_command(cluster, "pair", "delete", "pair1", "--force", expected_error=expected_error)
    roll_back_etcd(cluster)
    check_databases(cluster, {})


def test_pending_deletion_frees_the_name_and_stops_returning_nodes(create_cluster):
    cluster = create_cluster(pool_nodes=3, buffer_pool="16MB")
    old_nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, old_nodes + cluster.list_arbiters())
    run_command(cluster, "pair", "delete", "pair1", "--force", expected_error="is pending")
    run_command(cluster, "pair", "create", "pair1")
    with cluster.open_connection() as connection, run_nodes(cluster, old_nodes):
        connection.execute("BEGIN; CREATE TABLE labels (label text)")
        for node in old_nodes:
            wait_for_activity(node, "retired")
        connection.execute("COMMIT")


def test_name_that_two_pairs_claim_is_refused(create_cluster):
    """etcd has lost a pending deletion, so only the operator knows which pair is current."""
    cluster = create_cluster(pool_nodes=3, buffer_pool="16MB")
    add_label(cluster, "pair1", "deleted")
    old_id = cluster.find_node("primary").fetch_status()["pair_id"]
    kill_nodes(cluster, cluster.fetch_pair().nodes + cluster.list_arbiters())
    run_command(cluster, "pair", "delete", "pair1", "--force", expected_error="is pending")
    run_command(cluster, "pair", "create", "pair1")
    add_label(cluster, "pair1", "current")
    roll_back_etcd(cluster, has_snapshot=False)

    with start_without_waiting(cluster):
        log_path = cluster.directory / "logs/gateway1.log"
        wait_until(lambda: "another pair also has the name" in log_path.read_text())
        result = run_holdfast("status", "--data-dir", cluster.directory)
        assert result.returncode == 1 and f"by its id, here {old_id}" in result.stdout
        with pytest.raises(psycopg.OperationalError):
            cluster.open_connection()
        run_command(cluster, "pair", "delete", "pair1", expected_error="all have the name")
        rename_pairs(cluster, (old_id, "sales"))
        assert list_labels(cluster, "pair1") == ["current"]
        assert list_labels(cluster, "sales") == ["deleted"]


def test_pair_that_was_renamed_and_deleted_does_not_get_its_first_name_back(create_cluster):
    cluster = create_cluster(spares=0)
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    run_command(cluster, "pair", "delete", "sales", "--force")
    roll_back_etcd(cluster)
    check_databases(cluster, {})


def test_pair_whose_deletion_was_undone_keeps_serving(create_cluster):
    cluster = create_cluster(spares=0)
    add_label(cluster, "pair1", "first")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    run_command(cluster, "pair", "delete", "sales", "--force")
    run_command(cluster, "pair", "create", "sales", "--nodes", "pair1-node1", "pair1-node2")
    wait_for_promotion(cluster)
    add_label(cluster, "sales", "second")
    roll_back_etcd(cluster)
    check_databases(cluster, {"sales": ["first", "second"]})
