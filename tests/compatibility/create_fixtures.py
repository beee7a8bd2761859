"""Writes the fixtures of the release that HOLDFAST_PROGRAM names.

Usage, with PYTHONPATH=python:tests/support: create_fixtures.py DIRECTORY FIRST_PORT
"""

import json
import lzma
import sys
import tempfile
from pathlib import Path

from holdfast_tools.cluster import run_cluster, run_holdfast, wait_until
from node_tools import kill_nodes
from released_data import fetch_query_results, read_sql
from stored_cluster import make_port_range, store_cluster

# Each transaction is open during the checkpoint. The second element runs after the checkpoint.
OPEN_TRANSACTIONS = [
    (
        """UPDATE seats SET state = 'sold' WHERE train = 2 AND seat <= 3;
           SAVEPOINT first; UPDATE seats SET state = 'sold' WHERE train = 2""",
        "ROLLBACK TO first; COMMIT",
    ),
    ("DELETE FROM seats WHERE train = 3", "ROLLBACK"),
    (
        """UPDATE seats SET state = 'held' WHERE train = 4;
           SAVEPOINT first; DELETE FROM seats WHERE train = 5; ROLLBACK TO first""",
        "UPDATE seats SET state = 'sold' WHERE train = 4",
    ),
    # An inserted range without undo records.
    ("INSERT INTO seats SELECT 100, generate_series(1, 6000)", "SELECT 1"),
    # A deferred foreign key check.
    ("INSERT INTO tickets (customer_id, train, seat, price) VALUES (999, 6, 1, 1)", "SELECT 1"),
    ("CREATE TABLE uncommitted AS SELECT 1 AS id", "INSERT INTO uncommitted VALUES (2)"),
]


def count_checkpoints(cluster):
    nodes = cluster.fetch_pair().nodes
    return [cluster.get_log_path(node).read_text().count("checkpoint at") for node in nodes]


def write_data(cluster):
    """Return the connections, whose transactions stay open until the nodes are killed."""
    cluster.restart_with_node_options(
        checkpoint_interval="1h", checkpoint_wal_size="1MB", log_level="debug"
    )
    connection = cluster.open_connection()
    connection.execute(read_sql("schema"))
    wait_until(lambda: count_checkpoints(cluster) == [1, 1])
    open_connections = [cluster.open_connection() for _ in OPEN_TRANSACTIONS]
    for open_connection, (statements, _) in zip(open_connections, OPEN_TRANSACTIONS):
        open_connection.execute(f"BEGIN; {statements}")
    connection.execute("INSERT INTO padding VALUES (repeat('x', 1 << 20))")
    wait_until(lambda: count_checkpoints(cluster) == [2, 2])
    for open_connection, (_, statements) in zip(open_connections, OPEN_TRANSACTIONS):
        open_connection.execute(statements)
    connection.execute(read_sql("wal"))
    return open_connections


def write_json(path, document):
    path.write_text(json.dumps(document, indent=1, ensure_ascii=False) + "\n")


def archive_backup(cluster, output_directory):
    backup_path = cluster.directory / "backup"
    result = run_holdfast("backup", "--data-dir", cluster.directory, "--output", backup_path)
    assert result.returncode == 0, result.stderr
    (output_directory / "backup.xz").write_bytes(lzma.compress(backup_path.read_bytes()))


def write_fixtures(cluster, output_directory):
    open_connections = write_data(cluster)
    results = fetch_query_results(cluster.open_connection(), read_sql("queries").splitlines())
    write_json(output_directory / "expected.json", results)

    archive_backup(cluster, output_directory)

    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes)
    for connection in open_connections:
        connection.close()
    assert count_checkpoints(cluster) == [2, 2]
    store_cluster(cluster, output_directory)


def run_writer(write_files, usage, **options):
    if len(sys.argv) != 3:
        sys.exit(usage)
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True)
    options["port_range"] = make_port_range(int(sys.argv[2]))
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory), buffer_pool="16MB", **options) as cluster:
            write_files(cluster, output_directory)


if __name__ == "__main__":
    run_writer(write_fixtures, __doc__, spares=0)
