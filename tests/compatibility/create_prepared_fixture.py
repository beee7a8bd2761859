"""Writes a pair whose checkpoint, backup and archive have a slot and prepared transactions.

Usage, with PYTHONPATH=python:tests/support: create_prepared_fixture.py DIRECTORY FIRST_PORT
"""

from create_catalog_fixture import enable_archive, store_archive
from create_fixtures import archive_backup, count_checkpoints, run_writer
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from stored_cluster import store_cluster

SCHEMA = """
    CREATE TABLE bookings (id int PRIMARY KEY, state text);
    CREATE TABLE padding (body text);
    INSERT INTO bookings VALUES (0, 'locked');
    CREATE PUBLICATION feed FOR TABLE bookings"""


def prepare_booking(connection, booking_id, state):
    connection.execute("BEGIN")
    connection.execute("INSERT INTO bookings VALUES (%s, %s)", [booking_id, state])
    connection.execute("SELECT FROM bookings WHERE id = 0 FOR SHARE")
    connection.execute(f"PREPARE TRANSACTION '{state}'")


def write_fixture(cluster, output_directory):
    cluster.restart_with_node_options(
        checkpoint_interval="1h", checkpoint_wal_size="1MB", log_level="debug"
    )
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    wait_until(lambda: count_checkpoints(cluster) == [1, 1])
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    connection.execute("INSERT INTO bookings VALUES (1, 'committed')")
    prepare_booking(connection, 2, "checkpointed")
    prepare_booking(connection, 3, "abandoned")
    connection.execute("NOTIFY bookings, 'stored'")
    connection.execute("INSERT INTO padding VALUES (repeat('x', 1 << 20))")
    wait_until(lambda: count_checkpoints(cluster) == [2, 2])
    archive_directory = enable_archive(cluster)
    prepare_booking(connection, 4, "logged")
    store_archive(cluster, archive_directory, output_directory)
    archive_backup(cluster, output_directory)
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    store_cluster(cluster, output_directory)


if __name__ == "__main__":
    run_writer(write_fixture, __doc__, spares=0)
