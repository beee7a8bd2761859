#!/usr/bin/python3
"""Records a history under load and faults, and checks it. Exits with 1 on a violation."""

import argparse
import os
import shutil
import sys
import tempfile
from pathlib import Path

from promise_checker.history import Fault, FaultKind, read_history, write_records
from promise_checker.load import MAXIMUM_PROCESS_COUNT, run_load
from promise_checker.local_cluster import LocalCluster, create_address
from promise_checker.report import Report, check_history

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
DEFAULT_BINARY = Path(os.environ.get("HOLDFAST_PROGRAM", REPOSITORY_ROOT / "build/holdfast"))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster here, and inject faults")
    local.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    local.add_argument("--port", type=int, default=24000, help="the first of 12 ports")
    local.add_argument(
        "--faults", type=FaultKind, choices=list(FaultKind), nargs="*", default=list(FaultKind)
    )
    remote = commands.add_parser(
        "remote", help="use a running cluster; replaces its tables lists, numbers and tickets"
    )
    remote.add_argument("--uri", required=True, help="a gateway, with user and password")
    remote.add_argument("--nodes", required=True, nargs="+", help="all client addresses")
    remote.add_argument("--cluster-secret-file", required=True, type=Path)
    for command in (local, remote):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--duration", type=float, default=120, help="in seconds")
        command.add_argument(
            "--processes",
            type=int,
            default=2,
            choices=range(1, MAXIMUM_PROCESS_COUNT + 1),
            metavar="COUNT",
            help="load processes, of 90 sessions each",
        )
    check = commands.add_parser("check", help="check a recorded history again")
    for command in (local, remote, check):
        command.add_argument("output_directory", type=Path, help="holds the history")
    return parser


def record_history(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.output_directory
    directory.mkdir(parents=True)
    load_options = (arguments.seed, arguments.duration, arguments.processes, directory)
    faults: list[Fault] = []
    if arguments.command == "remote":
        write_records(directory / "faults.jsonl", faults)
        address = create_address(arguments.uri, arguments.nodes, arguments.cluster_secret_file)
        with run_load(address, *load_options):
            return
    with tempfile.TemporaryDirectory(dir="/dev/shm") as tmpfs_directory:
        cluster = LocalCluster(
            arguments.binary, directory / "cluster", Path(tmpfs_directory), arguments.port
        )
        try:
            cluster.create_cluster()
            cluster.start_processes()
            with run_load(cluster.get_address(), *load_options) as end_time:
                cluster.inject_faults(arguments.faults, arguments.seed, end_time, faults)
        finally:
            write_records(directory / "faults.jsonl", faults)
            cluster.stop_processes()


def run_command(command_line: list[str]) -> Report:
    arguments = create_parser().parse_args(command_line)
    if arguments.command != "check":
        record_history(arguments)
    report = check_history(read_history(arguments.output_directory))
    if arguments.command == "local" and not report.violations:
        shutil.rmtree(arguments.output_directory / "cluster/data")
    return report


if __name__ == "__main__":
    final_report = run_command(sys.argv[1:])
    print(final_report.format_text())
    sys.exit(1 if final_report.violations else 0)
