"""`holdfast pair delete` and `pair rename`."""

import re
import shutil
import signal
import subprocess

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Node, run_holdfast, wait_until
from node_tools import kill_nodes
from postgres_tools import query_column, query_value
from recovery_tools import (
    commit_sale,
    list_sales,
    run_command,
    run_nodes,
    run_promote,
    wait_for_activity,
    wait_for_promotion,
)


def test_restored_pair_replaces_the_original(create_cluster, tmp_path):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")
    run_command(cluster, "backup", "--output", tmp_path / "backup")
    cluster.stop_processes()
    node_directory = cluster.directory / "data/pool-node1"
    run_holdfast(
        "restore", "--input", tmp_path / "backup", "--node-dir", node_directory
    ).check_returncode()
    cluster.start_processes()
    run_command(cluster, "pair", "create", "restored", "--nodes", "pool-node1", "pool-node2")
    with cluster.open_connection(dbname="restored") as connection:
        connection.execute("INSERT INTO seats VALUES (8)")
    # The gateway sees a higher epoch and later commits than the restored pair has.
    connection = cluster.open_connection()
    for _ in range(5):
        run_command(cluster, "switchover", "--pair", "pair1")
        connection.execute("UPDATE seats SET seat = 0")

    run_command(cluster, "pair", "delete", "pair1", "--force")
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT 1")
    with pytest.raises(psycopg.OperationalError, match='database "pair1" does not exist'):
        cluster.open_connection()
    run_command(cluster, "pair", "rename", "restored", "pair1")
    with pytest.raises(psycopg.OperationalError, match='database "restored" does not exist'):
        cluster.open_connection(dbname="restored")
    with cluster.open_connection() as connection:
        assert query_value(connection, "SELECT current_database()") == "pair1"
        connection.execute("INSERT INTO seats VALUES (9)")

    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data/pair1-node1")
    cluster.start_processes()
    assert query_column(cluster.open_connection(), "SELECT seat FROM seats ORDER BY 1") == [7, 8, 9]
    pool_rows = [row.split()[:2] for row in run_command(cluster, "pool", "list").splitlines()[1:]]
    assert pool_rows == [["pair1-node1", "unassigned"], ["pair1-node2", "retired"]]


def test_node_that_was_down_follows_a_rename(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")
    cluster.kill_node("primary")
    cluster.wait_until_in_sync()
    run_command(cluster, "pair", "rename", "pair1", "sales", "--force")
    cluster.start_processes()
    assert (cluster.fetch_pair().name, len(cluster.fetch_pair().nodes)) == ("sales", 3)
    assert query_value(cluster.open_connection(dbname="sales"), "SELECT seat FROM seats") == 7


def test_start_names_the_current_pairs(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    run_command(cluster, "pair", "create", "archive", "--spares=0")
    run_command(cluster, "pair", "rename", "pair1", "sales")
    cluster.start_processes()
    assert [uri.rpartition("/")[2] for uri in cluster.uris] == ["archive", "sales"]
    services = (cluster.directory / "secrets/pg_service.conf").read_text()
    assert re.findall(r"^\[(.*)]", services, re.MULTILINE) == ["archive", "sales"]


def test_deletion_can_be_undone(create_cluster):
    cluster = create_cluster(spares=0)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")
        for arguments, expected_error in [
            (["delete", "pair1"], "has 1 open sessions"),
            (["rename", "pair1", "sales"], "has 1 open sessions"),
            (["delete", "absent"], "does not exist"),
            (["delete", "pair1", "sales", "--force"], "sales"),
            (["rename", "pair1", "--force"], "NAME"),
            (["rename", "pair1", "", "--force"], "name"),
            (["rename", "pair1", "pair1"], "already exists"),
        ]:
            run_command(cluster, "pair", *arguments, expected_error=expected_error)
    wait_until(lambda: cluster.find_node("primary").fetch_status()["engine"]["session_count"] == 0)
    run_command(cluster, "pair", "delete", "pair1")
    assert cluster.fetch_status()["pairs"] == []
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pair1-node1", "pair1-node2")
    run_command(cluster, "promote", "--force")
    assert query_value(cluster.open_connection(), "SELECT seat FROM seats") == 7


def test_undone_deletion_continues_the_archive(create_cluster, tmp_path):
    cluster = create_cluster(spares=0)
    url = (tmp_path / "archive").as_uri()
    commit_sale(cluster, 1)
    run_command(cluster, "archive", "enable", "--url", url)
    run_command(cluster, "pair", "delete", "pair1", "--force")
    run_command(cluster, "pair", "create", "pair1", "--nodes", "pair1-node1", "pair1-node2")
    report = wait_for_promotion(cluster, "--in-doubt=keep").stdout
    [pair_id] = re.findall(rf"archives to {url}, .* --source (\w+)", report)
    commit_sale(cluster, 2)

    def is_restore_point_archived():
        cluster.open_connection().execute("SELECT pg_create_restore_point('undone')")
        status = run_holdfast("archive", "status", "--url", url).stdout
        return "undone" in status and f"{pair_id}) is restorable\n  from" in status

    wait_until(is_restore_point_archived)
    arguments = [f"--from-archive={url}", f"--source={pair_id}"]
    assert list_sales(create_cluster(spares=0, arguments=arguments)) == [1, 2]


def change_directory(cluster, *arguments):
    """Run `holdfast pair ARGUMENTS` only until etcd has the change."""

    def list_pair_names():
        return {row.split()[0] for row in run_command(cluster, "pair", "list").splitlines()[1:]}

    command = [HOLDFAST_PROGRAM, "pair", *arguments, "--force", "--data-dir", cluster.directory]
    with subprocess.Popen(command) as process:
        wait_until(lambda: arguments[1] not in list_pair_names())
        process.kill()


@pytest.mark.parametrize("paused_roles", [["primary"], ["primary", "standby"]])
def test_deletion_needs_force_while_sessions_are_unknown(create_cluster, paused_roles):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(failure_timeout="20s")
    nodes = [cluster.find_node(role) for role in paused_roles]
    connection = cluster.open_connection()
    connection.execute("BEGIN; CREATE TABLE seats (seat int)")
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    run_command(cluster, "pair", "delete", "pair1", expected_error="open sessions")
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_rename_survives_the_loss_of_a_member(cluster, role):
    # No node reacts to the loss before the record has its new name.
    cluster.restart_with_node_options(failure_timeout="3s")
    commit_sale(cluster, 1)
    lost_node = cluster.find_node(role)
    lost_node.send_signal(signal.SIGSTOP)
    change_directory(cluster, "rename", "pair1", "sales")
    lost_node.send_signal(signal.SIGKILL)

    wait_until(lambda: run_holdfast("status", "--data-dir", cluster.directory).returncode == 0)
    assert [pair["name"] for pair in cluster.fetch_status()["pairs"] if pair["in_sync"]] == [
        "sales"
    ]
    cluster.uris = [cluster.uri.replace("/pair1", "/sales")]
    commit_sale(cluster, 2)
    assert list_sales(cluster) == [1, 2]


def test_status_waits_for_the_new_name(cluster):
    change_directory(cluster, "rename", "pair1", "sales")
    run_command(cluster, "status", "--wait", "60s")
    assert [pair["name"] for pair in cluster.fetch_status()["pairs"]] == ["sales"]


def test_nodes_of_a_deleted_pair_ignore_the_next_pair_with_its_name(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    change_directory(cluster, "delete", "pair1")
    change_directory(cluster, "rename", "pair2", "pair1")
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    for node in nodes:
        wait_for_activity(node, "retired")


def test_node_that_missed_a_rename_rejoins_after_a_regrouping(cluster):
    commit_sale(cluster, 1)
    node_names = [node.name for node in cluster.fetch_pair().nodes]
    spare = cluster.find_node("spare")
    kill_nodes(cluster, [spare])
    run_command(cluster, "pair", "rename", "pair1", "sales", "--force")
    run_command(cluster, "pair", "delete", "sales", "--force")
    with run_nodes(cluster, [spare]):
        run_command(cluster, "pair", "create", "sales", "--nodes", *node_names)
        wait_for_promotion(cluster)
        run_command(cluster, "status", "--wait", "30s")


def test_deleted_pair_is_promoted_beside_its_successor(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2)
    commit_sale(cluster, 1)
    node_names = [node.name for node in cluster.fetch_pair().nodes]
    run_command(cluster, "pair", "delete", "pair1", "--force")
    run_command(cluster, "pair", "create", "pair1", "--spares=0")
    for node in cluster.fetch_status()["pool"]:
        wait_for_activity(Node(**node), "retired")
    run_command(cluster, "pair", "create", "former", "--nodes", *node_names)
    run_command(cluster, "promote", "--pair", "former", "--force")
    assert query_column(cluster.open_connection(dbname="former"), "TABLE sales") == [1]


def test_promotion_refuses_data_with_another_name(create_cluster):
    cluster = create_cluster(spares=0)
    commit_sale(cluster, 1)
    node_names = [node.name for node in cluster.fetch_pair().nodes]
    run_command(cluster, "pair", "delete", "pair1", "--force")
    for node in cluster.fetch_status()["pool"]:
        wait_for_activity(Node(**node), "retired")
    run_command(cluster, "pair", "create", "sales", "--nodes", *node_names)
    wait_until(lambda: 'has the data of pair "pair1"' in run_promote(cluster, "--force").stderr)
