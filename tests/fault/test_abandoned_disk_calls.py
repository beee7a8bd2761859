"""A slow disk call whose result nobody needs any more does not stop its node."""

import signal
import time

from disk_faults import Operation, delay_disk_operations, preload_injector
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import wait_until_settled

DELAY_MS = 5000


def test_takeover_does_not_wait_for_a_directory_sync(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    wait_until_settled(cluster)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (sale_id int)")
    connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
    with delay_disk_operations(cluster.find_node("standby"), Operation.DIRECTORY_SYNC, DELAY_MS):
        cluster.kill_node("primary")
        start_time = time.monotonic()
        connection.execute("COMMIT")
        assert time.monotonic() - start_time < 3


def test_primary_does_not_wait_for_a_read_for_a_dead_follower(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    cluster.restart_with_node_options(disk_timeout="60s")
    wait_until_settled(cluster)
    primary, epoch = cluster.find_node("primary"), cluster.fetch_pair().epoch
    with cluster.pause_node("spare") as spare:
        # The primary keeps the frames for a disconnected follower for 3 s.
        time.sleep(5)
        LargeTable(cluster, size_mib=40)
        with delay_disk_operations(primary, Operation.READ, DELAY_MS):
            spare.send_signal(signal.SIGCONT)
            wait_until(lambda: "catches up" in cluster.get_log_path(primary).read_text())
            spare.send_signal(signal.SIGSTOP)
            time.sleep(3)
    assert cluster.fetch_pair().epoch == epoch
