"""Members that are cut off from some machines, but still reach etcd, give up their roles."""

import subprocess
import time

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import GATEWAYS
from recorded_workload import run_recorded_workload


@pytest.mark.parametrize("role", ["primary", "standby"])
@pytest.mark.parametrize("list_links", [list_two_way_links, list_one_way_links])
def test_member_that_loses_both_nodes_and_then_dies_costs_no_transaction(
    networked_cluster, role, list_links
):
    cluster = networked_cluster
    name = cluster.find_node(role).name
    other_names = [other for other in cluster.node_names if other != name]
    with run_recorded_workload(cluster.open_connection):
        cluster.network.set_dropped_links(list_links(other_names, [name]))
        time.sleep(1)
        cluster.kill_processes(name)


def test_primary_stops_before_a_forced_promotion_finishes(networked_cluster):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    cluster.network.set_dropped_links(list_two_way_links([primary, standby], [spare, *GATEWAYS]))
    wait_until(lambda: cluster.fetch_node_status(spare).get("activity") == "waiting for a primary")
    assert cluster.fetch_node_status(primary)["in_sync"]

    command = [HOLDFAST_PROGRAM, "promote", "--force"]
    command += cluster.list_common_options("administrator-local")
    with cluster.network.enter_host(GATEWAYS[0]):
        subprocess.run(command, cwd=cluster.directory, check=True, timeout=30)
    assert cluster.fetch_node_status(primary)["role"] == "spare"
    assert cluster.fetch_node_status(spare)["role"] == "primary"
