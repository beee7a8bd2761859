"""Planned role changes and restarts fail no transaction."""

import os
import re
import select
import signal
import time

import pytest
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import fetch_role, wait_until_settled
from postgres_tools import query_value
from recorded_workload import run_recorded_workload


def run_switchover(cluster, *arguments):
    return run_holdfast("switchover", "--data-dir", cluster.directory, *arguments)


def list_primaries(cluster):
    pairs = cluster.fetch_status()["pairs"]
    return [node["name"] for pair in pairs for node in pair["nodes"] if node["role"] == "primary"]


def open_transaction(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (sale_id int)")
    connection.execute("BEGIN; INSERT INTO sales VALUES (7)")
    return connection


def check_that_transaction_commits(connection):
    connection.execute("COMMIT")
    assert query_value(connection, "SELECT sale_id FROM sales") == 7


def stop_node(cluster, node):
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: fetch_role(cluster, node) == "down")


@pytest.mark.parametrize("spare_count", [0, 1])
def test_switchovers_under_load_keep_the_memory_of_both_members(create_cluster, spare_count):
    cluster = create_cluster(spares=spare_count)
    connection = open_transaction(cluster)
    logs = [cluster.get_log_path(node) for node in cluster.fetch_pair().nodes]
    replay_counts = [path.read_text().count("replayed the WAL") for path in logs]
    with run_recorded_workload(cluster.open_connection) as workload:
        for _ in range(6):
            standby = cluster.find_node("standby")
            result = run_switchover(cluster, "--pair", "pair1")
            print(result.stdout, end="")
            assert (result.returncode, result.stderr) == (0, "")
            assert list_primaries(cluster) == [standby.name]
            workload.wait_for_progress()
    check_that_transaction_commits(connection)
    assert [path.read_text().count("replayed the WAL") for path in logs] == replay_counts


def test_switchover_selects_the_fleet_or_the_primary_on_one_node(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, has_tls=True)
    standbys = [cluster.find_node("standby", index).name for index in range(2)]
    old_primary = cluster.find_node("primary").name
    assert run_switchover(cluster, "--all").returncode == 0
    assert list_primaries(cluster) == standbys
    # A local cluster's machines have the names of their nodes. The second command changes nothing.
    for flag in "--from-machine", "--from-node":
        assert run_switchover(cluster, flag, standbys[0]).returncode == 0
        assert list_primaries(cluster) == [old_primary, standbys[1]]

    for arguments, expected_status, expected_error in [
        ([], 2, "Exactly 1 option"),
        (["--all", "--pair", "pair1"], 2, "Exactly 1 option"),
        (["--pair", "pair3"], 1, "pair3"),
        (["--from-machine", "elsewhere"], 1, 'no machine "elsewhere"'),
    ]:
        result = run_switchover(cluster, *arguments)
        assert (result.returncode, expected_error in result.stderr) == (expected_status, True)
    assert list_primaries(cluster) == [old_primary, standbys[1]]


def test_switchover_is_refused_without_a_standby(create_cluster):
    cluster = create_cluster(spares=0)
    connection = open_transaction(cluster)
    primary = cluster.find_node("primary")
    stop_node(cluster, cluster.find_node("standby"))
    assert "is stopping" in cluster.get_log_path(primary).read_text()
    result = run_switchover(cluster, "--pair", "pair1")
    assert result.returncode == 1
    assert f"pair1: node {primary.name} has no standby in sync" in result.stderr
    cluster.start_processes()
    check_that_transaction_commits(connection)


@pytest.mark.parametrize("spare_count", [0, 1])
def test_rolling_restart_under_load_fails_no_transaction(create_cluster, spare_count):
    cluster = create_cluster(spares=spare_count)
    connection = open_transaction(cluster)
    roles = ["primary", "standby", "spare"][: 2 + spare_count]
    initial_pids = {node.pid for node in cluster.fetch_pair().nodes}
    with run_recorded_workload(cluster.open_connection) as workload:
        # The first round restarts every node, and the second a node in every role.
        nodes = [cluster.find_node(role) for role in roles]
        for target in nodes + roles:
            stop_node(cluster, cluster.find_node(target) if target in roles else target)
            cluster.start_processes()
            wait_until_settled(cluster)
            workload.wait_for_progress()
    check_that_transaction_commits(connection)
    nodes = cluster.fetch_pair().nodes
    assert not initial_pids & {node.pid for node in nodes}
    log_text = "".join(cluster.get_log_path(node).read_text() for node in nodes)
    assert "handed over" in log_text
    assert "is dead" not in log_text and "stopping as" not in log_text


def send_sigterm_to_gateway(cluster):
    (gateway,) = cluster.fetch_status()["gateways"]
    os.kill(gateway["pid"], signal.SIGTERM)


def wait_for_gateway_exit(cluster):
    wait_until(lambda: cluster.fetch_status()["gateways"][0]["pid"] is None, timeout_s=10)


def read_final_sqlstate(connection):
    """Wait for the error that ends an idle connection, without sending anything."""
    assert select.select([connection.fileno()], [], [], 10)[0]
    message = os.read(connection.fileno(), 1024)
    return re.search(rb"\0C(\w{5})\0", message).group(1).decode()


def test_gateway_closes_each_session_when_its_transaction_ends(cluster):
    idle_connection, connection = cluster.open_connection(), open_transaction(cluster)
    send_sigterm_to_gateway(cluster)
    assert read_final_sqlstate(idle_connection) == "57P01"
    assert query_value(cluster.open_connection(), "SELECT 1") == 1
    assert query_value(connection, "SELECT sale_id FROM sales") == 7
    connection.execute("COMMIT")
    wait_for_gateway_exit(cluster)
    cluster.start_processes()
    assert query_value(cluster.open_connection(), "SELECT sale_id FROM sales") == 7


def test_gateway_rolls_back_what_is_open_at_the_drain_timeout(cluster):
    with (cluster.directory / "config/gateway1.toml").open("a") as file:
        file.write('drain_timeout = "500ms"\n')
    send_sigterm_to_gateway(cluster)
    wait_for_gateway_exit(cluster)
    cluster.start_processes()
    connection = open_transaction(cluster)
    start_time = time.monotonic()
    send_sigterm_to_gateway(cluster)
    assert read_final_sqlstate(connection) == "57P01"
    assert time.monotonic() - start_time >= 0.5
    wait_for_gateway_exit(cluster)
    assert cluster.find_node("primary").fetch_status()["engine"]["session_count"] == 0
