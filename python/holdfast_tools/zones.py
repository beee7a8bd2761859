"""Measures the stall of a fleet in three zones, on one machine, when many nodes fail at once."""

import argparse
import json
import os
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, redirect_stdout
from pathlib import Path
from typing import Any

from network_namespaces import Network, list_two_way_links

from holdfast_tools.benchmark_cluster import run_benchmark
from holdfast_tools.cluster import run_holdfast, wait_until
from holdfast_tools.fleet.load import check_pairs, list_pair_names, load_pairs, run_load
from holdfast_tools.fleet.machine import Machine, Process, send_signal
from holdfast_tools.fleet.report import format_outcomes, format_row
from holdfast_tools.fleet.settings import FleetSettings, create_settings
from holdfast_tools.workload import PEAK_STATEMENTS_PER_SECOND, PEAK_THINK_MS

ZONES = ["zone1", "zone2", "zone3"]
APPLICATION_HOST = "applications"
FAULT_KINDS = ["none", "cut", "power-off", "kill-primaries"]
OUTAGE_S = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/zones",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("faults", choices=FAULT_KINDS, nargs="+", help="one run for each")
    add("--pairs", type=int, default=64, help="each has a node in each zone")
    add("--rate", type=int, default=PEAK_STATEMENTS_PER_SECOND, help="statements/s of the fleet")
    add("--sessions", type=int, default=40_000, help="of the fleet")
    add("--services", type=int, default=100, help="of each pair")
    add("--think-ms", type=int, default=PEAK_THINK_MS, help="of a booking")
    add("--gateways", type=int, default=4, help="processes, of two threads each")
    return parser.parse_args()


class ZonedFleet:
    def __init__(self, arguments: argparse.Namespace, directory: Path, network: Any) -> None:
        self.arguments = arguments
        self.directory = directory
        self.network = network
        create_settings(directory / "settings", list(map(network.get_address, ZONES)), 7432)
        self.settings = FleetSettings(directory / "settings")
        self.zones = {zone: Machine(self.settings, directory / zone) for zone in ZONES}
        self.gateways = [
            Machine(self.settings, directory / f"gateway{number}")
            for number in range(1, arguments.gateways + 1)
        ]

    def run_command(self, *arguments: str) -> str:
        result = run_holdfast(*arguments, f"--config={self.settings.directory}/administrator.toml")
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        return result.stdout

    def start_processes(self) -> None:
        pair_count = self.arguments.pairs
        # A node would otherwise size its threads for the whole machine.
        flags = ["--buffer-pool=256MB", "--workers=0", "--query-threads=0", "--polling=off"]
        flags.append(f"--machine-capacity={pair_count}")
        for zone, machine in self.zones.items():
            with self.network.enter_host(zone):
                address, data_directory = self.network.get_address(zone), self.directory / "data"
                machine.start_etcd(address, data_directory)
                machine.start_nodes(address, data_directory, pair_count, [f"--zone={zone}", *flags])
        with self.network.enter_host(APPLICATION_HOST):
            for machine in self.gateways:
                machine.start_gateway(["--threads=2"])

    def create_pairs(self) -> None:
        node_count: int = len(ZONES) * self.arguments.pairs
        wait_until(
            lambda: len(json.loads(self.run_command("pool", "list", "--json"))) == node_count, 120
        )
        self.run_command("pair", "create", *list_pair_names(self.arguments.pairs))

    def stop_processes(self) -> None:
        for machine in [*self.gateways, *self.zones.values()]:
            send_signal(machine.list_processes(), signal.SIGKILL)

    def list_primaries(self, zone: str) -> list[Process]:
        machine = self.zones[zone]
        return [
            item for item in machine.list_processes() if "primary" in machine.fetch_labels(item)
        ]

    @contextmanager
    def inject_fault(self, kind: str, unix_time: float) -> Iterator[int]:
        """Fail the zone with the most primaries, or all primaries. Yield how many are lost."""
        primaries_by_zone = {zone: self.list_primaries(zone) for zone in ZONES}
        zone = max(ZONES, key=lambda name: len(primaries_by_zone[name]))
        primaries = [process for items in primaries_by_zone.values() for process in items]
        time.sleep(max(0, unix_time - time.time()))
        if kind == "none":
            yield 0
        elif kind == "kill-primaries":
            send_signal(primaries, signal.SIGKILL)
            yield len(primaries)
        else:
            with self.network.drop_links(list_two_way_links([zone], [*ZONES, APPLICATION_HOST])):
                if kind == "power-off":
                    send_signal(self.zones[zone].list_processes(), signal.SIGKILL)
                yield len(primaries_by_zone[zone])

    def measure_fault(self, kind: str) -> tuple[bool, str]:
        """Return whether every answer was right, and a description."""
        self.start_processes()
        self.run_command("status", "--wait=100s")
        warmup_s = 1 + 6 * self.arguments.think_ms // 1000
        start_time = round(time.time() + 3 + self.arguments.sessions / 3000)
        result_path = self.directory / f"{kind}.json"
        flags = [
            f"--start-time={start_time}",
            f"--warmup={warmup_s}s",
            f"--duration={OUTAGE_S + 1}s",
        ]
        load_arguments = argparse.Namespace(
            database=None,
            **vars(self.arguments),
            **dict(result=result_path, flags=flags, machines=1, skew=0.5, sslmode="disable"),
            **dict(seed=None, only=None),
        )
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(run_load, self.settings, load_arguments)
            with self.inject_fault(kind, start_time + warmup_s + 1) as primary_count:
                is_correct = load.result()
        if not result_path.exists():
            raise RuntimeError("holdfast bench wrote no result")
        parts = list(json.loads(result_path.read_text())["databases"].values())
        _, rate, _, p99_ms, _, stall_ms, *_ = format_row(kind + " ", parts, OUTAGE_S + 1).split()
        return is_correct, (
            f"{kind}, {primary_count} primaries lost at {rate} statements/s: longest stall"
            f" {stall_ms} ms, p99 {p99_ms} ms; {'; '.join(format_outcomes(parts))}"
        )


def run_faults(arguments: argparse.Namespace, directory: Path) -> bool:
    output = sys.stdout
    with Network([*ZONES, APPLICATION_HOST]) as network, redirect_stdout(sys.stderr):
        fleet = ZonedFleet(arguments, directory, network)
        os.environ["PGPASSWORD"] = fleet.settings.read_password()
        try:
            with network.enter_host(APPLICATION_HOST):
                fleet.start_processes()
                fleet.create_pairs()
                load_pairs(fleet.settings, arguments.pairs, arguments.services)
                outcomes = [fleet.measure_fault(kind) for kind in arguments.faults]
                is_data_correct = check_pairs(fleet.settings, arguments.pairs)
        finally:
            fleet.stop_processes()
    print(*(description for _, description in outcomes), sep="\n", file=output)
    return is_data_correct and all(is_correct for is_correct, _ in outcomes)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(run_benchmark("zones", lambda path: run_faults(parsed_arguments, path)))
