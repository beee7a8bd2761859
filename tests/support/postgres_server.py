"""Runs a private PostgreSQL server with the locale C.UTF-8."""

import os
import shutil
import signal
import stat
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from conda_environment import install_conda_packages
from holdfast_tools.cluster import wait_until

BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
HOST_AUTHENTICATION_RULES = """
local all all trust
host all trusted 127.0.0.1/32 trust
host all all 127.0.0.1/32 scram-sha-256
"""


def install_postgres_18():
    """Return the binary directory of conda-forge's PostgreSQL 18, or skip the calling test."""
    return install_conda_packages("postgresql-18", ["postgresql=18"])


def expose_installation(binary_directory, directory):
    """Return a binary directory that other users can enter, copied into `directory` if need be."""
    if all(parent.stat().st_mode & stat.S_IXOTH for parent in binary_directory.parents):
        return binary_directory
    return (
        shutil.copytree(binary_directory.parent, Path(directory, "prefix"), symlinks=True) / "bin"
    )


@contextmanager
def run_postgres(*settings, port=None, binary_directory=BINARY_DIRECTORY):
    """Yield the connection string of a server that listens on its own Unix socket.

    With `port`, it also listens on 127.0.0.1, where it requires SCRAM unless the user is "trusted".
    """
    # PostgreSQL refuses to run as root, and its user cannot enter pytest's private directories.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="holdfast-postgres-") as directory:
        if user:
            shutil.chown(directory, user)
            binary_directory = expose_installation(binary_directory, directory)
        options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL}
        initdb_options = [
            "--locale=C.UTF-8",
            "--encoding=UTF8",
            "--username=postgres",
            "--auth=trust",
        ]
        subprocess.run(
            [binary_directory / "initdb", "--no-sync", *initdb_options, "data"],
            check=True,
            **options,
        )
        command = [binary_directory / "postgres", "-D", "data", "-k", directory, "-h", "", "-F"]
        command += [f"--{setting}" for setting in ("jit=off", "log_min_messages=panic", *settings)]
        if port:
            command += ["-h", "127.0.0.1", "-p", str(port)]
            Path(directory, "data/pg_hba.conf").write_text(HOST_AUTHENTICATION_RULES)
        with subprocess.Popen(command, **options) as server:
            try:
                uri = f"host={directory} user=postgres dbname=postgres"
                uri += f" port={port}" if port else ""
                probe = [binary_directory / "pg_isready", "--quiet", "--dbname", uri]
                wait_until(lambda: subprocess.run(probe).returncode == 0)
                yield uri
            finally:
                server.send_signal(signal.SIGINT)
