"""Compares the buffer pool's hit ratio before each of three takeovers with its first second."""

import argparse
import random
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import Cluster, Node

PAGES_PER_MIB = 128
ROWS_PER_PAGE = 9
PAYLOAD_SIZE = 800
DATA_SIZE_FACTOR = 3
CLIENT_COUNT = 4
LOOKUPS_PER_STATEMENT = 20
COLD_LOOKUP_FRACTION = 0.05
UPDATE_FRACTION = 0.02  # Of the statements.
MAX_HIT_PERCENTAGE_LOSS = 1
# Each successor has had all roles of its description.
SUCCESSORS = ["standby", "former spare", "rejoined node"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/warm-cache",
        description=__doc__,
        epilog="TMPDIR must be on a disk that supports direct I/O.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--buffer-pool-mib", type=int, default=1024, help="the table is three times as large")
    add("--interval-s", type=int, default=20, help="time before each takeover")
    add("--residency-hints", choices=["true", "false"], default="true", help="the node option")
    add("--short", action="store_true", help="a pool of 256 MiB, and 5 s before each takeover")
    add("--port", type=int, default=17532, help="first of the cluster's 12 ports")
    arguments = parser.parse_args()
    if arguments.short:
        arguments.buffer_pool_mib, arguments.interval_s = 256, 5
    if arguments.buffer_pool_mib < 16 or arguments.interval_s < 3:
        parser.error("--buffer-pool-mib must be at least 16, and --interval-s at least 3")
    return arguments


class Workload:
    """The hot rows are in different pages, which fill half of the buffer pool."""

    def __init__(self, cluster: Cluster, buffer_pool_mib: int) -> None:
        self.cluster = cluster
        self.row_count = DATA_SIZE_FACTOR * buffer_pool_mib * PAGES_PER_MIB * ROWS_PER_PAGE
        self.hot_keys = range(0, self.row_count, 2 * DATA_SIZE_FACTOR * ROWS_PER_PAGE)
        self.is_stopping = threading.Event()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE items (id int PRIMARY KEY, version int, payload text)")
            for first_key in range(0, self.row_count, 50_000):
                connection.execute(
                    "INSERT INTO items SELECT id, 0, rpad(id::text, %s::int, 'x')"
                    " FROM generate_series(%s::int, %s::int) AS id",
                    [PAYLOAD_SIZE, first_key, min(first_key + 50_000, self.row_count) - 1],
                )

    def choose_key(self, generator: random.Random) -> int:
        is_cold = generator.random() < COLD_LOOKUP_FRACTION
        return generator.randrange(self.row_count) if is_cold else generator.choice(self.hot_keys)

    def run_client(self, seed: int) -> int:
        """Return the number of acknowledged updates."""
        generator = random.Random(seed)
        update_count = 0
        with self.cluster.open_connection() as connection:
            while not self.is_stopping.is_set():
                keys = sorted({self.choose_key(generator) for _ in range(LOOKUPS_PER_STATEMENT)})
                if generator.random() < UPDATE_FRACTION:
                    update = "UPDATE items SET version = version + 1 WHERE id = %s"
                    update_count += connection.execute(update, [generator.choice(keys)]).rowcount
                rows = connection.execute(
                    "SELECT payload FROM items WHERE id = ANY(%s::int[]) ORDER BY id", [keys]
                ).fetchall()
                if rows != [(str(key).ljust(PAYLOAD_SIZE, "x"),) for key in keys]:
                    raise RuntimeError(f"wrong payloads for the keys {keys}")
        return update_count

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        """After the block, check that the table has exactly the acknowledged updates."""
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            update_counts = executor.map(self.run_client, range(CLIENT_COUNT))
            try:
                yield
            finally:
                self.is_stopping.set()
            expected_sum = sum(update_counts)
        with self.cluster.open_connection() as connection:
            [(total,)] = connection.execute("SELECT sum(version) FROM items").fetchall()
        if total != expected_sum:
            raise RuntimeError(f"the versions sum to {total}, expected {expected_sum}")


def measure_hit_percentage(node: Node, duration_s: float, initial_pool: dict[str, int]) -> float:
    time.sleep(duration_s)
    pool = node.fetch_status()["buffer_pool"]
    hit_count, miss_count = (pool[key] - initial_pool[key] for key in ["hit_count", "miss_count"])
    return float(100 * hit_count / (hit_count + miss_count))


def measure_takeover(cluster: Cluster, interval_s: int) -> tuple[float, float]:
    """Return the hit percentages before and after."""
    time.sleep(interval_s - 2)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    percentage_before = measure_hit_percentage(primary, 2, primary.fetch_status()["buffer_pool"])
    initial_pool = standby.fetch_status()["buffer_pool"]
    primary.send_signal(signal.SIGKILL)
    percentage_after = measure_hit_percentage(standby, 1, initial_pool)
    cluster.start_processes()
    return percentage_before, percentage_after


def run_takeovers(arguments: argparse.Namespace, directory: Path) -> bool:
    pool_flag = f"--buffer-pool={arguments.buffer_pool_mib}MB"
    with start_cluster(directory, arguments.port, pool_flag) as cluster:
        cluster.restart_with_node_options(residency_hints=arguments.residency_hints)
        workload = Workload(cluster, arguments.buffer_pool_mib)
        if (
            "does not support direct I/O"
            in cluster.get_log_path(cluster.find_node("primary")).read_text()
        ):
            raise RuntimeError(f"{directory} does not support direct I/O; set TMPDIR")
        with workload.run_clients():
            time.sleep(arguments.interval_s)  # Loads the hot set.
            results = [measure_takeover(cluster, arguments.interval_s) for _ in SUCCESSORS]
    descriptions = [
        f"{successor} {before:.2f}% to {after:.2f}%"
        for successor, (before, after) in zip(SUCCESSORS, results)
    ]
    print(f"hit ratio with residency_hints={arguments.residency_hints}: {', '.join(descriptions)}")
    return arguments.residency_hints == "false" or all(
        after >= before - MAX_HIT_PERCENTAGE_LOSS for before, after in results
    )


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark("warm-cache", lambda directory: run_takeovers(arguments, directory))


if __name__ == "__main__":
    sys.exit(main())
