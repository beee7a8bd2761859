"""Writes a pair with a spare and the definitions of sql/catalog.sql, using HOLDFAST_PROGRAM.

Usage, with PYTHONPATH=python:tests/support: create_catalog_fixture.py DIRECTORY
"""

import sys
import tempfile
from pathlib import Path

from create_fixtures import archive_backup, archive_cluster, count_checkpoints, write_json
from holdfast_tools.cluster import run_cluster, wait_until
from node_tools import kill_and_restart, kill_nodes
from released_data import fetch_probe_results, read_sql


def create_schema(cluster, schema):
    with cluster.open_connection() as connection:
        for statement in read_sql("catalog").replace("{schema}", schema).split(";\n"):
            connection.execute(statement)


def write_fixture(cluster, output_directory):
    create_schema(cluster, "checkpointed")
    cluster.restart_with_node_options(checkpoint_interval="1h", log_level="debug")
    kill_and_restart(cluster, "primary")
    # Each of the four processes takes a checkpoint after its first write.
    cluster.open_connection().execute("CREATE TABLE first_write ()")
    wait_until(lambda: sum(count_checkpoints(cluster)) == 4)
    checkpoint_counts = count_checkpoints(cluster)
    create_schema(cluster, "logged")
    probes = read_sql("catalog_probes").splitlines()
    results = fetch_probe_results(cluster.open_connection(), "logged", probes)
    assert fetch_probe_results(cluster.open_connection(), "checkpointed", probes) == results
    write_json(output_directory / "expected.json", results)
    archive_backup(cluster, output_directory)
    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes)
    assert count_checkpoints(cluster) == checkpoint_counts
    archive_cluster(cluster, nodes, output_directory)


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory), buffer_pool="16MB") as cluster:
            write_fixture(cluster, output_directory)


if __name__ == "__main__":
    main()
