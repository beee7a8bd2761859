"""Sets up, loads and checks one machine's part of a fleet. See bench/README.md."""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

from holdfast_tools.fleet.load import check_pairs, list_pair_names, load_pairs, run_load
from holdfast_tools.fleet.machine import Machine, send_signal
from holdfast_tools.fleet.report import format_report
from holdfast_tools.fleet.settings import FleetSettings, create_settings
from holdfast_tools.workload import PEAK_STATEMENTS_PER_SECOND, load_distributed_workload

COMMANDS = {
    "init": "create the settings directory, which every machine needs a copy of",
    "etcd": "start an etcd member and its proxy",
    "nodes": "start nodes; further flags go to holdfast node",
    "gateway": "start a gateway on loopback; further flags go to holdfast gateway",
    "fault": "kill or pause processes of this machine at a given time",
    "stop": "kill the processes of this machine",
    "load": "load the booking data into every pair",
    "run": "offer this machine's part of the load; further flags go to holdfast bench",
    "check": "run check.sql on every pair",
    "report": "merge the results of one run",
}


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="bench/fleet", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    commands = {
        name: subparsers.add_parser(name, help=text, description=text, allow_abbrev=False)
        for name, text in COMMANDS.items()
    }

    def add_flag(command_names: str, flag: str, **options: Any) -> None:
        if "default" in options:
            options["help"] += " (default: %(default)s)"
        for name in command_names.split():
            commands[name].add_argument(flag, **options)

    local, remote = "etcd nodes gateway fault stop", "load run check"
    add_flag(f"init {local} {remote}", "--settings", type=Path, required=True, help="a directory")
    add_flag("init", "--etcd-hosts", nargs="+", required=True, help="one for each member")
    add_flag("init", "--port", type=int, default=7432, help="first port on every machine")
    add_flag(local, "--logs", type=Path, required=True, help="directory for logs and process ids")
    add_flag("etcd nodes", "--host", required=True, help="this machine's name or address")
    add_flag("etcd nodes", "--data", type=Path, required=True, help="parent of data directories")
    add_flag("nodes", "--count", type=int, default=1, help="node processes")
    add_flag("fault", "--targets", nargs="+", required=True, help="ROLE, PAIR:ROLE or etcd-leader")
    add_flag("fault", "--time", type=float, required=True, help="Unix time")
    add_flag("fault", "--pause-s", type=float, help="pause for this long instead of killing")
    add_flag(remote, "--pairs", type=int, default=64, help="the pairs are pair1 to pairN")
    add_flag(remote, "--database", metavar="NAME", help="one database on the pairs NAME1 to NAMEN")
    add_flag("load", "--services", type=int, default=7200, help="of each pair")
    add_flag("run", "--result", type=Path, required=True, help="JSON file for the report")
    add_flag("run", "--machines", type=int, default=1, help="machines that share the load")
    add_flag("run", "--sessions", type=int, default=40_000, help="of the whole fleet")
    add_flag(
        "run", "--rate", type=int, default=PEAK_STATEMENTS_PER_SECOND, help="in all; 0 saturates"
    )
    add_flag("run", "--skew", type=float, default=0.5, help="pairN has the weight 1 / N^SKEW")
    add_flag("run", "--think-ms", type=int, help="by default, the one that locks 3 million rows")
    add_flag("run", "--seed", type=int, help="random by default; each machine needs its own")
    add_flag("run", "--sslmode", default="disable", help="require encrypts the loopback hop too")
    add_flag("run", "--only", metavar="PAIR", help="offer only this pair's share")
    add_flag("report", "results", type=Path, nargs="+", help="one file of each load machine")
    return parser


def parse_arguments() -> argparse.Namespace:
    parser = create_parser()
    arguments, flags = parser.parse_known_args()
    arguments.flags = flags
    if flags and arguments.command not in ("nodes", "gateway", "run"):
        parser.error(f"unrecognized arguments: {' '.join(flags)}")
    if arguments.command == "run" and arguments.only:
        if arguments.database or arguments.only not in list_pair_names(arguments.pairs):
            parser.error(f"--only needs one of the separate pairs pair1 to pair{arguments.pairs}")
    return arguments


def run_machine_command(machine: Machine, arguments: argparse.Namespace) -> None:
    match arguments.command:
        case "etcd":
            machine.start_etcd(arguments.host, arguments.data)
        case "nodes":
            machine.start_nodes(arguments.host, arguments.data, arguments.count, arguments.flags)
        case "gateway":
            machine.start_gateway(arguments.flags)
        case "fault":
            machine.inject_fault(set(arguments.targets), arguments.time, arguments.pause_s)
        case "stop":
            send_signal(machine.list_processes(), signal.SIGKILL)


def run_command(arguments: argparse.Namespace) -> bool:
    if arguments.command == "init":
        create_settings(arguments.settings, arguments.etcd_hosts, arguments.port)
        return True
    if arguments.command == "report":
        print(format_report(arguments.results))
        return True
    settings = FleetSettings(arguments.settings)
    if "logs" in arguments:
        run_machine_command(Machine(settings, arguments.logs), arguments)
        return True
    os.environ["PGPASSWORD"] = settings.read_password()
    if arguments.command == "run":
        return run_load(settings, arguments)
    if arguments.command == "check":
        return check_pairs(settings, arguments.pairs, arguments.database)
    if arguments.database:
        uri = settings.format_uri(arguments.database)
        load_distributed_workload(uri, arguments.services * arguments.pairs)
    else:
        load_pairs(settings, arguments.pairs, arguments.services)
    return True


if __name__ == "__main__":
    try:
        sys.exit(0 if run_command(parse_arguments()) else 1)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench/fleet: {error}")
