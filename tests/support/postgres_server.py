"""Runs a private PostgreSQL 15 server with the C locale."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from holdfast_tools.cluster import wait_until

BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


@contextmanager
def run_postgres(*settings):
    """Yield the connection string of a server that listens only on its own Unix socket."""
    # PostgreSQL refuses to run as root, and its user cannot enter pytest's private directories.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="holdfast-postgres-") as directory:
        if user:
            shutil.chown(directory, user)
        options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL}
        initdb_options = ["--locale=C", "--encoding=UTF8", "--username=postgres", "--auth=trust"]
        subprocess.run(
            [BINARY_DIRECTORY / "initdb", "--no-sync", *initdb_options, "data"],
            check=True,
            **options,
        )
        command = [BINARY_DIRECTORY / "postgres", "-D", "data", "-k", directory, "-h", "", "-F"]
        command += [f"--{setting}" for setting in ("jit=off", "log_min_messages=panic", *settings)]
        with subprocess.Popen(command, **options) as server:
            try:
                uri = f"host={directory} user=postgres dbname=postgres"
                probe = [BINARY_DIRECTORY / "pg_isready", "--quiet", "--dbname", uri]
                wait_until(lambda: subprocess.run(probe).returncode == 0)
                yield uri
            finally:
                server.send_signal(signal.SIGINT)
