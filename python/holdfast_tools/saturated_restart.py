"""Restarts each node of a saturated pair in turn, and measures the time until it is ready."""

import argparse
import signal
import subprocess
import sys
import time
from pathlib import Path

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, wait_until
from holdfast_tools.workload import load_workload

MAX_READY_TIME_S = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/saturated-restart",
        description=__doc__,
        epilog=f"The run fails if a node needs over {MAX_READY_TIME_S} s, or if the load fails.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--services", type=int, default=500, help="each has 8,000 rows")
    add("--sessions", type=int, default=4000, help="each sends statements without a pause")
    add("--duration-s", type=int, default=45, help="of the load, which must outlast the restarts")
    add("--port", type=int, default=17732, help="first of the cluster's 12 ports")
    return parser.parse_args()


def restart_node(cluster: Cluster, role: str) -> float:
    """Return the seconds from the start of the new process until it is ready."""
    node = cluster.find_node(role)
    node.send_signal(signal.SIGTERM)
    cluster.find_node("down")
    start_time = time.monotonic()
    cluster.start_processes()
    wait_until(lambda: bool(node.fetch_status()["ready"]))
    duration_s = time.monotonic() - start_time
    page_count, primary_page_count = (
        other.fetch_status()["buffer_pool"]["resident_page_count"]
        for other in (node, cluster.find_node("primary"))
    )
    warmth = page_count / primary_page_count
    print(f"{role}: ready after {duration_s:.1f} s, with {warmth:.0%} of the cache", flush=True)
    return duration_s


def run_restarts(arguments: argparse.Namespace, cluster: Cluster) -> bool:
    load_workload(cluster.uri, arguments.services)
    command = [
        str(HOLDFAST_PROGRAM),
        "bench",
        f"--uri={cluster.uri}",
        f"--sessions={arguments.sessions}",
        f"--duration={arguments.duration_s}s",
    ]
    with subprocess.Popen(command) as load:
        primary = cluster.find_node("primary")

        def is_load_running() -> bool:
            return bool(primary.fetch_status()["requests"]["commit_count"] > arguments.sessions)

        wait_until(is_load_running, timeout_s=120)
        durations_s = [restart_node(cluster, role) for role in ("spare", "standby", "primary")]
        if load.poll() is not None:
            raise RuntimeError("the load ended before the last node was ready")
    return load.returncode == 0 and max(durations_s) <= MAX_READY_TIME_S


def main() -> int:
    arguments = parse_arguments()

    def run_in_directory(directory: Path) -> bool:
        with start_cluster(directory, arguments.port) as cluster:
            return run_restarts(arguments, cluster)

    return run_benchmark("saturated-restart", run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
