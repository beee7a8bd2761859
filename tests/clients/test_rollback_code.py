"""Every driver shows the SQLSTATE of a transaction that was rolled back with its session.

Each program opens a transaction, prints "ready" and reads a line. It then tries to finish the
transaction, and prints the SQLSTATE that reaches the application.
"""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from history import LOST_SESSION_SQLSTATE
from node_tools import kill_nodes
from psycopg.conninfo import conninfo_to_dict

DIRECTORY = Path(__file__).parent
PYTHON_DRIVERS = ["psycopg", "psycopg2", "asyncpg", "sqlalchemy", "django"]
PSQL_COMMANDS = ["BEGIN", r"\echo ready", r"\! read line", "COMMIT", r"\echo :SQLSTATE"]


def compile_ecpg_program(output_directory):
    source_path, program_path = output_directory / "ecpg.c", output_directory / "ecpg"
    subprocess.run(["ecpg", "-o", source_path, DIRECTORY / "lost_session.pgc"], check=True)
    command = ["cc", "-I/usr/include/postgresql", "-o", program_path, source_path, "-lecpg"]
    subprocess.run(command, check=True)
    return program_path


def test_every_driver_shows_the_rollback(
    cluster, booking_uri, java_class_path, node_directory, tmp_path
):
    commands = {
        name: [sys.executable, DIRECTORY / "lost_session.py", booking_uri, f"commit_with_{name}"]
        for name in PYTHON_DRIVERS
    } | {
        "psql": ["psql", "-qX", booking_uri, *(f"--command={text}" for text in PSQL_COMMANDS)],
        "pgjdbc": [
            "java",
            "-cp",
            java_class_path,
            DIRECTORY / "java/LostSession.java",
            booking_uri,
        ],
        "node-postgres": ["node", node_directory / "lost_session.js", booking_uri],
        "ActiveRecord": ["ruby", DIRECTORY / "ruby/lost_session.rb", booking_uri],
        "ECPG": [compile_ecpg_program(tmp_path)],
    }
    parameters = conninfo_to_dict(booking_uri)
    environment = os.environ | {f"PG{key.upper()}": value for key, value in parameters.items()}
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with ExitStack() as stack:
        processes = {}
        for name, command in commands.items():
            processes[name] = stack.enter_context(
                subprocess.Popen(command, env=environment, **options)
            )
            stack.callback(processes[name].kill)
        for name, process in processes.items():
            assert process.stdout.readline() == "ready\n", name
        kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
        cluster.start_processes()
        sqlstates = {
            name: process.communicate("continue\n", timeout=60)[0].strip()
            for name, process in processes.items()
        }
    assert sqlstates == dict.fromkeys(commands, LOST_SESSION_SQLSTATE)
