"""Writes a distributed database whose pairs the release has restored from different backups.

Usage, with PYTHONPATH=python:tests/support: create_mixed_database_fixture.py DIRECTORY FIRST_PORT
"""

import sys
import tempfile
from pathlib import Path

from distributed_database import Database, make_cluster_options
from holdfast_tools.cluster import run_cluster
from recovery_tools import run_command
from stored_cluster import make_port_range, store_cluster


def make_password_option(cluster):
    return f"--password-file={cluster.directory / 'secrets/password'}"


def back_up_database(cluster, name):
    directory = cluster.directory / name
    password_option = make_password_option(cluster)
    run_command(cluster, "backup", "--database=rail", password_option, f"--output={directory}")
    return sorted(directory.iterdir())


def write_fixture(work_directory, output_directory, first_port):
    options = make_cluster_options(2, spares=0, port_range=make_port_range(first_port))
    with run_cluster(work_directory / "source", **options) as cluster:
        database = Database(cluster)
        earlier_paths = back_up_database(cluster, "earlier")
        database.open_connection().execute("INSERT INTO stations VALUES ('KGX')")
        later_paths = back_up_database(cluster, "later")
    paths = [later_paths[0], earlier_paths[1]]
    options |= {"arguments": [], "backups": paths}
    with run_cluster(work_directory / "restored", **options) as cluster:
        arguments = ["database", "create", "rail", "--restored", "--pairs", "pair1", "pair2"]
        run_command(cluster, *arguments, make_password_option(cluster))
        output_directory.mkdir(parents=True)
        store_cluster(cluster, output_directory)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        write_fixture(Path(directory), Path(sys.argv[1]), int(sys.argv[2]))
