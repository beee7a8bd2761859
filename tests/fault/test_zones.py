"""A fleet in three zones survives the loss of one, and reports what would prevent that."""

import os
import signal
import time

import pytest
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes, list_all_nodes
from recovery_tools import power_off, run_command

PAIR_COUNT = 6


def configure_nodes(cluster, get_options):
    """Restart the cluster with `get_options(name)` in the configuration of each node."""
    cluster.stop_processes()
    for node in list_all_nodes(cluster):
        path = cluster.directory / f"config/{node.name}.toml"
        options = get_options(node.name)
        lines = [line for line in path.read_text().splitlines() if line.split()[0] not in options]
        path.write_text("\n".join(lines + [f'{key} = "{value}"' for key, value in options.items()]))
    cluster.start_processes()


def test_every_transaction_survives_a_lost_zone_without_etcd(create_cluster):
    cluster = create_cluster(pairs=PAIR_COUNT, buffer_pool="16MB")
    configure_nodes(cluster, lambda name: {"zone": name[-1]})
    connections = [cluster.open_connection(index) for index in range(PAIR_COUNT)]
    os.kill(cluster.fetch_status()["etcd"]["pid"], signal.SIGSTOP)
    for zone in "123":
        for connection in connections:
            connection.execute(f"BEGIN; CREATE TABLE sales{zone} (seat int)")
        nodes = [node for node in list_all_nodes(cluster) if node.name.endswith(zone)]
        # A machine without power closes no connection.
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        for connection in connections:
            connection.execute(f"INSERT INTO sales{zone} VALUES (1); COMMIT")
        assert time.monotonic() - start_time < 3
        power_off(cluster, nodes)
        cluster.start_processes()


def test_status_reports_a_machine_and_a_zone_on_which_the_fleet_depends(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")

    def get_options(name):
        if name.endswith("node2"):
            return {"zone": "b", "machine": "shared", "machine_capacity": 1}
        return {"zone": "a"}

    configure_nodes(cluster, get_options)
    notes = [
        "machine shared: has 2 data nodes, but capacity for only 1 as members",
        "pair1: the loss of zone a would leave no quorum",
    ]
    wait_until(lambda: all(note in run_command(cluster, "status") for note in notes))


@pytest.mark.xfail(raises=TimeoutError, reason="one of three voters is no quorum")
def test_pair_whose_only_possible_arbiter_is_a_primary_survives_all_primaries(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    configure_nodes(cluster, lambda name: {"machine": "shared"} if name.endswith("node2") else {})
    for arbiter in cluster.list_arbiters():
        kill_nodes(cluster, [arbiter])
        run_command(cluster, "pool", "remove", arbiter.name)
        run_command(cluster, "status", "--wait", "30s")
    run_command(cluster, "switchover", "--from-machine", "shared")
    standby = cluster.find_node("standby")
    kill_nodes(cluster, [cluster.find_node("primary", index) for index in range(2)])
    wait_until(lambda: standby.fetch_status()["role"] == "primary", timeout_s=3)
