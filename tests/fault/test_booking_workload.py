"""The booking mix from pgbench continues through faults, and no acknowledged booking is lost."""

import shutil
import signal
import time
from pathlib import Path

from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from postgres_tools import CORE_COUNT, BookingWorkload

# Full size needs 8 cores and an optimized build.
SCALE = max(min(CORE_COUNT, 8) / 8 / SLOWDOWN_FACTOR, 0.1)
CLIENT_COUNT = round(256 * SCALE)
SERVICE_COUNT = round(200 * SCALE)
THINK_MS = 50


def kill_all_nodes(cluster):
    for node in cluster.fetch_pair().nodes:
        node.send_signal(signal.SIGKILL)


def test_no_client_notices_a_killed_or_paused_node(cluster):
    workload = BookingWorkload(cluster, SERVICE_COUNT)
    with workload.run_pgbench(CLIENT_COUNT, THINK_MS):
        first_primary = cluster.kill_node("primary")
        workload.wait_for_new_bookings()
        assert cluster.find_node("primary").name != first_primary.name

        cluster.start_processes()
        workload.wait_for_new_bookings()

        with cluster.pause_node("primary") as second_primary:
            resume_time = time.monotonic() + 4
            workload.wait_for_new_bookings()
            time.sleep(max(0, resume_time - time.monotonic()))
        workload.wait_for_new_bookings()
        assert cluster.find_node("primary").name != second_primary.name
        cluster.wait_until_in_sync()

        cluster.kill_node("standby")
        workload.wait_for_new_bookings()
    workload.check_invariants()


def test_node_with_an_empty_disk_rejoins_and_takes_over(cluster):
    workload = BookingWorkload(cluster, SERVICE_COUNT)
    with workload.run_pgbench(CLIENT_COUNT, THINK_MS):
        emptied_node = cluster.kill_node("primary")
        workload.wait_for_new_bookings()
        shutil.rmtree(emptied_node.data_directory)
        cluster.start_processes()
        assert any(Path(emptied_node.data_directory).iterdir())

        cluster.kill_node("standby")
        wait_until(lambda: cluster.find_node("standby").name == emptied_node.name)
        cluster.start_processes()
        cluster.kill_node("primary")
        workload.wait_for_new_bookings()
        assert cluster.find_node("primary").name == emptied_node.name
    workload.check_invariants()


def test_acknowledged_commits_survive_sigkill_of_every_node(create_cluster):
    # 16 million rows at full size, which exceed the buffer pool.
    cluster = create_cluster(buffer_pool="512MB")
    workload = BookingWorkload(cluster, 10 * SERVICE_COUNT)
    with workload.run_pgbench(CLIENT_COUNT, think_ms=0):
        workload.wait_for_new_bookings(5000)
    open_transaction = cluster.open_connection()
    open_transaction.execute("BEGIN")
    open_transaction.execute("UPDATE seat_legs SET sale_count = 99 WHERE service_id = 1")

    kill_all_nodes(cluster)
    cluster.start_processes()
    open_transaction.close()
    workload.check_invariants()
