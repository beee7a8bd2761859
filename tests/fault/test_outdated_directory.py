"""etcd returns to a state from before pairs were renamed or deleted, or nodes changed pairs."""

import json
import shutil
import signal
import time
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import Node, wait_until
from node_tools import kill_nodes, start_without_waiting
from postgres_tools import query_column
from recovery_tools import (
    restore_snapshots,
    run_command,
    run_nodes,
    run_promote,
    take_etcd_snapshot,
    wait_for_activity,
)
from released_data import DIRECTORY_KEY, read_etcd_value, write_etcd_value


def add_label(cluster, pair_name, label):
    with cluster.open_connection(dbname=pair_name) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS labels (label text)")
        connection.execute("INSERT INTO labels VALUES (%s)", [label])


def list_labels(cluster, pair_name):
    with cluster.open_connection(dbname=pair_name) as connection:
        return query_column(connection, "SELECT label FROM labels ORDER BY 1")


def rename_pairs(cluster, *name_pairs):
    for names in name_pairs:
        run_command(cluster, "pair", "rename", *names, "--force")


def wait_for_pairs(cluster, node_names_by_pair):
    """Wait until the running nodes report exactly these pairs, each with the given first node."""

    def has_expected_pairs():
        pairs = cluster.fetch_status()["pairs"]
        return {pair["name"]: pair["nodes"][0]["name"] for pair in pairs} == node_names_by_pair

    wait_until(has_expected_pairs)


def promote_pair(cluster, pair_name):
    wait_until(lambda: "No acknowledged" in run_promote(cluster, "--pair", pair_name).stdout)
    run_command(cluster, "promote", "--pair", pair_name, "--force")


def wait_for_stored_name(nodes, pair_name):
    paths = [Path(node.data_directory) / "name" for node in nodes]
    wait_until(
        lambda: all(
            path.exists() and json.loads(path.read_text())["pair"] == pair_name for path in paths
        )
    )


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_rename_is_repeated(create_cluster, has_snapshot):
    cluster = create_cluster(spares=0)
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    add_label(cluster, "sales", "current")
    cluster.stop_processes()
    restore_snapshots(cluster)
    if not has_snapshot:
        shutil.rmtree(cluster.directory / "data/etcd")

    with start_without_waiting(cluster):
        promote_pair(cluster, "sales")
        assert list_labels(cluster, "sales") == ["current"]


def test_swap_of_names_is_repeated(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "other"), ("pair2", "pair1"), ("other", "pair2"))
    for name in "pair1", "pair2":
        add_label(cluster, name, name)
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"pair1": "pair2-node1", "pair2": "pair1-node1"})
        for name in "pair1", "pair2":
            promote_pair(cluster, name)
            assert list_labels(cluster, name) == [name]


def test_deleted_pair_does_not_get_its_name_back(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    run_command(cluster, "pair", "create", "sales", "--spares=0")
    run_command(cluster, "pair", "delete", "pair1", "--force")
    rename_pairs(cluster, ("sales", "pair1"))
    add_label(cluster, "pair1", "current")
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"pair1_outdated1": "pair1-node1"})
        with pytest.raises(psycopg.OperationalError):
            cluster.open_connection(connect_timeout=2)
        run_command(cluster, "pair", "create", "pair1", "--nodes", "pool-node1", "pool-node2")
        promote_pair(cluster, "pair1")
        assert list_labels(cluster, "pair1") == ["current"]


def test_nodes_that_moved_return_to_their_last_pair(create_cluster):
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
    wait_for_stored_name(moved_nodes, "pair1")
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        promote_pair(cluster, "pair1")
        assert list_labels(cluster, "pair1") == ["first", "second"]


def test_returning_node_does_not_repeat_a_reverted_rename(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    spare = cluster.find_node("spare")
    wait_for_stored_name([spare], "sales")
    claim_path = Path(spare.data_directory) / "name"
    outdated_claim = claim_path.read_text()
    rename_pairs(cluster, ("sales", "pair1"))
    wait_for_stored_name(cluster.fetch_pair().nodes, "pair1")
    cluster.stop_processes()
    restore_snapshots(cluster)
    with start_without_waiting(cluster):
        promote_pair(cluster, "pair1")
        cluster.wait_until_in_sync()

    kill_nodes(cluster, [node for node in cluster.fetch_pair().nodes if node.name == spare.name])
    # The file of a node that has been down since the first rename.
    claim_path.write_text(outdated_claim)
    cluster.start_processes()
    assert cluster.fetch_pair().name == "pair1"
    wait_for_stored_name([spare], "pair1")


def write_directory_in_first_format(cluster):
    """Drop the fields that a node of 0.1.0 drops when it writes the directory."""
    directory = json.loads(read_etcd_value(cluster, DIRECTORY_KEY))
    directory.pop("release_counts", None)
    for pair in directory["pairs"].values():
        del pair["name_time"]
    write_etcd_value(cluster, DIRECTORY_KEY, json.dumps(directory))


def test_returning_node_keeps_a_name_whose_time_was_dropped(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    rename_pairs(cluster, ("pair1", "staging"))
    spare = cluster.find_node("spare")
    wait_for_stored_name([spare], "staging")
    kill_nodes(cluster, [spare])
    rename_pairs(cluster, ("staging", "sales"))
    members = [cluster.find_node(role) for role in ("primary", "standby")]
    wait_for_stored_name(members, "sales")
    claim_paths = [Path(node.data_directory) / "name" for node in members]
    previous_claim = claim_paths[0].read_text()
    write_directory_in_first_format(cluster)
    # Until they read that directory, the members would revert a wrong rename.
    wait_until(lambda: all(path.read_text() != previous_claim for path in claim_paths))

    cluster.start_processes()
    assert cluster.fetch_pair().name == "sales"
    wait_for_stored_name([spare], "sales")


def test_deleted_pair_does_not_rename_a_successor_whose_time_was_dropped(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    claim_paths = [Path(node.data_directory) / "name" for node in cluster.fetch_pair().nodes]
    wait_for_stored_name(cluster.fetch_pair().nodes, "pair1")
    run_command(cluster, "pair", "delete", "pair1", "--force")
    wait_until(lambda: all(json.loads(path.read_text())["deleted"] for path in claim_paths))
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pool-node1", "pool-node2")

    def has_name_time():
        pairs = json.loads(read_etcd_value(cluster, DIRECTORY_KEY))["pairs"]
        return all(pair.get("name_time") for pair in pairs.values())

    with cluster.open_connection() as connection:
        connection.execute("BEGIN; CREATE TABLE labels (label text)")
        write_directory_in_first_format(cluster)
        wait_until(has_name_time)
        assert "release_counts" not in read_etcd_value(cluster, DIRECTORY_KEY)
        connection.execute("COMMIT")


@pytest.mark.xfail(raises=AssertionError, reason="a deletion leaves no trace on stopped nodes")
def test_pair_that_was_deleted_while_down_does_not_get_its_name_back(create_cluster):
    cluster = create_cluster(spares=0)
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    run_command(cluster, "pair", "delete", "pair1", "--force")
    cluster.stop_processes()
    restore_snapshots(cluster)
    cluster.start_processes()
    assert cluster.fetch_pair().name != "pair1"


def take_snapshot_in_first_format(cluster):
    kill_nodes(
        cluster,
        [Node(**fields) for pair in cluster.fetch_status()["pairs"] for fields in pair["nodes"]],
    )
    write_directory_in_first_format(cluster)
    take_etcd_snapshot(cluster)
    cluster.start_processes()


def test_rename_is_repeated_after_a_snapshot_of_an_earlier_release(create_cluster):
    cluster = create_cluster(spares=0)
    take_snapshot_in_first_format(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    nodes = cluster.fetch_pair().nodes
    wait_for_stored_name(nodes, "sales")
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        # `cluster status` takes the pair of a starting node from the gateway's older cache.
        statuses = [wait_for_activity(n, "cannot recover", "serving", "mirroring") for n in nodes]
        assert [status["pair"] for status in statuses] == ["sales", "sales"]
        assert cluster.fetch_pair().name == "sales"


def test_swap_of_names_is_repeated_after_a_snapshot_of_an_earlier_release(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    take_snapshot_in_first_format(cluster)
    rename_pairs(cluster, ("pair1", "other"), ("pair2", "pair1"), ("other", "pair2"))
    for index, name in enumerate(["pair1", "pair2"]):
        add_label(cluster, name, name)
        wait_for_stored_name(cluster.fetch_pair(index).nodes, cluster.fetch_pair(index).name)
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"pair1": "pair2-node1", "pair2": "pair1-node1"})
        for name in "pair1", "pair2":
            promote_pair(cluster, name)
            assert list_labels(cluster, name) == [name]


def test_successor_renames_a_deleted_pair_in_a_snapshot_of_an_earlier_release(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    old_nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, old_nodes)
    write_directory_in_first_format(cluster)
    take_etcd_snapshot(cluster)
    run_command(cluster, "pair", "delete", "pair1", "--force")
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pool-node1", "pool-node2")
    new_nodes = cluster.fetch_pair().nodes
    wait_for_stored_name(new_nodes, "pair1")
    cluster.stop_processes()
    restore_snapshots(cluster)
    # The successor starts first, so no process has the name of an old node yet.
    for node in old_nodes:
        shutil.rmtree(node.data_directory)
        path = cluster.directory / f"config/{node.name}.toml"
        path.write_text(path.read_text().replace(f'"{node.name}"', f'"other-{node.name}"'))

    with start_without_waiting(cluster):
        wait_for_activity(new_nodes[0], "retired")
        wait_until(lambda: "pair1_outdated1" in read_etcd_value(cluster, DIRECTORY_KEY))


def test_pair_that_was_renamed_and_deleted_does_not_get_its_first_name_back(create_cluster):
    cluster = create_cluster(spares=0)
    add_label(cluster, "pair1", "deleted")
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    nodes = cluster.fetch_pair().nodes
    wait_for_stored_name(nodes, "sales")
    run_command(cluster, "pair", "delete", "sales", "--force")
    claim_paths = [Path(node.data_directory) / "name" for node in nodes]
    wait_until(lambda: all(json.loads(path.read_text())["deleted"] for path in claim_paths))
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"pair1_outdated1": "pair1-node1"})
        promote_pair(cluster, "pair1_outdated1")
        assert list_labels(cluster, "pair1_outdated1") == ["deleted"]


def test_pair_whose_deletion_was_undone_gets_its_name_back(create_cluster):
    cluster = create_cluster(spares=0)
    take_etcd_snapshot(cluster)
    rename_pairs(cluster, ("pair1", "sales"))
    first_node, second_node = cluster.fetch_pair().nodes
    wait_for_stored_name([first_node, second_node], "sales")
    cluster.stop_processes()
    restore_snapshots(cluster)
    # The first node has seen only the deletion, and the second also the new pair that undid it.
    first_path, second_path = (Path(n.data_directory) / "name" for n in (first_node, second_node))
    claim = json.loads(first_path.read_text()) | {"release_count": 1}
    first_path.write_text(json.dumps(claim | {"deleted": True}))
    second_path.unlink()
    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"pair1_outdated1": "pair1-node1"})
    cluster.stop_processes()
    second_path.write_text(json.dumps(claim | {"name_time": claim["name_time"] + 1000}))

    with start_without_waiting(cluster):
        wait_for_pairs(cluster, {"sales": "pair1-node1"})


def test_node_that_missed_its_deletion_does_not_rename_the_successor(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    rename_pairs(cluster, ("pair1", "staging"), ("staging", "pair1"))
    old_nodes = cluster.fetch_pair().nodes
    paths = [Path(node.data_directory) / "name" for node in old_nodes]
    wait_until(lambda: all(p.exists() and '"release_count":1' in p.read_text() for p in paths))
    kill_nodes(cluster, old_nodes)
    time.sleep(1)  # A record's write_time is in whole seconds.
    run_command(cluster, "pair", "delete", "pair1", "--force")
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pool-node1", "pool-node2")
    # The successor would restore its time, or its name.
    new_nodes = cluster.fetch_pair().nodes
    for node in new_nodes:
        node.send_signal(signal.SIGSTOP)
    write_directory_in_first_format(cluster)

    with run_nodes(cluster, old_nodes[:1]):
        wait_for_activity(old_nodes[0], "retired")
        pair_names = list(json.loads(read_etcd_value(cluster, DIRECTORY_KEY))["pairs"])
    for node in new_nodes:
        node.send_signal(signal.SIGCONT)
    assert pair_names == ["pair1"]


def test_successor_renames_a_deleted_pair_that_starts_first_after_an_earlier_release(
    create_cluster,
):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    old_nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, old_nodes)
    write_directory_in_first_format(cluster)
    take_etcd_snapshot(cluster)
    time.sleep(1)  # A record's write_time is in whole seconds.
    run_command(cluster, "pair", "delete", "pair1", "--force")
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pool-node1", "pool-node2")
    new_nodes = cluster.fetch_pair().nodes
    wait_for_stored_name(new_nodes, "pair1")
    cluster.stop_processes()
    restore_snapshots(cluster)
    # Earlier releases store no claim.
    for node in old_nodes:
        (Path(node.data_directory) / "name").unlink(missing_ok=True)
    for node in new_nodes:
        shutil.move(node.data_directory, f"{node.data_directory}.snapshot")
    cluster.start_processes()
    assert cluster.fetch_pair().name == "pair1"

    pool_nodes = [Node(**fields) for fields in cluster.fetch_status()["pool"]]
    for node in pool_nodes:
        node.send_signal(signal.SIGKILL)
    wait_until(lambda: not any(fields["pid"] for fields in cluster.fetch_status()["pool"]))
    restore_snapshots(cluster)
    with run_nodes(cluster, new_nodes):
        wait_until(lambda: "pair1_outdated1" in read_etcd_value(cluster, DIRECTORY_KEY))
