"""Runs bookings beside a burst of TLS logins or of large requests, and reports their stalls."""

import argparse
import re
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psycopg

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, Cluster, find_serving_process

SESSIONS_PER_GATEWAY = 15_000
# Each worker has 32 logins in progress.
LOGIN_WORKER_COUNT = 64


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/gateway-overload",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("scenario", choices=["logins", "parameters"])
    add("--logins", type=int, default=40_000, help="with TLS and SCRAM; all stay open")
    add("--parameters", type=int, default=50, help="concurrent requests with one large parameter")
    add("--parameter-size", type=int, default=30, help="in MB")
    add("--duration", type=int, default=70, help="of the bookings, in seconds")
    add("--port", type=int, default=17632, help="first of the cluster's 12 ports")
    return parser.parse_args()


def open_sessions(uri: str, login_count: int) -> None:
    flags = [
        f"--sessions={login_count}",
        f"--workers={LOGIN_WORKER_COUNT}",
        "--rate=1",
        "--polling=off",
    ]
    command = [str(HOLDFAST_PROGRAM), "bench", f"--uri={uri}", "--duration=10ms", *flags]
    # The clients would run on other machines, so they must not take the servers' cores.
    subprocess.run(["nice", "-n19", *command], check=True, capture_output=True)


def send_parameter(uri: str, size: int) -> bool:
    with psycopg.connect(uri, autocommit=True) as connection:
        row = connection.execute("SELECT length(%b)", [bytes(size)]).fetchone()
    return row == (size,)


def read_peak_memory_mib(cluster: Cluster) -> int:
    pids = [find_serving_process(entry["pid"]) for entry in cluster.fetch_status()["gateways"]]
    paths = [Path(f"/proc/{pid}/status") for pid in pids]
    return sum(int(re.findall(r"VmHWM:\s*(\d+)", path.read_text())[0]) for path in paths) >> 10


def run_scenario(arguments: argparse.Namespace, cluster: Cluster) -> bool:
    command = [str(HOLDFAST_PROGRAM), "bench", f"--uri={cluster.uri}", "--sessions=60"]
    command += ["--workers=1", "--rate=1500", f"--duration={arguments.duration}s"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bookings:
        assert bookings.stderr is not None
        is_correct = any("statements/s" in line for line in bookings.stderr)
        start_time = time.monotonic()
        if arguments.scenario == "logins":
            open_sessions(cluster.uri, arguments.logins)
        else:
            count, size = arguments.parameters, arguments.parameter_size * 10**6
            with ProcessPoolExecutor(count) as pool:
                is_correct &= all(pool.map(send_parameter, [cluster.uri] * count, [size] * count))
        print(f"the {arguments.scenario} took {time.monotonic() - start_time:.1f} s", flush=True)
        if bookings.poll() is not None:
            print("the bookings ended first; raise --duration")
            is_correct = False
        bookings.communicate()
    print(f"peak memory of the gateways: {read_peak_memory_mib(cluster)} MiB")
    return is_correct and bookings.returncode == 0


def main() -> int:
    arguments = parse_arguments()
    session_count = arguments.logins if arguments.scenario == "logins" else 0
    flags = ["--tls", f"--gateways={1 + session_count // SESSIONS_PER_GATEWAY}"]

    def run_in_directory(directory: Path) -> bool:
        with start_cluster(directory, arguments.port, *flags) as cluster:
            command = [
                "psql",
                "-q",
                cluster.uri,
                "-vservice_count=100",
                "-fschema.sql",
                "-fload.sql",
            ]
            subprocess.run(command, cwd=REPOSITORY_ROOT / "bench/workload", check=True)
            return run_scenario(arguments, cluster)

    return run_benchmark("gateway-overload", run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
