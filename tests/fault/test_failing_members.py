"""Members that are cut off from some machines, but reach the arbiters, give up their roles."""

import time

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, PEER_PORT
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


@pytest.mark.parametrize("arbiter_host_count", [0, 1, 3])
def test_promotion_is_refused_while_members_that_are_cut_off_can_commit(
    networked_cluster, arbiter_host_count
):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    cut_off_hosts = [primary, standby, GATEWAYS[1]]
    other_hosts = set(cluster.hosts) - {*cut_off_hosts, *ETCD_MEMBERS[:arbiter_host_count]}
    with cluster.open_connection(GATEWAYS[1]) as connection:
        connection.execute("CREATE TABLE sales (sale_id int)")
        cluster.network.set_dropped_links(list_two_way_links(cut_off_hosts, other_hosts))
        wait_for_lost_primary(cluster, spare)
        for options in ([], ["--powered-off", primary], ["--powered-off", standby]):
            assert cluster.run_admin_command("promote", "--force", *options).returncode == 1
        cluster.check_never_primary(spare)
        connection.execute("INSERT INTO sales VALUES (1)")
    cluster.network.set_dropped_links([])
    with cluster.open_connection(GATEWAYS[0]) as connection:
        assert connection.execute("TABLE sales").fetchall() == [(1,)]


def test_replaced_members_acknowledge_nothing_when_they_return_behind_a_cut(networked_cluster):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    with cluster.open_connection(GATEWAYS[1]) as connection:
        connection.execute("CREATE TABLE sales (sale_id int)")
    cut_off_hosts = [primary, standby, GATEWAYS[1], ETCD_MEMBERS[0]]
    other_hosts = set(cluster.hosts) - set(cut_off_hosts)
    cluster.network.set_dropped_links(list_two_way_links(cut_off_hosts, other_hosts))
    cluster.power_off(primary, standby)
    wait_for_lost_primary(cluster, spare)
    cluster.run_admin_command(
        "promote", "--force", "--in-doubt=keep", "--powered-off", primary, standby
    ).check_returncode()
    assert cluster.fetch_node_status(spare)["role"] == "primary"

    for name in (primary, standby):
        cluster.start_process(name)
    for name in (primary, standby):
        cluster.check_never_primary(name)
    with pytest.raises(psycopg.OperationalError):
        cluster.open_connection(GATEWAYS[1])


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
