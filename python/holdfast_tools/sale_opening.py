"""Opens a sale on eight trains beside ordinary bookings, and reports the latency of both."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, wait_until
from holdfast_tools.workload import load_workload

WARMUP_S = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/sale-opening",
        description=__doc__,
        epilog="The run fails after an error, a wrong answer or a lost purchase.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--buyers", type=int, default=16000, help="they arrive within 2 s")
    add("--rate", type=int, default=10000, help="statements/s of the ordinary bookings")
    add("--sessions", type=int, default=1000, help="of the ordinary bookings")
    add("--services", type=int, default=200, help="of the ordinary bookings; each has 8,000 rows")
    add("--duration-s", type=int, default=60, help="from the opening")
    add("--isolation", choices=["serializable", "read-committed"], default="serializable")
    add("--kill-after-s", type=float, help="kill the primary this long after the opening")
    add("--gateways", type=int, default=3, help="each needs a descriptor for each of its sessions")
    add("--port", type=int, default=17932, help="first of the cluster's ports")
    return parser.parse_args()


def run_sale(arguments: argparse.Namespace, cluster: Cluster) -> bool:
    load_workload(cluster.uri, arguments.services, "sale.sql")
    command = [str(HOLDFAST_PROGRAM), "bench", f"--uri={cluster.uri}"]
    command += [f"--warmup={WARMUP_S}s", f"--duration={arguments.duration_s}s"]
    for name in ("buyers", "rate", "sessions", "isolation"):
        command.append(f"--{name}={getattr(arguments, name)}")
    progress_path = cluster.directory / "logs/bench.log"
    with progress_path.open("w") as progress, subprocess.Popen(command, stderr=progress) as load:
        if arguments.kill_after_s is not None:
            opening_line = f"\n{WARMUP_S} s: "
            wait_until(lambda: load.poll() or opening_line in progress_path.read_text(), 300)
            time.sleep(arguments.kill_after_s)
            cluster.kill_node("primary")
    if load.returncode != 0:
        raise RuntimeError(progress_path.read_text().splitlines()[-1])
    return True


def main() -> int:
    arguments = parse_arguments()

    def run_in_directory(directory: Path) -> bool:
        gateway_flag = f"--gateways={arguments.gateways}"
        with start_cluster(directory, arguments.port, gateway_flag) as cluster:
            return run_sale(arguments, cluster)

    return run_benchmark("sale-opening", run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
