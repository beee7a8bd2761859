"""Runs the peak load and a saturating load with an archive, a replica and a change feed.

With an archive, it then kills every node under the peak load, and restores the archive.
"""

import argparse
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

from holdfast_tools.benchmark_cluster import run_benchmark
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, run_cluster, run_holdfast, wait_until
from holdfast_tools.comparison.servers import Server
from holdfast_tools.feed_lag import CREATE_PROBE_TABLE, PROBE_INTERVAL_S, measure_lag
from holdfast_tools.workload import (
    LOADED_BOOKINGS_PER_SERVICE,
    PEAK_STATEMENTS_PER_SECOND,
    PEAK_THINK_MS,
    WORKLOAD_DIRECTORY,
    load_workload,
)

FEATURES = ["archive", "replica", "feed"]
PHASES = ["peak", "saturation", "destruction"]
PEAK_BOOKINGS_PER_SECOND = PEAK_STATEMENTS_PER_SECOND / 15
PEAK_SESSION_COUNT = 40_000
PEAK_WARMUP_S = 1 + 6 * PEAK_THINK_MS // 1000
BUFFER_POOL = "4GB"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/recovery",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--features", nargs="*", choices=FEATURES, default=FEATURES, help="none gives the baseline")
    add("--phases", nargs="+", choices=PHASES, default=PHASES, help="the loads")
    add("--rate-fraction", type=float, default=1.0, help="of the peak's rate and sessions")
    add("--saturation-sessions", type=int, default=1024, help="connections without a think time")
    add("--services", type=int, default=2000, help="services to load")
    add("--duration-s", type=int, default=20, help="of the peak; the saturation takes half of it")
    add("--replica-cores", type=int, default=4, help="reserved for it, also in the baseline")
    add("--replica-directory", type=Path, help="its parent, on another disk than TMPDIR")
    arguments = parser.parse_args()
    if not 0 < arguments.replica_cores < len(os.sched_getaffinity(0)):
        parser.error(f"--replica-cores {arguments.replica_cores} leaves one site without a core")
    return arguments


@contextmanager
def restrict_cores(cpus: list[int]) -> Iterator[None]:
    """The processes that start within the block inherit the restriction."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def check_invariants(cluster: Cluster) -> bool:
    command = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--file=check.sql", cluster.uri]
    rows = subprocess.check_output(command, cwd=WORKLOAD_DIRECTORY, text=True).splitlines()
    violations = [row for row in rows if not row.endswith("|0")]
    print(f"check.sql: {len(violations)} of {len(rows)} invariants violated", *violations)
    return not violations


class RecoveryRun:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster) -> None:
        self.arguments = arguments
        self.cluster = cluster
        self.server = Server("Holdfast", cluster.uri, Path("/usr/bin"))
        self.archive_url = (cluster.directory / "data/archive").as_uri()
        self.seeds = itertools.count(1)

    def enable_archive(self) -> None:
        command = ["archive", "enable", f"--data-dir={self.cluster.directory}"]
        run_holdfast(*command, f"--url={self.archive_url}").check_returncode()

    def create_slot(self) -> None:
        self.server.run_statements(
            CREATE_PROBE_TABLE,
            "CREATE PUBLICATION feed FOR ALL TABLES",
            "SELECT pg_create_logical_replication_slot('live', 'pgoutput')",
        )

    def follow_feed(self) -> AbstractContextManager[None]:
        if "feed" not in self.arguments.features:
            return nullcontext()
        query = "SELECT NOT active FROM pg_replication_slots"
        wait_until(lambda: bool(self.server.fetch_value(query)))
        # pg_recvlogical does not confirm its last second.
        self.server.fetch_value(
            "SELECT * FROM pg_replication_slot_advance('live', pg_current_wal_lsn())"
        )
        return measure_lag(self.server)

    def make_load_command(self, *flags: str) -> list[str]:
        command = [str(HOLDFAST_PROGRAM), "bench", f"--uri={self.cluster.uri}"]
        return [*command, f"--seed={next(self.seeds)}", *flags]

    def make_peak_command(self, duration_s: int) -> list[str]:
        return self.make_load_command(
            f"--sessions={round(self.arguments.rate_fraction * PEAK_SESSION_COUNT)}",
            f"--rate={round(self.arguments.rate_fraction * PEAK_STATEMENTS_PER_SECOND)}",
            f"--think-time={PEAK_THINK_MS}ms",
            f"--warmup={PEAK_WARMUP_S}s",
            f"--duration={duration_s}s",
        )

    def measure_load(self, name: str, command: list[str]) -> None:
        with self.follow_feed():
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"holdfast bench failed: {result.stdout}{result.stderr}")
            lines = result.stdout.splitlines()
            latencies_ms = next(line for line in lines if line.startswith("all of")).split()
            print(f"{name}: {lines[0]}")
            print(
                "  p50 {0} ms, p99 {2} ms, p99.9 {3} ms, max {4} ms;".format(*latencies_ms[-5:]),
                end=" ",
            )
            print(next(line for line in lines if line.startswith("whole run")), flush=True)

    def measure_saturation(self) -> None:
        flags = [f"--sessions={self.arguments.saturation_sessions}", "--workers=8", "--warmup=1s"]
        flags.append(f"--duration={self.arguments.duration_s * 500}ms")
        self.measure_load("saturation", self.make_load_command(*flags))

    def destroy_nodes(self) -> list[float]:
        """Kill every node under the peak load, while numbered rows are committed.

        Returns the seconds from the acknowledgement of each row to the kill.
        """
        nodes = self.cluster.fetch_pair().nodes
        primary = self.cluster.find_node("primary")
        commit_times: list[float] = []
        max_lag_s = 0.0
        with self.cluster.open_connection() as connection, subprocess.Popen(
            self.make_peak_command(60), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as load:
            assert load.stderr is not None
            try:
                connection.execute("CREATE TABLE numbered_rows (number int)")
                if not any(line.startswith("1 s:") for line in load.stderr):
                    raise RuntimeError(f"holdfast bench exited with status {load.wait()}")
                end_time = time.monotonic() + PEAK_WARMUP_S
                while time.monotonic() < end_time:
                    time.sleep(PROBE_INTERVAL_S)
                    max_lag_s = max(max_lag_s, primary.fetch_status()["archive"]["lag_s"])
                    connection.execute(f"INSERT INTO numbered_rows VALUES ({len(commit_times)})")
                    commit_times.append(time.monotonic())
                for node in nodes:
                    node.send_signal(signal.SIGKILL)
                kill_time = time.monotonic()
            finally:
                load.kill()
        for node in nodes:
            shutil.rmtree(node.data_directory, ignore_errors=True)
        print(f"destruction: the archive's lag was at most {max_lag_s:.2f} s", flush=True)
        return [kill_time - commit_time for commit_time in commit_times]

    def measure_restore(self, commit_ages_s: list[float]) -> bool:
        directory = self.cluster.directory / "data/restored"
        flags = [f"--from-archive={self.archive_url}"]
        start_time = time.monotonic()
        with run_cluster(directory, spares=0, buffer_pool=BUFFER_POOL, arguments=flags) as restored:
            duration_s = time.monotonic() - start_time
            with restored.open_connection() as connection:
                [(row_count, booking_count)] = connection.execute(
                    "SELECT (SELECT count(*) FROM numbered_rows), count(*) FROM bookings"
                )
            booking_count -= LOADED_BOOKINGS_PER_SERVICE * self.arguments.services
            logs = "".join(path.read_text() for path in directory.glob("logs/*.log"))
            replay_s = max(map(int, re.findall(r"replayed the WAL .* in (\d+) ms", logs))) / 1000
            print(
                f"  lost the commits of the last {max(commit_ages_s[row_count:], default=0):.2f} s"
            )
            print(
                f"  restored in {duration_s:.1f} s; replayed {booking_count} bookings in"
                f" {replay_s:.2f} s, {booking_count / replay_s / PEAK_BOOKINGS_PER_SECOND:.1f}"
                " times the peak",
                flush=True,
            )
            return check_invariants(restored)

    def run_phases(self) -> bool:
        phases = self.arguments.phases
        initial_epoch = self.cluster.fetch_pair().epoch
        if "peak" in phases:
            self.measure_load("peak", self.make_peak_command(self.arguments.duration_s))
        if "saturation" in phases:
            self.measure_saturation()
        print(f"epoch {initial_epoch} to {self.cluster.fetch_pair().epoch}")
        if "destruction" in phases and "archive" in self.arguments.features:
            return self.measure_restore(self.destroy_nodes())
        return check_invariants(self.cluster)


def run_sites(arguments: argparse.Namespace, directory: Path) -> bool:
    cpus = sorted(os.sched_getaffinity(0))
    with restrict_cores(cpus[: -arguments.replica_cores]), ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(directory, gateways=4, buffer_pool=BUFFER_POOL))
        load_workload(cluster.uri, arguments.services)
        cluster.wait_until_in_sync()
        run = RecoveryRun(arguments, cluster)
        if "archive" in arguments.features:
            run.enable_archive()
        if "replica" in arguments.features:
            parent = stack.enter_context(
                tempfile.TemporaryDirectory(dir=arguments.replica_directory)
            )
            flags = [f"--replica-of={directory}"]
            with restrict_cores(cpus[-arguments.replica_cores :]):
                stack.enter_context(
                    run_cluster(
                        Path(parent, "replica"), spares=0, buffer_pool=BUFFER_POOL, arguments=flags
                    )
                )
        if "feed" in arguments.features:
            run.create_slot()
        is_correct = run.run_phases()
    return is_correct


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(run_benchmark("recovery", lambda path: run_sites(parsed_arguments, path)))
