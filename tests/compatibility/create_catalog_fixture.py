"""Writes a pair with a spare, an archive, and the definitions of sql/{catalog,features}.sql.

Usage, with PYTHONPATH=python:tests/support: create_catalog_fixture.py DIRECTORY FIRST_PORT
"""

import shutil

from create_fixtures import archive_backup, count_checkpoints, run_writer, write_json
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import kill_and_restart, kill_nodes
from released_data import fetch_probe_results, read_sql
from stored_cluster import store_cluster


def create_schema(cluster, schema):
    with cluster.open_connection() as connection:
        script = read_sql("catalog") + read_sql("features")
        for statement in script.replace("{schema}", schema).split(";\n"):
            connection.execute(statement)


def run_archive_command(cluster, *arguments):
    result = run_holdfast("archive", *arguments, "--data-dir", cluster.directory)
    assert result.returncode == 0, result.stderr


def enable_archive(cluster):
    archive_directory = cluster.directory / "archive"
    archive_directory.mkdir()
    run_archive_command(cluster, "enable", "--url", archive_directory.as_uri())
    return archive_directory


def store_archive(cluster, archive_directory, output_directory):
    """Wait until the archive has every commit, and disable it."""
    cluster.open_connection().execute("SELECT pg_create_restore_point('fixture')")
    status_arguments = "archive", "status", "--url", archive_directory.as_uri()
    wait_until(lambda: "fixture" in run_holdfast(*status_arguments).stdout)
    run_archive_command(cluster, "disable")
    shutil.make_archive(str(output_directory / "archive"), "xztar", archive_directory)


def write_fixture(cluster, output_directory):
    create_schema(cluster, "checkpointed")
    cluster.restart_with_node_options(checkpoint_interval="1h", log_level="debug")
    kill_and_restart(cluster, "primary")
    # Each of the four processes takes a checkpoint after its first write.
    cluster.open_connection().execute("CREATE TABLE first_write ()")
    wait_until(lambda: sum(count_checkpoints(cluster)) == 4)
    archive_directory = enable_archive(cluster)
    checkpoint_counts = count_checkpoints(cluster)
    create_schema(cluster, "logged")
    probes = (read_sql("catalog_probes") + read_sql("feature_probes")).splitlines()
    results = fetch_probe_results(cluster.open_connection(), "logged", probes)
    assert fetch_probe_results(cluster.open_connection(), "checkpointed", probes) == results
    write_json(output_directory / "expected.json", results)
    store_archive(cluster, archive_directory, output_directory)
    archive_backup(cluster, output_directory)
    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes)
    assert count_checkpoints(cluster) == checkpoint_counts
    store_cluster(cluster, output_directory)


if __name__ == "__main__":
    run_writer(write_fixture, __doc__, spares=1)
