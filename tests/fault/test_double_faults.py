"""Combinations of two faults."""

import select
import time

import pytest
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S

REPLY_TIMEOUT_S = 5


def expect_reply(connection):
    connection.pgconn.send_query(b"SELECT 1")
    is_readable = select.select([connection], [], [], REPLY_TIMEOUT_S)[0]
    connection.close()
    assert is_readable


@pytest.mark.parametrize("spares", [1, 0])
def test_gateways_that_each_lose_another_member_are_served(create_networked_cluster, spares):
    cluster = create_networked_cluster(spares=spares)
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    connections = [cluster.open_connection(gateway) for gateway in GATEWAYS]
    cluster.network.set_dropped_links(
        list_two_way_links([GATEWAYS[0]], [primary]) + list_two_way_links([GATEWAYS[1]], [standby])
    )
    for connection in connections:
        expect_reply(connection)


def test_replies_resume_when_a_member_restarts_while_etcd_is_down(networked_cluster):
    cluster = networked_cluster
    standby = cluster.find_node("standby").name
    connection = cluster.open_connection()
    cluster.kill_processes(*ETCD_MEMBERS, standby)
    cluster.start_process(standby)
    expect_reply(connection)


def test_standby_without_clients_does_not_replace_a_healthy_primary(create_networked_cluster):
    """The standby's machine also has the member of etcd that the primary uses first."""
    cluster = create_networked_cluster(spares=0)
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    connection = cluster.open_connection()
    links = list_two_way_links([standby], [primary, *GATEWAYS])
    links += list_two_way_links([primary], ETCD_MEMBERS[:1])
    with cluster.network.drop_links(links):
        time.sleep(OBSERVATION_S)
        expect_reply(connection)
