"""Kills the primary under many locks and waiters, or under many client-library connections."""

import argparse
import random
import resource
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from network_namespaces import run_ip_commands, switch_namespace

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, wait_until

DRIVER_PROGRAM = HOLDFAST_PROGRAM.parent / "bench/takeover/session_driver"
DRIVER_COUNT = 8
LOCKS_PER_HOLDER = 3000
QUEUE_LENGTH = 10
SEAT_COUNT = 100
MAX_RANGE_LENGTH = 25
ARRIVAL_RATE = 4000
ARRIVAL_BATCH_SIZE = 40
# A node's descriptors for anything but clients.
RESERVED_DESCRIPTOR_COUNT = 1000
# Above this, connect() becomes slow in the default range of ephemeral ports, and then fails.
MAX_SHARED_NAMESPACE_CONNECTION_COUNT = 10_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/mass-takeover",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("scenario", choices=["locks", "queue", "connections"])
    add("--fault", choices=["kill", "pause"], default="kill", help="of the primary")
    add("--holders", type=int, default=1000, help="with 3,000 point locks and 10 waiters each")
    add("--waiters", type=int, default=20_000, help="in one queue, and as many with SKIP LOCKED")
    add("--connections", type=int, default=40_000, help="one client and one session each")
    add("--short", action="store_true", help="a tenth of the holders, waiters and connections")
    add("--port", type=int, default=17532, help="first of the cluster's 12 ports")
    arguments = parser.parse_args()
    if arguments.short:
        arguments.holders //= 10
        arguments.waiters //= 10
        arguments.connections //= 10
    if min(arguments.holders, arguments.waiters, arguments.connections) < DRIVER_COUNT:
        parser.error(f"--holders, --waiters and --connections must be at least {DRIVER_COUNT}")
    max_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - RESERVED_DESCRIPTOR_COUNT
    if arguments.scenario == "connections" and arguments.connections > max_count:
        parser.error(f"the open file limit allows at most --connections {max_count}")
    return arguments


class Sessions:
    """Sessions of the client library, dealt to session_driver processes by their index."""

    def __init__(self, cluster: Cluster, count: int, client_mode: str, stack: ExitStack) -> None:
        pair = cluster.fetch_pair()
        flags = [client_mode, str(cluster.directory / "secrets"), pair.name]
        flags += [node.client_address for node in pair.nodes]
        pipe = subprocess.PIPE
        self.drivers = []
        for index in range(DRIVER_COUNT):
            command = [str(DRIVER_PROGRAM), str(len(range(index, count, DRIVER_COUNT))), *flags]
            driver = stack.enter_context(
                subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
            )
            stack.callback(driver.kill)
            self.drivers.append(driver)
        self.check_results(dict.fromkeys(range(count), "OK"))

    def write_line(self, driver_index: int, line: str) -> None:
        print(line, file=self.drivers[driver_index].stdin, flush=True)

    def stage_statements(self, statements: dict[int, str]) -> None:
        for index, statement in statements.items():
            self.write_line(index % DRIVER_COUNT, f"{index // DRIVER_COUNT} {statement}")

    def send_staged_statements(self) -> None:
        for driver_index in range(DRIVER_COUNT):
            self.write_line(driver_index, "")

    def send_at_arrival_rate(self, statements: dict[int, str]) -> None:
        items = list(statements.items())
        for offset in range(0, len(items), ARRIVAL_BATCH_SIZE):
            self.stage_statements(dict(items[offset : offset + ARRIVAL_BATCH_SIZE]))
            self.send_staged_statements()
            time.sleep(ARRIVAL_BATCH_SIZE / ARRIVAL_RATE)

    def check_results(self, expected_results: dict[int, str]) -> dict[int, float]:
        """Wait for the replies to exactly these sessions. Return their time.monotonic()."""
        reply_times = {}
        for driver_index in (index % DRIVER_COUNT for index in expected_results):
            output = self.drivers[driver_index].stdout
            if not output or not (line := output.readline()):
                raise RuntimeError(f"session_driver {driver_index} has exited")
            local_index, time_us, result = line.rstrip().split(" ", 2)
            index = int(local_index) * DRIVER_COUNT + driver_index
            if result != expected_results.get(index):
                raise RuntimeError(
                    f"session {index} got {result!r}, expected {expected_results.get(index)!r}"
                )
            reply_times[index] = int(time_us) / 1e6
        return reply_times

    def run_statements(self, statements: dict[int, str], expected_result: str) -> None:
        self.stage_statements(statements)
        self.send_staged_statements()
        self.check_results(dict.fromkeys(statements, expected_result))


def create_counters(cluster: Cluster, row_count: int) -> None:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
        connection.execute(
            "INSERT INTO counters SELECT id, 0 FROM generate_series(0, %s::int) AS id",
            [row_count - 1],
        )


def check_counter_sum(cluster: Cluster, expected_sum: int) -> None:
    with cluster.open_connection() as connection:
        [(total,)] = connection.execute("SELECT sum(value) FROM counters").fetchall()
    if total != expected_sum:
        raise RuntimeError(f"the counters sum to {total}, expected {expected_sum}")


def format_increment(row_id: int) -> str:
    return f"UPDATE counters SET value = value + 1 WHERE id = {row_id} RETURNING value"


def run_takeover(
    cluster: Cluster, fault: str, sessions: Sessions, expected_results: dict[int, str]
) -> dict[int, float]:
    """Send the staged statements as the primary fails. Return the delay of each reply in ms."""
    pair = cluster.fetch_pair()
    primary = cluster.find_node("primary")

    def have_followers_caught_up() -> bool:
        return all(follower["lag_size"] == 0 for follower in primary.fetch_status()["followers"])

    wait_until(have_followers_caught_up)
    fault_time = time.monotonic()
    primary.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    try:
        sessions.send_staged_statements()
        reply_times = sessions.check_results(expected_results)
    finally:
        if fault == "pause":
            primary.send_signal(signal.SIGKILL)
    cluster.wait_until_in_sync()
    if (epoch := cluster.fetch_pair().epoch) != pair.epoch + 2:
        raise RuntimeError(f"the epoch is {epoch}, expected {pair.epoch + 2}")
    return {index: 1000 * (reply_time - fault_time) for index, reply_time in reply_times.items()}


def run_locks(arguments: argparse.Namespace, cluster: Cluster, stack: ExitStack) -> str:
    """Each holder commits at the fault, and its waiters then update its first row in turn."""
    count = arguments.holders
    create_counters(cluster, count * LOCKS_PER_HOLDER)
    sessions = Sessions(cluster, count * (1 + QUEUE_LENGTH), "shared", stack)
    sessions.run_statements(
        dict.fromkeys(range(count), "BEGIN ISOLATION LEVEL SERIALIZABLE"), "BEGIN"
    )
    # Neighbouring rows have different holders, so no range lock can cover two locks.
    for first_id in range(0, count * LOCKS_PER_HOLDER, 100 * count):
        statements = {}
        for holder in range(count):
            ids = ",".join(map(str, range(first_id + holder, first_id + 100 * count, count)))
            statements[holder] = f"SELECT value FROM counters WHERE id IN ({ids}) FOR UPDATE"
        sessions.run_statements(statements, "0")
    expected_results = dict.fromkeys(range(count), "COMMIT")
    for turn in range(1, 1 + QUEUE_LENGTH):
        # Queue order is the reverse of session order, which a restart by session would restore.
        first_index = (1 + QUEUE_LENGTH - turn) * count
        statements = {first_index + row_id: format_increment(row_id) for row_id in range(count)}
        sessions.stage_statements(statements)
        sessions.send_staged_statements()
        cluster.wait_for_lock_waiters(turn * count)
        expected_results |= dict.fromkeys(statements, str(turn))
    engine = cluster.find_node("primary").fetch_status()["engine"]

    sessions.stage_statements(dict.fromkeys(range(count), "COMMIT"))
    delays_ms = run_takeover(cluster, arguments.fault, sessions, expected_results)
    check_counter_sum(cluster, count * QUEUE_LENGTH)
    return (
        f"{engine['lock_count']} locks and {engine['waiter_count']} waiters:"
        f" {count} holders committed within {max(delays_ms[i] for i in range(count)):.0f} ms,"
        f" and all waiters, in order, within {max(delays_ms.values()):.0f} ms"
    )


@contextmanager
def measure_stall(cluster: Cluster, phase: str, reports: list[str]) -> Iterator[None]:
    """Add the block's duration and the longest statement of an unrelated session to `reports`."""
    is_finished = threading.Event()
    with cluster.open_connection() as connection, ThreadPoolExecutor() as executor:

        def find_max_latency() -> float:
            max_latency_s = 0.0
            while not is_finished.wait(0.001):
                send_time = time.monotonic()
                connection.execute("SELECT 1")
                max_latency_s = max(max_latency_s, time.monotonic() - send_time)
            return max_latency_s

        latency_s = executor.submit(find_max_latency)
        start_time = time.monotonic()
        try:
            yield
        finally:
            is_finished.set()
        duration_s = time.monotonic() - start_time
        reports.append(f"{phase} {duration_s:.1f} s, stall {1000 * latency_s.result():.0f} ms")


def run_queue(arguments: argparse.Namespace, cluster: Cluster, stack: ExitStack) -> str:
    """One holder has the even seats, and all waiters queue for ranges of at least two seats."""
    count = arguments.waiters
    holder = 2 * count
    create_counters(cluster, SEAT_COUNT + holder)
    sessions = Sessions(cluster, holder + 1, "shared", stack)
    even_ids = ",".join(map(str, range(0, SEAT_COUNT, 2)))
    lock_even_seats = f"SELECT value FROM counters WHERE id IN ({even_ids}) FOR UPDATE"
    sessions.run_statements({holder: f"BEGIN; {lock_even_seats}"}, "0")

    generator = random.Random(1)
    waits, skips, expected_skip_results = {}, {}, {}
    expected_sum = 0
    for waiter, skipper in enumerate(range(count, holder)):
        first_id = generator.randrange(SEAT_COUNT - MAX_RANGE_LENGTH)
        ids = range(first_id, first_id + generator.randint(2, MAX_RANGE_LENGTH))
        condition = f"id BETWEEN {ids[0]} AND {ids[-1]}"
        if (mode := generator.choice(["FOR SHARE", "FOR UPDATE", None])) is None:
            statement = f"UPDATE counters SET value = value + 1 WHERE {condition}"
            expected_sum += len(ids)
        else:
            statement = f"SELECT value FROM counters WHERE {condition} {mode}"
        waits[waiter] = f"BEGIN; {statement}; COMMIT; SELECT 'done'"
        # The waiter's seats are held or awaited, so only the skipper's own row is free.
        expected_skip_results[skipper] = str(SEAT_COUNT + skipper)
        skip_ids = ",".join(map(str, [*ids, SEAT_COUNT + skipper]))
        skips[skipper] = (
            f"SELECT id FROM counters WHERE id IN ({skip_ids})"
            " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
        )

    reports: list[str] = []
    with measure_stall(cluster, "enqueue", reports):
        sessions.send_at_arrival_rate(waits)
        cluster.wait_for_lock_waiters(count)
    with measure_stall(cluster, "SKIP LOCKED", reports), ThreadPoolExecutor() as executor:
        # A driver stops when its output is not read.
        sending = executor.submit(sessions.send_at_arrival_rate, skips)
        sessions.check_results(expected_skip_results)
        sending.result()
    sessions.stage_statements(skips)
    delays_ms = run_takeover(cluster, arguments.fault, sessions, expected_skip_results).values()
    reports.append(f"replies from {min(delays_ms):.0f} to {max(delays_ms):.0f} ms after the fault")
    with measure_stall(cluster, "grant", reports):
        sessions.send_at_arrival_rate({holder: "COMMIT"})
        sessions.check_results(dict.fromkeys(waits, "done") | {holder: "COMMIT"})
    check_counter_sum(cluster, expected_sum)
    return f"{count} waiters and as many SKIP LOCKED sessions: {'; '.join(reports)}"


def run_connections(arguments: argparse.Namespace, cluster: Cluster, stack: ExitStack) -> str:
    """Each session has an open transaction, and reads its own write at the fault."""
    indexes = range(arguments.connections)
    create_counters(cluster, len(indexes))
    sessions = Sessions(cluster, len(indexes), "separate", stack)
    sessions.run_statements({index: f"BEGIN; {format_increment(index)}" for index in indexes}, "1")
    sessions.stage_statements(
        {index: f"SELECT value FROM counters WHERE id = {index}" for index in indexes}
    )
    delays_ms = run_takeover(cluster, arguments.fault, sessions, dict.fromkeys(indexes, "1"))
    sessions.run_statements(dict.fromkeys(indexes, "COMMIT"), "COMMIT")
    check_counter_sum(cluster, len(indexes))
    return (
        f"{len(indexes)} connections: first reply after {min(delays_ms.values()):.0f} ms,"
        f" last after {max(delays_ms.values()):.0f} ms; every transaction then committed"
    )


@contextmanager
def use_private_loopback() -> Iterator[None]:
    """Needs root."""
    with switch_namespace():
        run_ip_commands("link set lo up")
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("20000 65535")
        yield


def run_scenario(arguments: argparse.Namespace, directory: Path) -> bool:
    has_connections = arguments.scenario == "connections"
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        if has_connections and arguments.connections > MAX_SHARED_NAMESPACE_CONNECTION_COUNT:
            stack.enter_context(use_private_loopback())
        cluster = stack.enter_context(start_cluster(directory, arguments.port, "--buffer-pool=1GB"))
        scenarios = {"locks": run_locks, "queue": run_queue, "connections": run_connections}
        summary = scenarios[arguments.scenario](arguments, cluster, stack)
    print(f"{arguments.fault} with {summary}")
    return True


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark("mass-takeover", lambda directory: run_scenario(arguments, directory))


if __name__ == "__main__":
    sys.exit(main())
