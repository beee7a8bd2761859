"""A member that is slow, but never silent for failure_timeout, is replaced by the spare."""

import random
import signal
import threading
import time
from contextlib import contextmanager

import pytest
from disk_faults import Operation, delay_disk_operations, preload_injector
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import fetch_role, wait_until_settled
from postgres_tools import start_call
from recorded_workload import run_recorded_workload

REPLACEMENT_LIMIT_S = 5


@contextmanager
def throttle_node(node):
    """Pause `node` for 95 ms of every 100."""
    stop_event = threading.Event()

    def repeat_pauses():
        while not stop_event.wait(0.005):
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.095)
            node.send_signal(signal.SIGCONT)

    call = start_call(repeat_pauses)
    try:
        yield
    finally:
        stop_event.set()
        call.result()


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_member_that_is_mostly_paused_is_replaced(create_cluster, role):
    cluster = create_cluster()
    node, spare = cluster.find_node(role), cluster.find_node("spare")

    def is_replaced():
        status = spare.fetch_status()
        return status["in_sync"] and node.name not in (status["primary"], status["standby"])

    with run_recorded_workload(cluster.open_connection) as workload, throttle_node(node):
        wait_until(is_replaced, timeout_s=REPLACEMENT_LIMIT_S)
        workload.wait_for_progress()
        assert is_replaced()


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_member_with_slow_reads_is_replaced(create_cluster, monkeypatch, role):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="8MB")
    table = LargeTable(cluster, size_mib=24)
    wait_until_settled(cluster)
    member, connection = cluster.find_node(role), cluster.open_connection()

    def update_until_replaced():
        key = random.choice(table.keys)
        connection.execute("UPDATE large SET version = version + 1 WHERE key = %s", [key])
        return fetch_role(cluster, member) == "spare"

    with delay_disk_operations(member, Operation.READ, 400):
        wait_until(update_until_replaced, timeout_s=3 * REPLACEMENT_LIMIT_S)
