"""Measures the stall of commits for each faulty link, beside over 512 other clients of the pair."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any

from networked_cluster import GATEWAYS, run_networked_cluster

from holdfast_tools.benchmark_cluster import run_benchmark
from holdfast_tools.cluster import Connection

LINKS = ["gateway-primary", "primary-standby", "primary-spare", "standby-spare"]
FAULT_KINDS = ["cut", "forward-cut", "backward-cut", "loss-5", "loss-30", "loss-60", "slow"]
SLOW_LINK_KILOBYTES_PER_S = 20
CONNECTION_COUNT = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/link-faults",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--links", choices=LINKS, nargs="+", default=LINKS, help="the two ends")
    add("--faults", choices=FAULT_KINDS, nargs="+", default=FAULT_KINDS, help="losses in percent")
    add("--duration-s", type=float, default=3, help="of each fault")
    return parser.parse_args()


def list_drop_conditions(kind: str, first_address: str, second_address: str) -> list[str]:
    forward = f"ip saddr {first_address} ip daddr {second_address}"
    backward = f"ip saddr {second_address} ip daddr {first_address}"
    if kind.endswith("-cut"):
        return [forward if kind == "forward-cut" else backward]
    suffix = ""
    if kind == "slow":
        suffix = f" limit rate over {SLOW_LINK_KILOBYTES_PER_S} kbytes/second"
    elif kind.startswith("loss-"):
        suffix = f" numgen random mod 100 < {kind.removeprefix('loss-')}"
    return [forward + suffix, backward + suffix]


def measure_commits(connection: Connection, duration_s: float) -> list[float]:
    durations_s = []
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        connection.execute("INSERT INTO sales VALUES (1)")
        durations_s.append(time.monotonic() - start_time)
        time.sleep(0.02)
    return durations_s


def measure_gateway_restart(cluster: Any) -> float:
    """Return the seconds from the kill of a gateway until its successor has freed a lock."""
    holder, waiter = map(cluster.open_connection, GATEWAYS)
    holder.execute("SELECT pg_advisory_lock(1)")
    start_time = time.monotonic()
    cluster.kill_processes(GATEWAYS[0])
    cluster.start_process(GATEWAYS[0])
    waiter.execute("SELECT pg_advisory_lock(1)")
    return time.monotonic() - start_time


def start_clients(cluster: Any) -> None:
    """Make the threads of the first gateway later clients than 512 others."""
    cluster.kill_processes(*GATEWAYS)
    for name in GATEWAYS[1], f"{GATEWAYS[1]}.2":
        cluster.start_process(name, "--threads=256")
    time.sleep(8)
    cluster.start_process(GATEWAYS[0])


def run_faults(arguments: argparse.Namespace, directory: Path) -> bool:
    with run_networked_cluster(directory) as cluster, ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        start_clients(cluster)
        connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
        connections[0].execute("CREATE TABLE sales (seat int)")
        commit_count = 0
        for link, kind in product(arguments.links, arguments.faults):
            cluster.wait_until_all_nodes_follow()
            hosts = [
                GATEWAYS[0] if role == "gateway" else cluster.find_node(role).name
                for role in link.split("-")
            ]
            conditions = list_drop_conditions(kind, *map(cluster.network.get_address, hosts))
            cluster.network.set_dropped_links([], conditions)
            runs = list(
                pool.map(lambda item: measure_commits(item, arguments.duration_s), connections)
            )
            cluster.network.heal_links()
            commit_count += sum(map(len, runs))
            print(f"{link} {kind}: {1000 * max(max(run) for run in runs):.0f} ms", flush=True)
            if link.startswith("gateway"):
                time.sleep(4)  # Until the gateway has left its relay.
        row_count = connections[0].execute("SELECT count(*) FROM sales").fetchone()[0]
        print(f"{row_count} rows, expected {commit_count}")
        print(f"locks freed {measure_gateway_restart(cluster):.2f} s after a gateway's kill")
        return bool(row_count == commit_count)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(run_benchmark("link-faults", lambda path: run_faults(parsed_arguments, path)))
