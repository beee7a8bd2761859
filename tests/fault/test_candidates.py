"""A faulty machine does not become the only member while the other two nodes can form a pair."""

import subprocess
import time

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from networked_cluster import GATEWAYS, OBSERVATION_S, PAIR_NAME, PEER_PORT


@pytest.fixture
def open_transaction(networked_cluster):
    with networked_cluster.open_connection() as connection:
        connection.execute("CREATE TABLE notes (body text)")
        connection.execute("BEGIN; INSERT INTO notes VALUES ('first')")
        yield connection


def commit_transaction(connection):
    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    assert ("first",) in connection.execute("SELECT body FROM notes").fetchall()


def build_syn_condition(cluster, name):
    return f"ip daddr {cluster.network.get_address(name)} tcp dport {PEER_PORT} tcp flags syn"


def test_standby_that_accepts_no_connection_does_not_take_over(networked_cluster, open_transaction):
    cluster = networked_cluster
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    cluster.network.set_dropped_links([(primary, standby)], [build_syn_condition(cluster, standby)])
    time.sleep(OBSERVATION_S)
    assert cluster.fetch_node_status(primary)["role"] == "primary"
    cluster.kill_processes(standby)
    commit_transaction(open_transaction)


def test_standby_that_accepts_no_connection_gets_no_handover(networked_cluster, open_transaction):
    cluster = networked_cluster
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    cluster.network.set_dropped_links([], [build_syn_condition(cluster, standby)])
    command = [HOLDFAST_PROGRAM, "switchover", f"--pair={PAIR_NAME}"]
    command += cluster.list_common_options("administrator-local")
    with cluster.network.enter_host(GATEWAYS[0]):
        result = subprocess.run(
            command, cwd=cluster.directory, capture_output=True, text=True, timeout=60
        )
    assert f"node {standby} did not take over" in result.stdout + result.stderr
    commit_transaction(open_transaction)
    assert cluster.find_node("primary").name == primary


def test_standby_that_gets_only_small_packets_is_replaced(networked_cluster, open_transaction):
    cluster = networked_cluster
    standby, spare = (cluster.find_node(role).name for role in ("standby", "spare"))
    address = cluster.network.get_address(standby)
    # The statuses of a new pair and its requests to etcd still pass.
    cluster.network.set_dropped_links(
        [],
        [
            f"ip {direction} {address} tcp {port} {PEER_PORT} meta length > 1200"
            for direction in ("saddr", "daddr")
            for port in ("sport", "dport")
        ],
    )
    open_transaction.execute("INSERT INTO notes VALUES (%s)", ["x" * 4000])
    commit_transaction(open_transaction)
    wait_until(lambda: cluster.fetch_node_status(spare).get("role") == "standby")
