"""Writes a backup of the definitions that the release HOLDFAST_PROGRAM stores for sql/NAME.sql.

Usage, with PYTHONPATH=python:tests/support: create_definition_fixture.py DIRECTORY NAME...

definitions/ is from 4c65a43 with `definitions`, definitions/4c65a43 with `literals patterns`,
definitions/ambiguous with `ambiguous`, and definitions/c5539ba from that release with `literals`.
A directory definitions/NAME/RELEASE is from that release with NAME.
"""

import sys
import tempfile
from pathlib import Path

from create_fixtures import archive_backup
from holdfast_tools.cluster import run_cluster
from released_data import read_sql


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory), spares=0, buffer_pool="16MB") as cluster:
            for name in sys.argv[2:]:
                cluster.open_connection().execute(read_sql(name))
            archive_backup(cluster, output_directory)


if __name__ == "__main__":
    main()
