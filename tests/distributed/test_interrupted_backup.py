"""An interrupted backup of a database can be repeated."""

import fcntl
import os

from recovery_tools import run_command


def test_backup_replaces_only_an_abandoned_partial_directory(database, tmp_path):
    cluster = database.cluster
    arguments = ["backup", "--database=rail", f"--output={tmp_path / 'backup'}"]
    arguments.append(f"--password-file={cluster.directory / 'secrets/password'}")
    partial_directory = tmp_path / "backup.partial"
    partial_directory.mkdir()
    for name in "former.backup", "pair2.backup.partial", "notes.txt":
        (partial_directory / name).touch()
    run_command(cluster, *arguments, expected_error="holds other files")
    (partial_directory / "notes.txt").unlink()

    descriptor = os.open(partial_directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    run_command(cluster, *arguments, expected_error="another backup is writing")
    os.close(descriptor)
    run_command(cluster, *arguments)
    names = sorted(path.name for path in tmp_path.glob("backup*/*"))
    assert names == ["pair1.backup", "pair2.backup", "pair3.backup"]
