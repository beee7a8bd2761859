"""A spare that cannot reach etcd does not know whether it has been promoted."""

import select
import subprocess
import time

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S
from postgres_tools import start_call

# A lease lasts 2.5 s.
LEASE_EXPIRY_S = 4


def has_reply(connection, timeout_s):
    connection.pgconn.send_query(b"SELECT 1")
    is_readable = bool(select.select([connection], [], [], timeout_s)[0])
    connection.close()
    return is_readable


@pytest.mark.xfail(raises=AssertionError, reason="a node learns its pair only from etcd")
def test_pair_serves_while_its_spare_restarts_without_etcd(networked_cluster):
    cluster = networked_cluster
    spare = cluster.find_node("spare").name
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    connection.execute("BEGIN; CREATE TABLE sales (sale_id int)")
    cluster.kill_processes(*ETCD_MEMBERS, spare)
    cluster.start_process(spare)
    time.sleep(LEASE_EXPIRY_S)
    assert has_reply(other_connection, timeout_s=5)
    connection.execute("COMMIT")
    cluster.start_processes()
    cluster.promote_node(spare)
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO sales VALUES (1)")


def inspect_nodes(cluster):
    """A spare that then loses etcd cannot know whether the command has written a promotion."""
    command = [HOLDFAST_PROGRAM, "promote", *cluster.list_common_options("administrator-local")]
    with cluster.network.enter_host(GATEWAYS[0]):
        subprocess.run(command, cwd=cluster.directory, check=True, timeout=30)


@pytest.mark.parametrize(
    "step, restarts",
    [
        ("inspection", False),
        ("inspection", True),
        ("promotion", True),
        pytest.param(
            "missed inspection",
            False,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=False, reason="a status request marks no node"
            ),
        ),
    ],
)
def test_promoted_spare_without_etcd_renews_no_lease(networked_cluster, step, restarts):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    connection = cluster.open_connection(GATEWAYS[1])
    cut_off_hosts = [primary, standby, GATEWAYS[1]]

    def cut_off_hosts_from_others(extra_links=()):
        other_hosts = set(cluster.hosts) - set(cut_off_hosts)
        cluster.network.set_dropped_links(
            [*list_two_way_links(cut_off_hosts, other_hosts), *extra_links]
        )

    cut_off_hosts_from_others()
    wait_until(lambda: cluster.fetch_node_status(spare)["activity"] == "waiting for a primary")
    if step == "promotion":
        cluster.force_promotion()
    elif step == "inspection":
        inspect_nodes(cluster)
    else:
        # The request times out after 2 s, and the command then uses the status address.
        cut_off_hosts_from_others(list_two_way_links([spare], GATEWAYS[:1]))
        inspection = start_call(inspect_nodes, cluster)
        time.sleep(2.4)
        cut_off_hosts_from_others()
        inspection.result()
    cut_off_hosts.append(spare)
    if restarts:
        cluster.kill_processes(spare)
        cut_off_hosts_from_others()
        cluster.start_process(spare)
    else:
        # The standby relays its lease to the primary.
        cut_off_hosts_from_others(list_two_way_links([spare], [primary]))
    wait_until(lambda: cluster.fetch_node_status(spare))
    time.sleep(LEASE_EXPIRY_S)
    assert not has_reply(connection, timeout_s=OBSERVATION_S + 1)
