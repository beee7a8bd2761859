"""Members that are cut off from some machines, but still reach etcd, give up their roles."""

import select
import time

import pytest
from holdfast_tools.cluster import wait_until
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S, PEER_PORT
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


def wait_for_lost_primary(cluster, spare):
    wait_until(lambda: cluster.fetch_node_status(spare).get("activity") == "waiting for a primary")


def test_primary_stops_before_a_forced_promotion_finishes(networked_cluster):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    cluster.network.set_dropped_links(list_two_way_links([primary, standby], [spare, *GATEWAYS]))
    wait_for_lost_primary(cluster, spare)
    assert cluster.fetch_node_status(primary)["in_sync"]

    cluster.force_promotion()
    assert cluster.fetch_node_status(primary)["role"] == "spare"
    assert cluster.fetch_node_status(spare)["role"] == "primary"


@pytest.mark.parametrize("etcd_member_count", [0, 1])
def test_pair_that_is_cut_off_acknowledges_nothing_after_a_forced_promotion(
    networked_cluster, etcd_member_count
):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    followers = [name for name in ETCD_MEMBERS[::-1] if name != cluster.find_etcd_leader()]
    cut_off_hosts = [primary, standby, GATEWAYS[1], *followers[:etcd_member_count]]
    with cluster.open_connection(GATEWAYS[1]) as connection:
        connection.execute("CREATE TABLE sales (sale_id int)")
        other_hosts = set(cluster.hosts) - set(cut_off_hosts)
        cluster.network.set_dropped_links(list_two_way_links(cut_off_hosts, other_hosts))
        wait_for_lost_primary(cluster, spare)
        cluster.force_promotion()
        connection.pgconn.send_query(b"INSERT INTO sales VALUES (1)")
        assert not select.select([connection], [], [], OBSERVATION_S)[0]
        connection.close()


def test_data_directory_at_another_address_does_not_replace_the_only_member(
    create_networked_cluster, monkeypatch
):
    cluster = create_networked_cluster(spares=0)
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    cluster.kill_processes(standby)
    wait_until(
        lambda: cluster.fetch_node_status(primary)["activity"] == "serving without a standby"
    )
    cluster.kill_processes(primary)
    monkeypatch.setattr("networked_cluster.PEER_PORT", PEER_PORT + 10)
    cluster.start_process(primary)
    cluster.check_never_primary(primary)
    assert "or peer address" in cluster.fetch_node_status(primary)["activity"]
