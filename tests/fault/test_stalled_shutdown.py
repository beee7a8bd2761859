"""A primary gets SIGTERM just as the disk of its standby stalls."""

import signal
import time

from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from node_tools import wait_until_settled
from recovery_tools import find_nodes


def test_commits_continue_while_the_primary_waits_for_a_successor(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int)")
    wait_until_settled(cluster)
    primary, standby, _ = find_nodes(cluster)
    with inject_disk_fault(standby, Operation.SYNC, STALL):
        primary.send_signal(signal.SIGTERM)
        # Once the primary has exited, only one working node remains.
        end_time = time.monotonic() + 6
        while (start_time := time.monotonic()) < end_time:
            connection.execute("INSERT INTO sales VALUES (1)")
            assert time.monotonic() - start_time <= 3
