"""The training run of scripts/build: a broad workload on a cluster of instrumented processes.

Each step has a fixed transaction count, so the profile does not depend on the machine's speed.
sysbench is left out on purpose, to remain a measurement of untrained work.
"""

import argparse
import signal
import subprocess
import sys
from pathlib import Path

from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, Cluster, run_cluster

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench/workload"
SERVICE_COUNT = 40
CLIENT_COUNT = 16
STEP_TIMEOUT_S = 600
# Instrumented processes are slow, and the machine may be busy.
NODE_OPTIONS = {"failure_timeout": "3s", "etcd_timeout": "2s", "disk_timeout": "60s"}
BOOKING_OPTIONS = [
    f"--define=service_count={SERVICE_COUNT}",
    "--define=think_ms=0",
    f"--file={WORKLOAD_DIRECTORY}/book.pgbench@1",
    f"--file={WORKLOAD_DIRECTORY}/search.pgbench@1",
    f"--file={WORKLOAD_DIRECTORY}/lookup.pgbench@4",
]
BUILTIN_OPTIONS = ["--builtin=tpcb-like@1", "--builtin=simple-update@1", "--builtin=select-only@4"]


def run_client(*command: str) -> None:
    result = subprocess.run(command, capture_output=True, text=True, timeout=STEP_TIMEOUT_S)
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} exited with status {result.returncode}: {result.stderr}")


def run_sql_files(cluster: Cluster, *paths: Path) -> None:
    run_client(
        "psql",
        "--no-psqlrc",
        "--set=ON_ERROR_STOP=1",
        f"--set=service_count={SERVICE_COUNT}",
        *(f"--file={path}" for path in paths),
        cluster.uri,
    )


def run_pgbench(
    cluster: Cluster, options: list[str], protocol: str, transaction_count: int
) -> None:
    run_client(
        "pgbench",
        "--no-vacuum",
        f"--protocol={protocol}",
        f"--client={CLIENT_COUNT}",
        f"--transactions={transaction_count // CLIENT_COUNT}",
        *options,
        cluster.uri,
    )


def run_takeover(cluster: Cluster) -> None:
    """Replace the primary under an open transaction. SIGKILL would discard its counters."""
    with cluster.open_connection() as connection, connection.transaction():
        connection.execute("UPDATE pgbench_accounts SET abalance = 0 WHERE aid <= 1000")
        with cluster.pause_node("primary"):
            connection.execute("SELECT 1")
        cluster.wait_until_in_sync()


def run_training(cluster: Cluster) -> None:
    cluster.restart_with_node_options(**NODE_OPTIONS)
    cluster.uris[0] += "?options=-c%20default_transaction_isolation%3Dread%5C%20committed"
    run_sql_files(cluster, WORKLOAD_DIRECTORY / "schema.sql", WORKLOAD_DIRECTORY / "load.sql")
    run_client("pgbench", "--initialize", "--scale=2", cluster.uri)
    run_pgbench(cluster, BOOKING_OPTIONS, "prepared", 24_000)
    run_pgbench(cluster, BUILTIN_OPTIONS, "prepared", 8_000)
    run_takeover(cluster)
    for protocol in ("simple", "extended"):
        run_pgbench(cluster, BOOKING_OPTIONS, protocol, 3_000)
        run_pgbench(cluster, BUILTIN_OPTIONS, protocol, 3_000)
    run_sql_files(cluster, Path(__file__).with_suffix(".sql"))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="HOLDFAST_PROGRAM selects the instrumented program."
    )
    parser.add_argument("directory", type=Path, help="where to create the cluster")
    directory = parser.parse_args().directory
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        with run_cluster(directory) as cluster:
            run_training(cluster)
    except KeyboardInterrupt:
        sys.exit(f"The training of {HOLDFAST_PROGRAM} was interrupted.")


if __name__ == "__main__":
    main()
