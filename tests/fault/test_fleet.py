"""Pairs and nodes in the fleet directory: creation, replacement from the pool, and etcd's loss."""

import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import psycopg
import pytest
from disk_faults import limit_disk_capacity, preload_injector
from holdfast_tools.cluster import Node, kill_gateway, run_holdfast, wait_until
from holdfast_tools.ports import HOST, reserve_ports
from node_tools import (
    FULL_SUITE_ONLY,
    FULL_SUITE_SCALE,
    expect_log_text,
    kill_nodes,
    wait_until_settled,
)
from postgres_tools import query_value, start_call
from recorded_workload import run_recorded_workload
from recovery_tools import run_command, run_nodes, wait_for_activity


def run_admin_command(cluster, *arguments):
    result = run_holdfast(*arguments, "--data-dir", cluster.directory)
    if result.returncode != 0:
        raise RuntimeError(result.stderr)
    return result.stdout


def list_nodes(cluster, group):
    """Return the rows of `holdfast GROUP list` by node name."""
    rows = json.loads(run_admin_command(cluster, group, "list", "--json"))
    return {row["node"]: row for row in rows}


def configure_nodes(cluster, lines_by_node, **common_options):
    for name, line in lines_by_node.items():
        with (cluster.directory / f"config/{name}.toml").open("a") as file:
            file.write(line + "\n")
    cluster.restart_with_node_options(**common_options)


def wait_for_replacement(cluster, lost_node):
    wait_until(lambda: lost_node.name not in [node.name for node in cluster.fetch_pair().nodes])
    wait_until(lambda: len(cluster.fetch_pair().nodes) == 3)
    wait_until_settled(cluster)


def create_seat(connection):
    connection.execute("CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")


def test_running_gateway_serves_a_new_pair(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=4)
    gateways = cluster.fetch_status()["gateways"]
    with pytest.raises(psycopg.OperationalError, match='database "sales" does not exist'):
        cluster.open_connection(dbname="sales")
    with pytest.raises(RuntimeError, match='pair "refunds" needs 3 running nodes'):
        run_admin_command(cluster, "pair", "create", "sales", "refunds")
    assert len(list_nodes(cluster, "pool")) == 4

    run_admin_command(cluster, "pair", "create", "sales")
    connection = cluster.open_connection(dbname="sales")
    create_seat(connection)
    cluster.kill_node("primary", pair_index=1)
    assert query_value(connection, "SELECT seat FROM seats") == 7
    assert cluster.fetch_status()["gateways"] == gateways
    assert len(list_nodes(cluster, "pool")) == 1
    with pytest.raises(RuntimeError, match='pair "sales" already exists'):
        run_admin_command(cluster, "pair", "create", "sales")


def test_pool_replaces_every_node_under_load_and_the_old_ones_keep_their_data(create_cluster):
    cluster = create_cluster(pool_nodes=3)
    cluster.restart_with_node_options(replacement_delay="1s")
    original_nodes = cluster.fetch_pair().nodes
    with run_recorded_workload(cluster.open_connection) as workload:
        for node in original_nodes:
            node.send_signal(signal.SIGKILL)
            wait_for_replacement(cluster, node)
            workload.wait_for_progress()
        epoch = cluster.fetch_pair().epoch
        emptied_node, *retired_nodes = original_nodes
        shutil.rmtree(emptied_node.data_directory)
        cluster.start_processes()
    assert cluster.fetch_pair().epoch == epoch
    assert {name: row["state"] for name, row in list_nodes(cluster, "pool").items()} == {
        emptied_node.name: "unassigned",
        **{node.name: "retired" for node in retired_nodes},
    }
    assert all(any(Path(node.data_directory).iterdir()) for node in retired_nodes)


def test_paused_node_retires_when_it_resumes_and_can_rejoin_its_pair(create_cluster):
    cluster = create_cluster(pool_nodes=1)
    cluster.restart_with_node_options(replacement_delay="1s")
    with run_recorded_workload(cluster.open_connection):
        with cluster.pause_node("primary") as paused_node:
            wait_for_replacement(cluster, paused_node)
        wait_until(lambda: paused_node.fetch_status()["activity"].startswith("retired"))
        wait_for_replacement(cluster, cluster.kill_node("primary"))
    assert paused_node.name in list_nodes(cluster, "pair")


def test_retired_node_with_the_last_copy_can_be_promoted(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1)
    cluster.restart_with_node_options(replacement_delay="1s")
    create_seat(cluster.open_connection())
    with cluster.pause_node("standby") as retired_node:
        wait_until(lambda: retired_node.name in list_nodes(cluster, "pool"))
        cluster.wait_until_in_sync()
        members = [cluster.find_node(role) for role in ["primary", "standby"]]
        for node in members:
            node.send_signal(signal.SIGKILL)
    wait_until(lambda: retired_node.fetch_status()["activity"].startswith("retired"))
    run_admin_command(cluster, "pool", "reinstate", retired_node.name)
    wait_until(lambda: retired_node.fetch_status()["activity"] == "waiting for a primary")
    run_command(cluster, "promote", "--force")
    assert query_value(cluster.open_connection(), "SELECT seat FROM seats") == 7


@FULL_SUITE_ONLY
def test_commands_reach_hundreds_of_nodes_with_tls(create_cluster):
    """Together, the handshakes take longer than the timeout of one status request."""
    cluster = create_cluster(
        has_tls=True, pool_nodes=round(192 * FULL_SUITE_SCALE), buffer_pool="8MB"
    )
    for command in [["status"], ["cluster", "status"]]:
        assert "unreachable" not in run_admin_command(cluster, *command)


@pytest.mark.parametrize("command", ["status", "cluster status"])
def test_status_waits_while_answers_keep_arriving(create_cluster, command):
    cluster = create_cluster(pool_nodes=12, buffer_pool="8MB")
    pids = [node["pid"] for node in cluster.fetch_status()["pool"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    output = start_call(run_admin_command, cluster, *command.split())
    for pid in pids:
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)
    assert "unreachable" not in output.result()


def test_two_pairs_never_claim_the_same_node(create_cluster):
    cluster = create_cluster(pairs=2, pool_nodes=1)
    cluster.restart_with_node_options(replacement_delay="1s")
    spares = [cluster.kill_node("spare", pair_index) for pair_index in range(2)]
    log_paths = [cluster.get_log_path(cluster.find_node("primary", index)) for index in range(2)]
    wait_until(lambda: any("needs another node" in path.read_text() for path in log_paths))
    rows = list_nodes(cluster, "pair")
    assert sorted(row["pair"] for row in rows.values()) == ["pair1"] * 3 + ["pair2"] * 3
    assert "pool-node1" in rows
    assert sum(spare.name in rows for spare in spares) == 1


def test_replacement_and_creation_respect_zones(create_cluster):
    cluster = create_cluster(pool_nodes=3)
    zones = {"pair1-node1": "a", "pair1-node2": "b", "pair1-node3": "c"}
    zones |= {"pool-node1": "a", "pool-node2": "a", "pool-node3": "b"}
    lines = {name: f'zone = "{zone}"' for name, zone in zones.items()}
    configure_nodes(cluster, lines, replacement_delay="1s")
    with pytest.raises(RuntimeError, match="in different zones, but the pool has 2"):
        run_admin_command(cluster, "pair", "create", "sales")

    _, node_in_zone_b, node_in_zone_c = cluster.fetch_pair().nodes
    node_in_zone_b.send_signal(signal.SIGKILL)
    wait_for_replacement(cluster, node_in_zone_b)
    assert list(list_nodes(cluster, "pair")) == ["pair1-node1", "pair1-node3", "pool-node3"]

    node_in_zone_c.send_signal(signal.SIGKILL)
    wait_until(lambda: cluster.find_node("down") and cluster.fetch_pair().in_sync)
    config_path = cluster.directory / f"config/{node_in_zone_c.name}.toml"
    result = run_holdfast("node", "--config", config_path, "--zone=a")
    assert result.returncode == 1
    assert 'because they share zone "a"' in result.stderr


def test_promoted_spare_leaves_its_shared_machine_as_a_spare_again(create_cluster):
    cluster = create_cluster(pool_nodes=1)
    configure_nodes(cluster, {"pair1-node3": "spare_host = true"}, replacement_delay="1s")

    def is_spare_host_a_spare():
        return cluster.fetch_pair().in_sync and cluster.find_node("spare").name == "pair1-node3"

    wait_until(is_spare_host_a_spare)
    wait_until_settled(cluster)
    spare = cluster.find_node("spare")
    with run_recorded_workload(cluster.open_connection):
        with expect_log_text(cluster, spare, "role standby"):
            lost_node = cluster.kill_node("primary")
        wait_for_replacement(cluster, lost_node)
        wait_until(is_spare_host_a_spare)


def test_only_a_stopped_node_without_a_role_can_be_removed(create_cluster):
    cluster = create_cluster(pool_nodes=1)
    spare = cluster.find_node("spare")
    with pytest.raises(RuntimeError, match="is running"):
        run_admin_command(cluster, "pool", "remove", spare.name)
    with cluster.pause_node("spare"):
        run_admin_command(cluster, "pool", "remove", spare.name)
        wait_until(lambda: "pool-node1" in list_nodes(cluster, "pair"))

    primary = cluster.find_node("primary")
    for node in sorted(cluster.fetch_pair().nodes, key=lambda node: node == primary):
        node.send_signal(signal.SIGKILL)
    with pytest.raises(RuntimeError, match="may hold the only copy"):
        run_admin_command(cluster, "pool", "remove", primary.name)


def test_second_node_cannot_take_the_name_of_a_running_one(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1)
    [pool_node] = [Node(**fields) for fields in cluster.fetch_status()["pool"]]
    pool_node.send_signal(signal.SIGKILL)
    wait_until(lambda: cluster.fetch_status()["pool"][0]["role"] == "down")
    config_path = cluster.directory / f"config/{pool_node.name}.toml"
    result = run_holdfast("node", "--config", config_path, "--name=pair1-node1")
    assert result.returncode == 1
    assert 'a node named "pair1-node1" is already running' in result.stderr


def test_gateway_restarts_and_serves_while_etcd_is_paused(cluster):
    create_seat(cluster.open_connection())
    status = cluster.fetch_status()
    os.kill(status["etcd"]["pid"], signal.SIGSTOP)
    kill_gateway(status["gateways"][0]["pid"])
    cluster.start_processes()
    connection = cluster.open_connection()
    connection.execute("UPDATE seats SET seat = 8")
    assert query_value(connection, "SELECT seat FROM seats") == 8


def test_returning_node_never_shares_a_zone_with_its_replacement(create_cluster):
    cluster = create_cluster(pool_nodes=1)
    names = ["pair1-node3", "pool-node1"]
    configure_nodes(cluster, dict.fromkeys(names, 'zone = "c"'), replacement_delay="1s")
    retired_node = cluster.fetch_pair().nodes[2]
    retired_node.send_signal(signal.SIGKILL)
    wait_for_replacement(cluster, retired_node)
    cluster.start_processes()
    with pytest.raises(RuntimeError, match='share zone "c"'):
        run_admin_command(cluster, "pool", "reinstate", retired_node.name)

    kill_nodes(cluster, cluster.fetch_pair().nodes)
    run_command(cluster, "promote", "--force", "--node", retired_node.name)
    assert [name for name in names if name in list_nodes(cluster, "pair")] == [retired_node.name]


def test_spare_host_keeps_its_role_beside_a_full_node(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    configure_nodes(cluster, {"pair1-node3": "spare_host = true"})
    wait_until(lambda: cluster.find_node("spare").name == "pair1-node3")
    full_node = cluster.find_node("standby")
    capacity = 300 << 20
    limit_disk_capacity(full_node, capacity)
    with (Path(full_node.data_directory) / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, capacity // 2)
    wait_until(lambda: cluster.find_node("spare").name == full_node.name)
    wait_until_settled(cluster)
    epoch = cluster.fetch_pair().epoch
    # A member on a spare host looks for a successor every second.
    time.sleep(4)
    assert cluster.fetch_pair().epoch == epoch


def test_replaced_node_exits_when_it_resumes_beside_its_namesake(cluster, tmp_path):
    spare = cluster.find_node("spare")
    spare.send_signal(signal.SIGSTOP)
    with reserve_ports(3) as port:
        client, peer, status = (f"{HOST}:{port + index}" for index in range(3))
        options = [f"--client-address={client}", f"--peer-address={peer}"]
        options += [f"--status-address={status}", f"--data-dir={tmp_path / 'data'}"]
        with run_nodes(cluster, [spare], *options):
            wait_for_activity(Node(spare.name, "spare", None, "", client, status), "following")
            with expect_log_text(cluster, spare, "is already running at"):
                spare.send_signal(signal.SIGCONT)
            run_admin_command(cluster, "status", "--wait", "30s")


@pytest.mark.parametrize("delay_s", [0.0005, 0.001, 0.002, 0.004])
def test_stop_during_a_handover_is_recorded(cluster, delay_s):
    nodes = [cluster.find_node(role) for role in ("spare", "primary", "standby")]
    for node in nodes:
        node.send_signal(signal.SIGTERM)
        time.sleep(delay_s)
    wait_until(lambda: all(node.role == "down" for node in cluster.fetch_pair().nodes))
    with reserve_ports(3) as port:
        for index, node in enumerate(nodes):
            path = cluster.directory / f"config/{node.name}.toml"
            address_line = f'peer_address = "{HOST}:{port + index}"'
            path.write_text(re.sub("peer_address = .*", address_line, path.read_text()))
            old_directory = shutil.move(node.data_directory, f"{node.data_directory}.old")
            shutil.copytree(old_directory, node.data_directory)
        with run_nodes(cluster, nodes):
            run_admin_command(cluster, "status", "--wait", "20s")
