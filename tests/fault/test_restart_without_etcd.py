"""A node that restarts while etcd does not answer starts with its stored assignment."""

import select
import subprocess
import time

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from holdfast_tools.ports import HOST, reserve_ports
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S
from recovery_tools import run_command, run_nodes

# A lease lasts 2.5 s.
LEASE_EXPIRY_S = 4


def has_reply(connection, timeout_s):
    connection.pgconn.send_query(b"SELECT 1")
    is_readable = bool(select.select([connection], [], [], timeout_s)[0])
    connection.close()
    return is_readable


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
    """A spare that dies after this cannot know whether the command has written a promotion."""
    command = [HOLDFAST_PROGRAM, "promote", *cluster.list_common_options("administrator-local")]
    with cluster.network.enter_host(GATEWAYS[0]):
        subprocess.run(command, cwd=cluster.directory, check=True, timeout=30)


def restore_assignment(cluster, name):
    """An inspection removes the assignment from the record file, and a restart stores it again."""
    cluster.kill_processes(name)
    cluster.start_process(name)
    wait_until(
        lambda: b'"pair_name"' in (cluster.directory / "data" / name / "record").read_bytes()
    )


@pytest.mark.parametrize(
    "has_served, has_assignment", [(False, False), (True, False), (True, True)]
)
def test_promoted_spare_that_restarts_without_etcd_renews_no_lease(
    networked_cluster, has_served, has_assignment
):
    cluster = networked_cluster
    primary, standby, spare = (
        cluster.find_node(role).name for role in ("primary", "standby", "spare")
    )
    connection = cluster.open_connection(GATEWAYS[1])
    cut_off_hosts = [primary, standby, GATEWAYS[1]]

    def cut_off_hosts_from_others():
        other_hosts = set(cluster.hosts) - set(cut_off_hosts)
        cluster.network.set_dropped_links(list_two_way_links(cut_off_hosts, other_hosts))

    cut_off_hosts_from_others()
    wait_until(lambda: cluster.fetch_node_status(spare)["activity"] == "waiting for a primary")
    if has_served:
        cluster.force_promotion()
    else:
        inspect_nodes(cluster)
    if has_assignment:
        restore_assignment(cluster, spare)
    cluster.kill_processes(spare)
    cut_off_hosts.append(spare)
    cut_off_hosts_from_others()
    cluster.start_process(spare)
    wait_until(lambda: cluster.fetch_node_status(spare))
    if has_assignment:
        wait_until(lambda: cluster.fetch_node_status(spare).get("pair"))
    time.sleep(LEASE_EXPIRY_S)
    assert not has_reply(connection, timeout_s=OBSERVATION_S + 1)


def test_spare_that_never_reaches_etcd_is_replaced(create_cluster):
    cluster = create_cluster(pool_nodes=1, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="3s")
    spare = cluster.kill_node("spare")
    with reserve_ports(1) as port, run_nodes(cluster, [spare], f"--etcd-endpoints={HOST}:{port}"):
        wait_until(lambda: "last known nodes" in cluster.get_log_path(spare).read_text())
        wait_until(lambda: spare.name in run_command(cluster, "pool", "list"))
