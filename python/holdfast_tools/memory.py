"""Measures the resident memory of idle sessions and of row locks on a new local cluster."""

import argparse
import random
import resource
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from holdfast_tools.cluster import Cluster, Connection, find_serving_process, run_cluster

# jemalloc keeps freed pages this long (src/allocator_options.cpp). Reusing them would hide growth.
ALLOCATOR_DECAY_S = 65
ROWS_PER_STATEMENT = 1000
PROBE_DURATION_S = 2
LOCK_ROWS = "SELECT count(*) FROM (SELECT 1 FROM items WHERE id = ANY(%s::bigint[]) FOR UPDATE) i"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/memory",
        description=__doc__,
        epilog="HOLDFAST_PROGRAM selects the program; the default is build/holdfast.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("subject", choices=["sessions", "locks"], help="what to measure")
    add("--sessions", type=int, default=10_000, help="idle sessions")
    add("--locks", type=int, default=3_000_000, help="locked rows, of a table with twice as many")
    add("--transactions", type=int, default=1, help="that share the locked rows; at most 1000")
    return parser.parse_args()


def read_resident_sizes(cluster: Cluster) -> dict[str, int]:
    """Return the bytes of each process. Sockets and other kernel memory are not included."""
    pids = {role: cluster.find_node(role).pid for role in ("primary", "standby")}
    pids["gateway"] = find_serving_process(cluster.fetch_status()["gateways"][0]["pid"])
    return {
        name: int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize()
        for name, pid in pids.items()
    }


def print_growth(cluster: Cluster, start_sizes: dict[str, int], count: int, unit: str) -> None:
    for name, size in read_resident_sizes(cluster).items():
        print(f"{name}: {(size - start_sizes[name]) / count:.1f} bytes per {unit}")


def open_sessions(cluster: Cluster, sessions: ExitStack, session_count: int) -> list[Connection]:
    connections = [cluster.open_connection() for _ in range(session_count)]
    for connection in connections:
        sessions.callback(connection.close)
        # psycopg's own calls use select(), which accepts only descriptors below 1024.
        connection.pgconn.prepare(b"one", b"SELECT 1")
        if connection.pgconn.exec_prepared(b"one", []).ntuples != 1:
            raise RuntimeError(f"SELECT 1 failed: {connection.pgconn.error_message!r}")
    return connections


def measure_sessions(cluster: Cluster, sessions: ExitStack, session_count: int) -> None:
    start_sizes = read_resident_sizes(cluster)
    open_sessions(cluster, sessions, session_count)
    print_growth(cluster, start_sizes, session_count, "idle session")


def time_statement_us(connection: Connection, statement: str) -> float:
    start_time = time.perf_counter()
    connection.execute(statement)
    return (time.perf_counter() - start_time) * 1e6


def print_probe_latencies(connection: Connection, description: str) -> None:
    end_time = time.monotonic() + PROBE_DURATION_S
    latencies = []
    while time.monotonic() < end_time:
        latencies.append(time_statement_us(connection, "SELECT 1"))
    latencies.sort()
    median, maximum = latencies[len(latencies) // 2], latencies[-1]
    print(f"SELECT 1 {description}: median {median:.0f} us, maximum {maximum:.0f} us")


def measure_locks(
    cluster: Cluster, sessions: ExitStack, lock_count: int, transaction_count: int
) -> None:
    probe, *holders = open_sessions(cluster, sessions, 1 + transaction_count)
    probe.execute("CREATE TABLE items (id bigint PRIMARY KEY)")
    probe.execute("INSERT INTO items SELECT generate_series(1, %s::bigint)", [2 * lock_count])
    ids = random.Random(1).sample(range(1, 2 * lock_count + 1), lock_count)
    for holder in holders:
        holder.execute("BEGIN")
    time.sleep(ALLOCATOR_DECAY_S)

    start_sizes = read_resident_sizes(cluster)
    for index, offset in enumerate(range(0, lock_count, ROWS_PER_STATEMENT)):
        batch = ids[offset : offset + ROWS_PER_STATEMENT]
        result = holders[index % transaction_count].execute(LOCK_ROWS, [batch]).fetchone()
        if result != (len(batch),):
            raise RuntimeError(f"locked {result} rows, expected {len(batch)}")
    held_count = int(cluster.find_node("standby").fetch_status()["engine"]["lock_count"])
    if held_count < lock_count:
        raise RuntimeError(f"the standby has {held_count} locks, expected at least {lock_count}")
    print_growth(cluster, start_sizes, lock_count, "lock")

    print_probe_latencies(probe, "before the release")
    print(f"slowest COMMIT: {max(time_statement_us(each, 'COMMIT') for each in holders):.0f} us")
    print_probe_latencies(probe, "while the locks are freed")


def main() -> None:
    arguments = parse_arguments()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), spares=0, buffer_pool="512MB") as cluster,
        ExitStack() as sessions,
    ):
        if arguments.subject == "sessions":
            measure_sessions(cluster, sessions, arguments.sessions)
        else:
            measure_locks(cluster, sessions, arguments.locks, arguments.transactions)


if __name__ == "__main__":
    main()
