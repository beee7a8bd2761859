"""A spare that cannot reach etcd does not know whether it has been promoted."""

import base64
import json
import select
import subprocess
import threading
import time
from collections import namedtuple
from contextlib import contextmanager

import pytest
from etcd_proxy import run_etcd_proxy
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S, PAIR_NAME

# A lease lasts 2.5 s.
LEASE_EXPIRY_S = 4

Roles = namedtuple("Roles", ["primary", "standby", "spare"])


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


def cut_off_members(cluster, roles, other_hosts=(), extra_links=()):
    """Separate the members, the second gateway and `other_hosts` from the rest."""
    hosts = {roles.primary, roles.standby, GATEWAYS[1], *other_hosts}
    links = list_two_way_links(hosts, set(cluster.hosts) - hosts)
    cluster.network.set_dropped_links([*links, *extra_links])


def start_partition(cluster):
    """Cut off the members. Return the nodes' names and a connection through their gateway."""
    roles = Roles(*(cluster.find_node(role).name for role in Roles._fields))
    connection = cluster.open_connection(GATEWAYS[1])
    cut_off_members(cluster, roles)
    wait_until(
        lambda: cluster.fetch_node_status(roles.spare)["activity"] == "waiting for a primary"
    )
    return roles, connection


def reconnect_spare_to_standby(cluster, roles):
    """The spare loses etcd, and the standby relays its lease to the primary."""
    cut_off_members(
        cluster, roles, [roles.spare], list_two_way_links([roles.spare], [roles.primary])
    )


def check_lease_expires(connection):
    time.sleep(LEASE_EXPIRY_S)
    assert not has_reply(connection, timeout_s=OBSERVATION_S + 1)


@contextmanager
def start_command(cluster, *arguments):
    command = [HOLDFAST_PROGRAM, *arguments]
    command += cluster.list_common_options("administrator-local")
    with cluster.network.enter_host(GATEWAYS[0]):
        process = subprocess.Popen(command, cwd=cluster.directory)
    with process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize(
    "step, restarts", [("inspection", False), ("inspection", True), ("promotion", True)]
)
def test_promoted_spare_without_etcd_renews_no_lease(networked_cluster, step, restarts):
    cluster = networked_cluster
    roles, connection = start_partition(cluster)
    if step == "promotion":
        cluster.force_promotion()
    else:
        inspect_nodes(cluster)
    if restarts:
        cluster.kill_processes(roles.spare)
        cut_off_members(cluster, roles, [roles.spare])
        cluster.start_process(roles.spare)
    else:
        reconnect_spare_to_standby(cluster, roles)
    wait_until(lambda: cluster.fetch_node_status(roles.spare))
    check_lease_expires(connection)


def test_promoted_spare_that_missed_the_first_inspection_renews_no_lease(networked_cluster):
    cluster = networked_cluster
    roles, connection = start_partition(cluster)
    epoch = cluster.fetch_etcd_epoch(ETCD_MEMBERS[0])
    cut_off_members(
        cluster, roles, [], list_two_way_links([roles.spare], [*ETCD_MEMBERS, GATEWAYS[0]])
    )
    with start_command(cluster, "promote", "--force"):
        # The request times out after 2 s, and the command then uses the status address.
        time.sleep(2.4)
        cut_off_members(cluster, roles, [], list_two_way_links([roles.spare], ETCD_MEMBERS))
        wait_until(lambda: cluster.fetch_etcd_epoch(ETCD_MEMBERS[0]) != epoch)
        reconnect_spare_to_standby(cluster, roles)
        check_lease_expires(connection)


def test_promoted_spare_that_missed_a_rename_renews_no_lease(networked_cluster):
    cluster = networked_cluster
    roles, connection = start_partition(cluster)
    cut_off_members(cluster, roles, [], list_two_way_links([roles.spare], ETCD_MEMBERS))

    def fetch_record():
        request = {"key": base64.b64encode(b"/holdfast/pairs/sales").decode()}
        entries = cluster.call_etcd(ETCD_MEMBERS[0], "/v3/kv/range", request).get("kvs")
        return json.loads(base64.b64decode(entries[0]["value"])) if entries else {}

    with start_command(cluster, "pair", "rename", PAIR_NAME, "sales", "--force"):
        wait_until(fetch_record)
    with start_command(cluster, "promote", "--force"):
        wait_until(lambda: fetch_record().get("forced_epoch"))
    reconnect_spare_to_standby(cluster, roles)
    check_lease_expires(connection)


def test_spare_that_restarts_before_the_write_of_its_promotion_renews_no_lease(networked_cluster):
    cluster = networked_cluster
    roles, connection = start_partition(cluster)
    epoch = cluster.fetch_etcd_epoch(ETCD_MEMBERS[0])
    write_received, write_released = threading.Event(), threading.Event()

    def delay_promotion(body):
        for request in body.get("success", []):
            if json.loads(base64.b64decode(request["request_put"]["value"]))["epoch"] != epoch:
                write_received.set()
                write_released.wait(30)

    endpoints = list(cluster.etcd_endpoints)
    with run_etcd_proxy(cluster, ETCD_MEMBERS[0]) as proxy:
        proxy.handle_request_body = delay_promotion
        del cluster.etcd_endpoints[1:]
        with start_command(cluster, "promote", "--force"):
            cluster.etcd_endpoints = endpoints
            assert write_received.wait(30)
            cluster.kill_processes(roles.spare)
            cluster.start_process(roles.spare)
            wait_until(lambda: cluster.fetch_node_status(roles.spare).get("epoch") == epoch)
            cut_off_members(cluster, roles, [], list_two_way_links([roles.spare], ETCD_MEMBERS))
            write_released.set()
            wait_until(lambda: cluster.fetch_etcd_epoch(ETCD_MEMBERS[0]) != epoch)
    reconnect_spare_to_standby(cluster, roles)
    check_lease_expires(connection)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_name_released_during_the_creation_keeps_no_record(create_networked_cluster, is_renamed):
    cluster = create_networked_cluster(spares=0, is_started=False)
    record_key = base64.b64encode(f"/holdfast/pairs/{PAIR_NAME}".encode()).decode()
    directory_key = base64.b64encode(b"/holdfast/directory").decode()
    write_received, write_released = threading.Event(), threading.Event()

    def delay_first_record(body):
        if body.get("compare") and body["compare"][0]["key"] == record_key:
            if body["compare"][0]["mod_revision"] == "0":
                write_received.set()
                write_released.wait(30)

    def fetch_entries(key):
        response = wait_until(
            lambda: cluster.call_etcd(ETCD_MEMBERS[0], "/v3/kv/range", {"key": key})
        )
        return response.get("kvs")

    def has_pair():
        directory = json.loads(base64.b64decode(fetch_entries(directory_key)[0]["value"]))
        return PAIR_NAME in directory["pairs"]

    with run_etcd_proxy(cluster, ETCD_MEMBERS[0]) as proxy:
        proxy.handle_request_body = delay_first_record
        del cluster.etcd_endpoints[1:]
        for name in [*ETCD_MEMBERS, *cluster.node_names]:
            cluster.start_process(name)
        for name in cluster.node_names:
            wait_until(lambda: "pool" in cluster.fetch_node_status(name).get("activity", ""))
        with start_command(cluster, "pair", "create", PAIR_NAME, "--spares=0"):
            wait_until(write_received.is_set)
        arguments = ["rename", PAIR_NAME, "sales"] if is_renamed else ["delete", PAIR_NAME]
        with start_command(cluster, "pair", *arguments, "--force"):
            wait_until(lambda: not has_pair())
        write_released.set()
        time.sleep(OBSERVATION_S)
        if is_renamed:
            cluster.wait_until_in_sync()
    assert not fetch_entries(record_key)
