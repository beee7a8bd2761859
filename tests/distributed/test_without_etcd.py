"""Primaries that have never read etcd still reach the other pairs."""

import os
import signal

from distributed_database import sell_seat
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import start_call
from psycopg import errors
from recovery_tools import run_nodes


def test_pair_that_starts_without_etcd_reports_deadlocks(create_database):
    database = create_database(2, spares=0)
    cluster, (first_key, second_key) = database.cluster, database.keys
    nodes = cluster.fetch_pair(1).nodes
    etcd_pid = cluster.fetch_status()["etcd"]["pid"]
    kill_nodes(cluster, nodes)
    os.kill(etcd_pid, signal.SIGKILL)
    with run_nodes(cluster, nodes), database.open_pair_connection(0) as monitor:
        with database.open_connection() as buyer, database.open_connection() as other_buyer:
            for connection, key in ((buyer, first_key), (other_buyer, second_key)):
                connection.execute("BEGIN")
                sell_seat(connection, key, "Ada")
            sale = start_call(sell_seat, other_buyer, first_key, "Bob")
            wait_until(lambda: monitor.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
            other_sale = start_call(sell_seat, buyer, second_key, "Bob")
            assert isinstance(sale.exception(timeout=20), errors.DeadlockDetected)
            other_sale.result(timeout=20)
