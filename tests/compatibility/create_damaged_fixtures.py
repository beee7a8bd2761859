"""Writes data directories that HOLDFAST_PROGRAM, which must be commit c5539ba, cannot open again.

Usage: PYTHONPATH=python:tests/support python3 tests/compatibility/create_damaged_fixtures.py DIR
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from create_fixtures import write_json
from holdfast_tools.cluster import run_cluster, wait_until
from released_data import DIRECTORY_KEY, PAIR_KEY, read_etcd_value

PATHS = ["x" * 2680 + str(number) for number in range(9999, 9840, -1)]


def write_tall_tree(cluster):
    """Build a tree of 40 full levels, and abort both nodes by a rollback that splits its root."""
    nodes = cluster.fetch_pair().nodes
    log_paths = [cluster.get_log_path(node) for node in nodes]
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    connection.execute("CREATE TABLE bookings AS SELECT generate_series(1, 100) AS id")
    connection.execute("CREATE TABLE paths (path text PRIMARY KEY, body text)")
    for path in PATHS[:-1]:
        connection.execute("INSERT INTO paths VALUES (%s, '')", [path])
    connection.execute("UPDATE paths SET body = repeat('y', 1000) WHERE path = %s", [PATHS[-2]])
    # The checkpoint stores the tree; a replay of the inserts would build a new one.
    connection.execute("CREATE TABLE padding AS SELECT repeat('x', 1 << 20)")
    wait_until(lambda: all(path.read_text().count("checkpoint at") == 2 for path in log_paths))
    connection.execute("BEGIN")
    connection.execute("DELETE FROM paths WHERE path = %s", [PATHS[-2]])
    other_connection.execute("INSERT INTO paths VALUES (%s, '')", [PATHS[-1]])
    connection.pgconn.send_query(b"ROLLBACK")
    wait_until(lambda: all("level < kMaxHeight" in path.read_text() for path in log_paths))
    return nodes


def archive_cluster(cluster, nodes, output_directory):
    records = {key: read_etcd_value(cluster, key) for key in (DIRECTORY_KEY, PAIR_KEY)}
    write_json(output_directory / "etcd.json", records)
    with tarfile.open(output_directory / "data.tar.xz", "w:xz", preset=9) as archive:
        for node in nodes:
            archive.add(node.data_directory, node.name)


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1]) / "tall_tree"
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory), spares=0, buffer_pool="16MB") as cluster:
            cluster.restart_with_node_options(
                checkpoint_interval="1h", checkpoint_wal_size="1MB", log_level="debug"
            )
            archive_cluster(cluster, write_tall_tree(cluster), output_directory)


if __name__ == "__main__":
    main()
