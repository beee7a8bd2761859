"""Writes a backup of the definitions that the release HOLDFAST_PROGRAM stores for sql/NAME.sql.

Usage, with PYTHONPATH=python:tests/support: create_definition_fixture.py DIRECTORY NAME...

definitions/ is from 4c65a43 with `definitions`, definitions/4c65a43 with `literals patterns`,
definitions/ambiguous with `ambiguous`, and definitions/c5539ba from that release with `literals`.
A directory definitions/NAME/RELEASE is from that release with NAME.

If DIRECTORY has a backup, the definitions are added to it. definitions/mixed is from 4c65a43 with
`mixed_first`, and then from c5539ba with `mixed_second`.
"""

import lzma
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
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        options = {"spares": 0, "buffer_pool": "16MB"}
        if (archive_path := output_directory / "backup.xz").exists():
            options["backups"] = [Path(directory) / "earlier.backup"]
            options["backups"][0].write_bytes(lzma.decompress(archive_path.read_bytes()))
        with run_cluster(Path(directory) / "cluster", **options) as cluster:
            for name in sys.argv[2:]:
                cluster.open_connection().execute(read_sql(name))
            archive_backup(cluster, output_directory)


if __name__ == "__main__":
    main()
