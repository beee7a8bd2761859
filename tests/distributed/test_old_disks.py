"""A pair whose members report old disks does not serve without a comparison with the others."""

import time

from distributed_database import sell_seat
from forced_promotion import read_refusal
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import list_all_nodes, start_without_waiting
from recovery_tools import (
    power_off,
    restore_snapshots,
    run_command,
    take_disk_snapshots,
    take_etcd_snapshot,
    wait_for_activity,
    wait_for_promotion,
)


def test_old_disks_need_a_promotion_in_place_of_a_confirmation(create_database):
    database = create_database(2, spares=0)
    cluster = database.cluster
    cluster.restart_with_node_options(progress_interval="60m")
    members = [cluster.find_node(role, 1) for role in ("primary", "standby")]
    take_disk_snapshots(members)
    take_etcd_snapshot(cluster)
    time.sleep(6)  # The arbiters sync a later generation every 2 s.
    power_off(cluster, cluster.list_arbiters())
    with database.open_connection() as connection, connection.transaction():
        for key in database.keys:
            sell_seat(connection, key, "Ada")
    first_primary = cluster.find_node("primary", 0)
    cluster.kill_gateway()
    power_off(cluster, [node for node in list_all_nodes(cluster) if node.pid])
    cluster.stop_processes()
    restore_snapshots(cluster)

    def confirm_first_pair():
        run_holdfast("confirm-recovery", "--pair=pair1", "--data-dir", cluster.directory)
        return first_primary.fetch_status()["role"] in ("primary", "standby")

    with start_without_waiting(cluster) as command:
        wait_for_activity(members[0], "old disks")
        run_command(cluster, "confirm-recovery", "--pair=pair2", expected_error="holdfast promote")
        wait_for_promotion(cluster, "--pair=pair2", "--in-doubt=keep")
        wait_until(confirm_first_pair)
        assert command.wait(60) == 0
    assert "partly committed in: public.seats" in read_refusal(database)
