"""Writes a backup with the definitions of sql/definitions.sql. HOLDFAST_PROGRAM must be 0.1.0.

Usage: PYTHONPATH=python:tests/support python3 tests/compatibility/create_definition_fixture.py DIR
"""

import sys
import tempfile
from pathlib import Path

from create_fixtures import archive_backup
from holdfast_tools.cluster import run_cluster
from released_data import read_sql


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory), spares=0, buffer_pool="16MB") as cluster:
            cluster.open_connection().execute(read_sql("definitions"))
            archive_backup(cluster, output_directory)


if __name__ == "__main__":
    main()
