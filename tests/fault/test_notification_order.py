"""A listener gets exactly the notifications that commit after its LISTEN, in commit order."""

import itertools
import time

import pytest
from change_stream import ChangeStream
from disk_faults import Operation, delay_disk_operations, preload_injector
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import receive_payloads, start_call


def collect_payloads(listener):
    payloads = []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    return payloads


def wait_for_payload(listener, payloads, last_payload):
    wait_until(lambda: listener.execute("SELECT") and last_payload in payloads)


def test_listen_takes_effect_at_its_commit(create_cluster):
    cluster = create_cluster(spares=0)
    listener, sender = cluster.open_connection(), cluster.open_connection()
    payloads = collect_payloads(listener)
    listener.execute("BEGIN; NOTIFY sales, 'own'; LISTEN sales")
    sender.execute("NOTIFY sales, 'early'")
    listener.execute("COMMIT")
    for renewal in ("UNLISTEN *; LISTEN sales", "DO 'BEGIN UNLISTEN sales; LISTEN sales; END'"):
        listener.execute("BEGIN")
        sender.execute("NOTIFY sales, 'pending'")
        listener.execute(f"{renewal}; COMMIT")
    sender.execute("NOTIFY sales, 'last'")
    wait_for_payload(listener, payloads, "last")
    assert payloads == ["own", "pending", "pending", "last"]


def test_new_listener_gets_a_commit_that_waits_for_a_standby(create_cluster):
    cluster = create_cluster(spares=0)
    listener, sender = cluster.open_connection(), cluster.open_connection()
    payloads = collect_payloads(listener)
    sender.execute("CREATE TABLE sales (id int)")
    cluster.kill_node("standby")
    commit = start_call(sender.execute, "INSERT INTO sales VALUES (1); NOTIFY sales, 'waiting'")
    time.sleep(0.3)
    listener.execute("LISTEN sales")
    cluster.start_processes()
    expected_payloads = ["last"] if commit.exception(timeout=30) else ["waiting", "last"]
    sender.execute("NOTIFY sales, 'last'")
    wait_for_payload(listener, payloads, "last")
    assert payloads == expected_payloads


def test_notifications_of_a_transaction_are_contiguous(create_cluster):
    cluster = create_cluster(spares=0)
    listener, large_sender, sender = [cluster.open_connection() for _ in range(3)]
    payloads = collect_payloads(listener)
    listener.execute("LISTEN sales")
    large_sender.execute("BEGIN")
    large_sender.execute(
        "SELECT pg_notify('sales', 'large ' || n) FROM generate_series(1, 40000) n"
    )
    commit = start_call(large_sender.execute, "COMMIT")
    while not commit.done():
        sender.execute("NOTIFY sales, 'small'")
    commit.result()
    sender.execute("NOTIFY sales, 'last'")
    wait_for_payload(listener, payloads, "last")
    kinds = [kind for kind, _ in itertools.groupby(payload.split()[0] for payload in payloads)]
    assert kinds.count("large") == 1


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_repeated_commits_keep_the_order_of_their_notifications(create_cluster, monkeypatch, role):
    """The publication shows the order of the commits, which one member has not synced."""
    preload_injector(monkeypatch)
    cluster = create_cluster()
    listener = cluster.open_connection()
    listener.execute("CREATE TABLE sales (id int); CREATE PUBLICATION feed FOR TABLE sales")
    listener.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    listener.execute("LISTEN sales")
    senders = [cluster.open_connection() for _ in range(8)][::-1]
    for index, sender in enumerate(senders):
        sender.execute(f"BEGIN; INSERT INTO sales VALUES ({index}); NOTIFY sales, '{index}'")
    node = cluster.find_node(role)
    commits = []
    with delay_disk_operations(node, Operation.SYNC, delay_ms=5000):
        for sender in senders:
            commits.append(start_call(sender.execute, "COMMIT"))
            time.sleep(0.01)
        kill_nodes(cluster, [node])
    for commit in commits:
        commit.result(timeout=30)
    senders[0].execute("NOTIFY sales, 'last'")
    payloads = receive_payloads(listener, "last")[:-1]
    with ChangeStream(cluster.uri) as stream:
        assert [stream.read_new_rows() for _ in senders] == [[(payload,)] for payload in payloads]
