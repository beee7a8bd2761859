"""Writes a distributed database on two pairs, and its backup.

Usage, with PYTHONPATH=python:tests/support: create_database_fixture.py DIRECTORY FIRST_PORT
"""

import shutil

from create_fixtures import run_writer, write_json
from distributed_database import Database, sell_seat
from node_tools import kill_nodes
from recovery_tools import run_command
from released_data import fetch_query_results
from stored_cluster import store_cluster

SCHEMA = """
    CREATE TABLE tickets (
        service_id int, number bigserial, seat int, station text REFERENCES stations,
        PRIMARY KEY (service_id, number));
    SELECT create_distributed_table('tickets', 'service_id');
    CREATE INDEX ON tickets (station);
    CREATE TABLE visits (service_id int NOT NULL, note text);
    SELECT create_distributed_table('visits', 'service_id');
    CREATE VIEW sold_seats AS SELECT * FROM seats WHERE owner IS NOT NULL"""
QUERIES = [
    "SELECT code FROM stations ORDER BY 1",
    "SELECT count(*) FROM seats",
    "SELECT * FROM sold_seats ORDER BY 1, 2",
    "SELECT * FROM tickets ORDER BY 1, 2",
    "SELECT service_id FROM tickets WHERE station = 'logged' ORDER BY 1",
    "SELECT * FROM visits ORDER BY 1, 2",
]


def sell_journey(database, seat, name):
    with database.open_connection() as connection, connection.transaction():
        connection.execute("INSERT INTO stations VALUES (%s)", [name])
        for key in database.keys:
            sell_seat(connection, key, name, seat)
            connection.execute(
                "INSERT INTO tickets VALUES (%s, DEFAULT, %s, %s)", [key, seat, name]
            )
            connection.execute("INSERT INTO visits VALUES (%s, %s)", [key, name])


def write_fixture(cluster, output_directory):
    database = Database(cluster)
    database.open_connection().execute(SCHEMA)
    sell_journey(database, 1, "checkpointed")
    # Each node takes a checkpoint after its first write.
    cluster.restart_with_node_options(checkpoint_interval="1h")
    sell_journey(database, 2, "first")
    sell_journey(database, 3, "logged")
    results = fetch_query_results(database.open_connection(), QUERIES)
    write_json(output_directory / "expected.json", results)

    backup_directory = cluster.directory / "backup"
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    run_command(
        cluster, "backup", "--database=rail", password_option, f"--output={backup_directory}"
    )
    shutil.make_archive(str(output_directory / "backups"), "xztar", backup_directory)
    kill_nodes(cluster, cluster.fetch_pair(0).nodes + cluster.fetch_pair(1).nodes)
    store_cluster(cluster, output_directory)


if __name__ == "__main__":
    run_writer(write_fixture, __doc__, pairs=2, spares=0, arguments=["--database=rail"])
