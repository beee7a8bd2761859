"""The faults of bench/peak, and what the load's timeline shows of each."""

import csv
import math
import re
import shutil
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, cast

from networked_cluster import ETCD_MEMBERS, PAIR_NAME

from holdfast_tools.cluster import Cluster, Node, wait_until

FAULT_KINDS = ["kill", "pause", "cut", "join"]
ETCD_FAULT_KINDS = ["stopped", "empty", "restored"]
# Without a spare, commits wait for the node's return, and are refused after 5 s.
OUTAGE_S_BY_SPARE_COUNT = {0: 0.5, 1: 2.0}
WAITER_COUNT = 8
BANDWIDTH_PROBE_MIB = 1024


@dataclass
class FaultRecord:
    """Times are seconds on the load's timeline."""

    kind: str
    start_s: float = 0
    return_s: float = 0  # The node is started, resumed or reconnected.
    admission_s: float | None = None  # Without a spare: it is the standby, so commits resume.
    ready_s: float = 0  # It has caught up and warmed its cache, and the pair is in sync.
    is_waiter_order_kept: bool = False
    copy_size: int = 0
    copy_bytes_per_s: float = 0
    takeover_phases: str = ""


@dataclass
class Timeline:
    rows: list[dict[str, float]] = field(default_factory=list)

    @staticmethod
    def read_file(path: Path) -> "Timeline":
        with path.open() as file:
            rows = csv.DictReader(file)
            return Timeline([{name: float(text) for name, text in row.items()} for row in rows])

    def list_values(self, column: str, start_s: float, end_s: float) -> list[float]:
        return [row[column] for row in self.rows if start_s <= row["time_s"] < end_s]


def measure_disk_bandwidth(directory: Path) -> float:
    """Return the bytes per second of a sequential, direct and synced write."""
    path = directory / "bandwidth-probe"
    command = ["dd", "if=/dev/zero", f"of={path}", "bs=4M", f"count={BANDWIDTH_PROBE_MIB // 4}"]
    start_time = time.monotonic()
    subprocess.run([*command, "oflag=direct", "conv=fdatasync", "status=none"], check=True)
    elapsed_s = time.monotonic() - start_time
    path.unlink()
    return (BANDWIDTH_PROBE_MIB << 20) / elapsed_s


def measure_link_bandwidth() -> float:
    """Return the bytes per second of one loopback connection."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        sender = socket.create_connection(server.getsockname())
        receiver, _ = server.accept()

    def send_blocks() -> None:
        block = bytes(1 << 20)
        with sender:
            for _ in range(BANDWIDTH_PROBE_MIB):
                sender.sendall(block)

    buffer = bytearray(1 << 20)
    start_time = time.monotonic()
    threading.Thread(target=send_blocks).start()
    with receiver:
        while receiver.recv_into(buffer):
            pass
    return (BANDWIDTH_PROBE_MIB << 20) / (time.monotonic() - start_time)


def inject_etcd_fault(cluster: Any, kind: str) -> None:
    """`cluster` is a NetworkedCluster. A restored etcd has missed a change of roles."""
    paths = [cluster.directory / "data" / name for name in ETCD_MEMBERS]
    if kind == "restored":
        with cluster.pause_processes(*ETCD_MEMBERS):
            for path in paths:
                shutil.copytree(path, path.with_suffix(".snapshot"))
        cluster.run_admin_command("switchover", f"--pair={PAIR_NAME}").check_returncode()
    cluster.kill_processes(*ETCD_MEMBERS)
    for path in paths:
        shutil.rmtree(path)
        if kind == "restored":
            path.with_suffix(".snapshot").rename(path)
        elif kind == "stopped":
            cluster.process_names.remove(path.name)
    cluster.start_processes()


@contextmanager
def queue_waiters(cluster: Cluster, record: FaultRecord) -> Iterator[None]:
    """Keep a lock queue during the block, and record whether it is then served in order."""
    with ExitStack() as stack:
        holder, *waiters = (
            stack.enter_context(cluster.open_connection()) for _ in range(1 + WAITER_COUNT)
        )
        holder.execute("BEGIN; UPDATE waiter_probe SET arrivals = ''")
        for index, waiter in enumerate(waiters):
            waiter.pgconn.send_query(
                f"UPDATE waiter_probe SET arrivals = arrivals || '{index}'".encode()
            )
            query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})".encode()

            def is_waiting(query: bytes = query) -> bool:
                return bool(holder.execute(query).fetchall()[0][0])

            wait_until(is_waiting)
        yield
        holder.execute("COMMIT")
        for waiter in waiters:
            while waiter.pgconn.get_result():
                pass
        arrivals = holder.execute("SELECT arrivals FROM waiter_probe").fetchall()
        record.is_waiter_order_kept = arrivals == [("".join(map(str, range(WAITER_COUNT))),)]


class FaultInjector:
    """`get_time_s` returns the position on the load's timeline."""

    def __init__(self, cluster: Cluster, spare_count: int, get_time_s: Callable[[], float]) -> None:
        self.cluster = cluster
        self.outage_s = OUTAGE_S_BY_SPARE_COUNT[spare_count]
        self.has_spare = spare_count > 0
        self.get_time_s = get_time_s
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE waiter_probe (id int PRIMARY KEY, arrivals text)")
            connection.execute("INSERT INTO waiter_probe VALUES (1, '')")

    def run_fault(self, kind: str) -> FaultRecord:
        """Remove a node, bring it back, and wait until it has caught up."""
        record = FaultRecord(kind)
        with queue_waiters(self.cluster, record):
            node = self.cluster.find_node("spare" if kind == "join" else "primary")
            record.start_s = self.get_time_s()
            with self.remove_node(kind, node):
                fault_time = time.time()
                time.sleep(self.outage_s)
                record.return_s = self.get_time_s()
            wait_until(lambda: self.has_caught_up(node))
            record.ready_s = self.get_time_s()
        if not self.has_spare:
            record.admission_s = self.read_admission_time(node)
        if kind == "join":
            record.copy_size, record.copy_bytes_per_s = self.read_copy_size_and_bandwidth(node)
        else:
            record.takeover_phases = self.read_takeover_phases(fault_time)
        return record

    def remove_node(self, kind: str, node: Node) -> AbstractContextManager[object]:
        if kind == "pause":
            return self.cluster.pause_node("primary")
        if kind == "cut":
            cluster = cast(Any, self.cluster)  # A NetworkedCluster.
            links = cluster.list_isolating_links(node.name)
            return cast(AbstractContextManager[None], cluster.network.drop_links(links))
        return self.kill_node(node, erases_data=kind == "join")

    @contextmanager
    def kill_node(self, node: Node, erases_data: bool) -> Iterator[None]:
        node.send_signal(signal.SIGKILL)
        if erases_data:
            time.sleep(0.5)
            shutil.rmtree(node.data_directory)
        yield
        self.cluster.start_processes()

    def has_caught_up(self, node: Node) -> bool:
        status = node.fetch_status()
        return bool(status["ready"] and status["standby"] and status["role"] != "primary")

    def read_admission_time(self, node: Node) -> float:
        log = self.cluster.get_log_path(node).read_text()
        time_text = re.findall(r"^(\S+) .* role standby in epoch", log, re.MULTILINE)[-1]
        return self.get_time_s() - (time.time() - datetime.fromisoformat(time_text).timestamp())

    def read_takeover_phases(self, fault_time: float) -> str:
        log = self.cluster.get_log_path(self.cluster.find_node("primary")).read_text()
        pattern = r"^(\S+) .* took over at \S+ in (\S+) ms, because node \S+ (.*)"
        time_text, change_ms, cause = re.findall(pattern, log, re.MULTILINE)[-1]
        total_ms = 1000 * (datetime.fromisoformat(time_text).timestamp() - fault_time)
        return f" (took over after {total_ms:.0f} ms, in {change_ms} ms: the primary {cause})"

    def read_copy_size_and_bandwidth(self, node: Node) -> tuple[int, float]:
        log = self.cluster.get_log_path(node).read_text()
        size_mib = re.findall(r"received (\d+) MiB", log)[-1]
        time_ms = re.findall(r"installed the data copy in (\S+) ms", log)[-1]
        return int(size_mib) << 20, (int(size_mib) << 20) / float(time_ms) * 1000


def describe_fault(record: FaultRecord, timeline: Timeline, bandwidth_limit: float) -> str:
    def find_stall_ms(start_s: float, end_s: float) -> float:
        # The timeline has no rows for a fault that began after the end of the load.
        return max(timeline.list_values("max_latency_ms", start_s, end_s), default=math.nan)

    text = (
        f"{record.kind} at {record.start_s:.2f} s:"
        f" longest stall {find_stall_ms(record.start_s, record.return_s):.0f} ms"
        f"{record.takeover_phases};"
        f" caught up {record.ready_s - record.return_s:.2f} s after its return,"
        f" longest stall meanwhile {find_stall_ms(record.return_s, record.ready_s + 1):.0f} ms;"
    )
    if record.admission_s is not None:
        text += f" in sync after {record.admission_s - record.return_s:.2f} s;"
    if record.kind == "join":
        start_s = int(record.start_s)
        before_ms = statistics.median(timeline.list_values("second_p99_ms", start_s - 3, start_s))
        during_ms = max(timeline.list_values("second_p99_ms", record.return_s, record.ready_s))
        text += (
            f" copied {record.copy_size / 1e6:.0f} MB at {record.copy_bytes_per_s / 1e6:.0f} MB/s,"
            f" {record.copy_bytes_per_s / bandwidth_limit:.0%} of {bandwidth_limit / 1e6:.0f};"
            f" p99 {before_ms:.2f} ms before, {during_ms:.2f} ms in the worst second;"
        )
    return f"{text} waiters {'in order' if record.is_waiter_order_kept else 'REORDERED'}"
