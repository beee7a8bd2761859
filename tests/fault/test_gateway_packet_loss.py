"""A serving process is replaced while its messages to a node are still on their way."""

import secrets
import signal
import time

import pytest
from distributed_database import Database, fetch_owners, make_cluster_options
from gateway_tools import crash_gateway, get_supervisor, upgrade_gateway
from network_namespaces import list_two_way_links
from networked_cluster import GATEWAYS
from postgres_tools import start_call
from session_client import SessionClient

GENERATION_SHIFT = 52  # See src/protocol/client_lineage.h.


@pytest.mark.parametrize("generations", [(1, 2), (1, 3), (4095, 0)])
def test_late_request_of_a_former_process_does_not_take_the_session_back(cluster, generations):
    lineage = secrets.randbits(GENERATION_SHIFT)
    former, successor = clients = [SessionClient(cluster) for _ in generations]
    for client, generation in zip(clients, generations):
        client.client_id = generation << GENERATION_SHIFT | lineage
        client.connect_to_node(cluster.find_node("primary"))
        client.wait_until_serving()
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    token, statement = former.open_session(), "SELECT 7 FROM pg_advisory_lock(1)"
    successor.send_query(token, 1, statement)
    cluster.wait_for_lock_waiters(1)
    former.send_query(token, 1, statement)
    former.fetch_salt("nobody")
    holder.close()
    assert successor.read_reply().list_first_column() == ["7"]
    for client in clients:
        client.close_connection()


@pytest.mark.parametrize("replace_process", [crash_gateway, upgrade_gateway])
def test_connection_with_outdated_credentials_finishes_its_move(create_cluster, replace_process):
    cluster = create_cluster(**make_cluster_options(2, spares=0))
    database, supervisor = Database(cluster), get_supervisor(cluster)
    administrator, connections = database.open_connection(), []
    # Logins alternate between the pairs in each thread, so some have no session on the second.
    for role in [f"agent{number}" for number in range(12)]:
        administrator.execute(f"CREATE USER {role} PASSWORD 'old'; GRANT ALL ON seats TO {role}")
        connections.append(database.open_connection(user=role, password="old"))
        administrator.execute(f"ALTER ROLE {role} PASSWORD 'new'")
    nodes = cluster.fetch_pair(1).nodes
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    try:
        reads = [start_call(fetch_owners, each, database.keys[1:]) for each in connections]
        time.sleep(0.5)
        replace_process(cluster, supervisor)
        time.sleep(0.2)
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    assert [read.result(timeout=30) for read in reads] == [[None]] * len(reads)


def test_crash_frees_the_locks_of_a_connection_that_was_closing(networked_cluster):
    cluster = networked_cluster
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    links = list_two_way_links(GATEWAYS[:1], cluster.node_names)
    with cluster.network.drop_links(links):
        holder.close()
        time.sleep(0.3)
        crash_gateway(cluster, cluster.processes[GATEWAYS[0]].pid)
    # The timeout is below the session grace period.
    cluster.open_connection().execute("SET lock_timeout = '6s'; SELECT pg_advisory_lock(1)")
