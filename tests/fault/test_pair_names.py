"""`holdfast pair delete` and `pair rename`."""

import re
import shutil

import psycopg
import pytest
from holdfast_tools.cluster import run_holdfast, wait_until
from postgres_tools import query_column, query_value


def run_command(cluster, *arguments, expected_error=None):
    result = run_holdfast(*arguments, "--data-dir", cluster.directory)
    assert (result.returncode == 0) == (expected_error is None), result.stderr
    assert (expected_error or "") in result.stderr
    return result.stdout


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
