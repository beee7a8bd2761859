"""Runs the peak load on a new local cluster, verifies the data, and prints a summary."""

import argparse
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from networked_cluster import GATEWAYS, run_networked_cluster

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, find_serving_process, wait_until
from holdfast_tools.peak_faults import (
    ETCD_FAULT_KINDS,
    FAULT_KINDS,
    FaultInjector,
    FaultRecord,
    Timeline,
    describe_fault,
    inject_etcd_fault,
    measure_disk_bandwidth,
    measure_link_bandwidth,
)
from holdfast_tools.workload import (
    LOADED_BOOKINGS_PER_SERVICE,
    PEAK_STATEMENTS_PER_SECOND,
    PEAK_THINK_MS,
    WORKLOAD_DIRECTORY,
)

MIN_SECONDS_PER_FAULT = {"kill": 10, "pause": 10, "cut": 13, "join": 18}
PAGE_SIZE = 8192
PROGRESS_PATTERN = re.compile(r"(\d+) s: .* (\d+) open transactions, (\d+) locked rows")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/peak",
        description=__doc__,
        epilog="HOLDFAST_PROGRAM selects the program; the default is build/holdfast.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--rate-fraction", type=float, default=1.0, help="fraction of 60,000 statements/s")
    add("--duration-s", type=int, default=60, help="length of the measurement")
    add("--warmup-s", type=int, help="by default two lifetimes of a booking")
    add("--fault", choices=FAULT_KINDS, nargs="+", default=[], help="evenly spaced, in this order")
    add("--etcd", choices=ETCD_FAULT_KINDS, help="its state during the load; needs --fault cut")
    add("--spares", type=int, choices=[0, 1], default=1, help="nodes besides the two members")
    add("--primary-alone", action="store_true", help="kill the followers after loading")
    add("--archive", action="store_true", help="archive to a directory, and time a restore")
    add("--short", action="store_true", help="a tenth of the load, data and duration")
    add("--think-ms", type=int, help=f"by default {PEAK_THINK_MS} divided by the rate fraction")
    add("--booking-end", choices=["commit", "rollback"], default="commit", help="last statement")
    add("--protocol", choices=["prepared", "simple"], default="prepared", help="query protocol")
    add("--sessions", type=int, default=40_000, help="connections")
    add("--services", type=int, default=2000, help="services to load")
    add("--extra-data-mb", type=int, default=0, help="size of a table that only a join reads")
    add("--gateways", type=int, default=4, help="gateway processes")
    add("--buffer-pool", default="4GB", help="of each node")
    add("--port", type=int, default=17532, help="first of the cluster's 12 ports")
    arguments = parser.parse_args()
    if arguments.short:
        arguments.think_ms = arguments.think_ms or PEAK_THINK_MS
        arguments.rate_fraction /= 10
        arguments.sessions //= 10
        arguments.services //= 10
        arguments.duration_s = max(arguments.duration_s // 10, 1)
    share_s = max((MIN_SECONDS_PER_FAULT[kind] for kind in arguments.fault), default=0)
    arguments.duration_s = max(arguments.duration_s, share_s * len(arguments.fault))
    if "join" in arguments.fault and arguments.spares == 0:
        parser.error("--fault join empties the spare, and so needs --spares 1")
    if arguments.primary_alone and (arguments.booking_end == "commit" or arguments.fault):
        parser.error("--primary-alone needs --booking-end rollback, and excludes --fault")
    if arguments.etcd and "cut" not in arguments.fault:
        parser.error("--etcd needs --fault cut")
    if arguments.archive and "cut" in arguments.fault:
        parser.error("--archive excludes --fault cut")
    if not 1 <= arguments.rate_fraction * PEAK_STATEMENTS_PER_SECOND <= 100_000_000:
        parser.error(f"--rate-fraction {arguments.rate_fraction} is out of range")
    if arguments.duration_s < 1:
        parser.error("--duration-s must be at least 1")
    if arguments.think_ms is None:
        arguments.think_ms = round(PEAK_THINK_MS / arguments.rate_fraction)
    if arguments.warmup_s is None:
        # Two booking lifetimes let the open transactions and the lock queues build up.
        arguments.warmup_s = 1 + 6 * arguments.think_ms // 1000
    return arguments


def run_psql(cluster: Cluster, *arguments: str) -> list[str]:
    command = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", *arguments, cluster.uri]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, cwd=WORKLOAD_DIRECTORY)
    if result.returncode != 0:
        raise RuntimeError(f"psql {' '.join(arguments)} exited with status {result.returncode}")
    return result.stdout.splitlines()


def read_resident_mib(pid: int | None) -> int | None:
    """Return None if the process is down."""
    try:
        match = re.search(r"VmRSS:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return None
    return int(match[1]) // 1024 if match else None


def kill_followers(cluster: Cluster) -> None:
    """Return when the primary serves in an epoch without a standby."""
    primary = cluster.find_node("primary")
    for node in cluster.fetch_pair().nodes:
        if node.name != primary.name:
            node.send_signal(signal.SIGKILL)
    wait_until(lambda: not primary.fetch_status()["standby"])


def fetch_stream_byte_count(cluster: Cluster) -> int:
    return int(cluster.find_node("primary").fetch_status()["stream"]["byte_count"])


def fetch_primary_heap_mib(cluster: Cluster) -> int:
    """Return the primary's resident memory without the pages in its buffer pool."""
    status = cluster.find_node("primary").fetch_status()
    pool_size = status["buffer_pool"]["resident_page_count"] * PAGE_SIZE
    return int(status["resident_memory_size"] - pool_size) >> 20


class PeakRun:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster) -> None:
        self.arguments = arguments
        self.cluster = cluster
        self.initial_pair = cluster.fetch_pair()
        self.node_pids = {
            f"{node.name.split('-')[-1]} ({node.role})": node.pid
            for node in self.initial_pair.nodes
        }
        gateways = [] if "cut" in arguments.fault else cluster.fetch_status()["gateways"]
        self.gateway_pids = {
            gateway["name"]: find_serving_process(gateway["pid"]) for gateway in gateways
        }
        self.memory_samples: dict[str, list[int | None]] = {}
        self.primary_heap_sizes_mib: list[int] = []
        self.open_transaction_counts: list[int] = []
        self.locked_row_counts: list[int] = []
        self.warmup_s = arguments.warmup_s
        self.timeline_start_time = float("inf")
        self.injector = FaultInjector(cluster, arguments.spares, self.get_timeline_time_s)
        self.fault_executor = ThreadPoolExecutor(1)
        self.faults: list[Future[FaultRecord]] = []

    def get_timeline_time_s(self) -> float:
        return time.monotonic() - self.timeline_start_time

    def has_initial_primary(self) -> bool:
        return self.cluster.find_node("primary") in self.initial_pair.nodes

    def sample_memory(self) -> None:
        for name, pid in (self.node_pids | self.gateway_pids).items():
            self.memory_samples.setdefault(name, []).append(read_resident_mib(pid))

    def run_load(self) -> tuple[int, list[str]]:
        """Return the exit status and the report of `holdfast bench`."""
        arguments = self.arguments
        command = [
            str(HOLDFAST_PROGRAM),
            "bench",
            f"--uri={self.cluster.uri}",
            f"--sessions={arguments.sessions}",
            f"--rate={round(arguments.rate_fraction * PEAK_STATEMENTS_PER_SECOND)}",
            f"--think-time={arguments.think_ms}ms",
            f"--warmup={self.warmup_s}s",
            f"--duration={arguments.duration_s}s",
            f"--booking-end={arguments.booking_end}",
            f"--protocol={arguments.protocol}",
            f"--timeline={self.cluster.directory / 'timeline.csv'}",
        ]
        self.sample_memory()
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
            assert process.stdout and process.stderr
            try:
                for line in process.stderr:
                    print(line, end="", file=sys.stderr)
                    if match := PROGRESS_PATTERN.match(line):
                        self.handle_progress(*map(int, match.groups()))
                return process.wait(), process.stdout.read().splitlines()
            finally:
                process.kill()

    def handle_progress(self, elapsed_s: int, transaction_count: int, row_count: int) -> None:
        self.timeline_start_time = min(self.timeline_start_time, time.monotonic() - elapsed_s)
        if not self.warmup_s <= elapsed_s <= self.warmup_s + self.arguments.duration_s:
            return
        self.open_transaction_counts.append(transaction_count)
        self.locked_row_counts.append(row_count)
        self.sample_memory()
        kinds = self.arguments.fault
        if not kinds and (elapsed_s - self.warmup_s) // 60 == len(self.primary_heap_sizes_mib):
            self.primary_heap_sizes_mib.append(fetch_primary_heap_mib(self.cluster))
        # Each fault starts after a fifth of its share of the duration.
        share_count = (elapsed_s - self.warmup_s) * len(kinds) / self.arguments.duration_s
        if len(self.faults) < len(kinds) and share_count >= len(self.faults) + 0.2:
            kind = kinds[len(self.faults)]
            self.faults.append(self.fault_executor.submit(self.injector.run_fault, kind))

    def describe_memory(self, names: list[str]) -> str:
        def describe_process(name: str) -> str:
            samples = self.memory_samples[name]
            sizes = (samples[0], samples[min(1, len(samples) - 1)], samples[-1])
            return f"{name} " + "/".join("down" if size is None else str(size) for size in sizes)

        return ", ".join(map(describe_process, names))

    def describe_observations(self) -> list[str]:
        return [
            f"mean of {statistics.fmean(self.open_transaction_counts or [0]):.0f} open"
            f" transactions and {statistics.fmean(self.locked_row_counts or [0]):.0f}"
            f" locked rows;"
            f" epoch {self.initial_pair.epoch} to {self.cluster.fetch_pair().epoch}",
            f"resident MiB, loaded/warm/end: {self.describe_memory(list(self.node_pids))}",
            f"  {self.describe_memory(list(self.gateway_pids)) or 'gateways not sampled'}",
            "  the primary without cached pages, each minute: "
            + (", ".join(map(str, self.primary_heap_sizes_mib)) or "not sampled"),
        ]


def check_data(cluster: Cluster, expected_booking_count: int) -> tuple[bool, str]:
    """Return whether the data is correct, and a description."""
    rows = run_psql(cluster, "--file=check.sql")
    violations = [row for row in rows if not row.endswith("|0")]
    booking_count = int(run_psql(cluster, "--command=SELECT count(*) FROM bookings")[0])
    return not violations and booking_count == expected_booking_count, (
        f"check.sql: {len(violations)} of {len(rows)} invariants violated"
        f"{''.join(f' ({violation})' for violation in violations)};"
        f" {booking_count} bookings, expected {expected_booking_count}"
    )


def enable_archive(cluster: Cluster) -> None:
    command = [str(HOLDFAST_PROGRAM), "archive", "enable", f"--data-dir={cluster.directory}"]
    url = (cluster.directory / "archive").as_uri()
    subprocess.run([*command, f"--url={url}"], check=True, stdout=sys.stderr)


def check_restore(arguments: argparse.Namespace, cluster: Cluster, booking_count: int) -> bool:
    """Restore the archive's end into a second cluster, and return whether its data is correct."""
    run_psql(cluster, "--command=SELECT pg_create_restore_point('end')")
    archive_directory, directory = cluster.directory / "archive", cluster.directory / "restored"
    flags = [f"--from-archive={archive_directory.as_uri()}", "--target-name=end", "--spares=0"]
    flags.append(f"--buffer-pool={arguments.buffer_pool}")
    start_time = time.monotonic()
    with start_cluster(directory, arguments.port + 100, *flags) as restored:
        duration_s = time.monotonic() - start_time
        is_correct, description = check_data(restored, booking_count)
    logs = "".join(path.read_text() for path in directory.glob("logs/*.log"))
    replay_ms = max(map(int, re.findall(r"replayed the WAL .* in (\d+) ms", logs)))
    print(f"restored in {duration_s:.1f} s, with a replay of {replay_ms} ms; {description}")
    for path in archive_directory, directory:
        shutil.rmtree(path)
    return is_correct


def load_extra_data(cluster: Cluster, size_mb: int) -> None:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE extra_data (id serial PRIMARY KEY, body text)")
        for _ in range(size_mb // 10):
            connection.execute(
                "INSERT INTO extra_data (body)"
                " SELECT repeat('x', 1000) FROM generate_series(1, 10000)"
            )


def run_peak(arguments: argparse.Namespace, cluster: Cluster) -> bool:
    print(f"loading {arguments.services} services", file=sys.stderr)
    load_start_time = time.monotonic()
    run_psql(cluster, f"--set=service_count={arguments.services}", "-fschema.sql", "-fload.sql")
    if arguments.extra_data_mb:
        load_extra_data(cluster, arguments.extra_data_mb)
    print(f"loaded in {time.monotonic() - load_start_time:.0f} s", file=sys.stderr)
    cluster.wait_until_in_sync()
    if arguments.archive:
        enable_archive(cluster)

    bandwidth_limit = 0.0
    if "join" in arguments.fault:
        bandwidth_limit = min(measure_disk_bandwidth(cluster.directory), measure_link_bandwidth())

    if arguments.etcd:
        inject_etcd_fault(cluster, arguments.etcd)
    run = PeakRun(arguments, cluster)
    if arguments.primary_alone:
        kill_followers(cluster)
    initial_stream_byte_count = fetch_stream_byte_count(cluster)
    exit_status, report = run.run_load()
    commit_match = re.search(r"(\d+) commits", "\n".join(report))
    if not commit_match:
        raise RuntimeError(f"holdfast bench exited with status {exit_status} and no report")
    for line in report + run.describe_observations():
        is_example = line.startswith("one of the ")
        print(line, file=sys.stderr if is_example else sys.stdout, flush=True)

    timeline = Timeline.read_file(cluster.directory / "timeline.csv")
    # Each node counts from its own start, so the difference is valid only without a takeover.
    if not arguments.fault and run.has_initial_primary():
        byte_count = fetch_stream_byte_count(cluster) - initial_stream_byte_count
        statement_count = sum(row["statement_count"] for row in timeline.rows)
        print(f"mirror stream: {byte_count / max(statement_count, 1):.0f} bytes a statement")
    records = [fault.result() for fault in run.faults]
    for record in records:
        print(describe_fault(record, timeline, bandwidth_limit), flush=True)

    print("running check.sql", file=sys.stderr)
    loaded_booking_count = LOADED_BOOKINGS_PER_SERVICE * arguments.services
    booking_count = loaded_booking_count + int(commit_match[1])
    is_data_correct, description = check_data(cluster, booking_count)
    print(description)
    if records and records[-1].ready_s > run.warmup_s + arguments.duration_s:
        raise RuntimeError("the load ended before the last fault; raise --duration-s")
    if arguments.archive:
        is_data_correct &= check_restore(arguments, cluster, booking_count)
    return (
        exit_status == 0
        and is_data_correct
        and any(" 0 aborts, 0 refusals" in line for line in report)
        and all(record.is_waiter_order_kept for record in records)
    )


@contextmanager
def start_peak_cluster(arguments: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    if "cut" in arguments.fault:
        with run_networked_cluster(directory, arguments.spares, is_started=False) as cluster:
            cluster.buffer_pool = arguments.buffer_pool
            cluster.add_gateway_processes(arguments.gateways - 1)
            cluster.start_processes()
            with cluster.network.enter_host(GATEWAYS[0]):
                yield cluster
    else:
        flags = [f"--gateways={arguments.gateways}", f"--buffer-pool={arguments.buffer_pool}"]
        flags.append(f"--spares={arguments.spares}")
        with start_cluster(directory, arguments.port, *flags) as cluster:
            yield cluster


def main() -> int:
    arguments = parse_arguments()

    def run_in_directory(directory: Path) -> bool:
        with start_peak_cluster(arguments, directory) as cluster:
            return run_peak(arguments, cluster)

    return run_benchmark("peak", run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
