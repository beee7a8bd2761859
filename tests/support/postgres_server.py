"""Runs a private PostgreSQL 15 server with the locale C.UTF-8."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from holdfast_tools.cluster import wait_until

BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
HOST_AUTHENTICATION_RULES = """
local all all trust
host all trusted 127.0.0.1/32 trust
host all all 127.0.0.1/32 scram-sha-256
"""


@contextmanager
def run_postgres(*settings, port=None):
    """Yield the connection string of a server that listens on its own Unix socket.

    With `port`, it also listens on 127.0.0.1, where it requires SCRAM unless the user is "trusted".
    """
    # PostgreSQL refuses to run as root, and its user cannot enter pytest's private directories.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="holdfast-postgres-") as directory:
        if user:
            shutil.chown(directory, user)
        options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL}
        initdb_options = [
            "--locale=C.UTF-8",
            "--encoding=UTF8",
            "--username=postgres",
            "--auth=trust",
        ]
        subprocess.run(
            [BINARY_DIRECTORY / "initdb", "--no-sync", *initdb_options, "data"],
            check=True,
            **options,
        )
        command = [BINARY_DIRECTORY / "postgres", "-D", "data", "-k", directory, "-h", "", "-F"]
        command += [f"--{setting}" for setting in ("jit=off", "log_min_messages=panic", *settings)]
        if port:
            command += ["-h", "127.0.0.1", "-p", str(port)]
            Path(directory, "data/pg_hba.conf").write_text(HOST_AUTHENTICATION_RULES)
        with subprocess.Popen(command, **options) as server:
            try:
                uri = f"host={directory} user=postgres dbname=postgres"
                uri += f" port={port}" if port else ""
                probe = [BINARY_DIRECTORY / "pg_isready", "--quiet", "--dbname", uri]
                wait_until(lambda: subprocess.run(probe).returncode == 0)
                yield uri
            finally:
                server.send_signal(signal.SIGINT)
