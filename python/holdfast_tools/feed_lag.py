"""One-row transactions that measure how far a change feed or an archive is behind the commits."""

import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import IO

import psycopg

from holdfast_tools.cluster import wait_until
from holdfast_tools.comparison.servers import Server

CREATE_PROBE_TABLE = "CREATE TABLE IF NOT EXISTS probes (label text)"
PROBE_INTERVAL_S = 0.01
PROBE_PATTERN = re.compile(rb"probe (\d{20})")
PROBE_SIZE = 26
PIPE_SIZE = 1 << 20
# Without a pause, each message of pg_recvlogical would wake the reader of its output.
READ_INTERVAL_S = 0.001
CATCH_UP_TIMEOUT_S = 600


def make_receiver_command(server: Server, slot_name: str) -> list[str]:
    command = [str(server.binary_directory / "pg_recvlogical"), f"--dbname={server.uri}"]
    command += [f"--slot={slot_name}", "--start", "--no-loop", "--file=-", "--fsync-interval=1"]
    return [*command, "--option=proto_version=1", "--option=publication_names=feed"]


def write_probes(server: Server, stop_event: threading.Event) -> int:
    """Return the number of probes. Each has the time before its transaction began."""
    probe_count = 0
    with psycopg.connect(server.uri, autocommit=True) as connection:
        while not stop_event.wait(PROBE_INTERVAL_S):
            connection.execute(f"INSERT INTO probes VALUES ('probe {time.time_ns():020}')")
            probe_count += 1
    return probe_count


def read_probes(stream: IO[bytes], start_time_ns: int, lags_ms: list[float]) -> None:
    """Skips the probes before `start_time_ns`, which an earlier receiver has not confirmed."""
    tail = b""
    while chunk := os.read(stream.fileno(), PIPE_SIZE):
        chunk = tail + chunk
        for time_ns in map(int, PROBE_PATTERN.findall(chunk)):
            if time_ns >= start_time_ns:
                lags_ms.append((time.time_ns() - time_ns) / 1e6)
        tail = chunk[1 - PROBE_SIZE :]
        time.sleep(READ_INTERVAL_S)


@contextmanager
def measure_lag(server: Server) -> Iterator[None]:
    """Stream the slot "live" during the block, and print the lag of the probes."""
    lags_ms: list[float] = []
    stop_event = threading.Event()
    command = make_receiver_command(server, "live")
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, pipesize=PIPE_SIZE
    ) as receiver, ThreadPoolExecutor() as pool:
        assert receiver.stdout is not None
        reader = pool.submit(read_probes, receiver.stdout, time.time_ns(), lags_ms)
        writer = pool.submit(write_probes, server, stop_event)
        try:
            yield
            stop_event.set()
            wait_until(lambda: writer.result() == len(lags_ms) or reader.done(), CATCH_UP_TIMEOUT_S)
            if reader.done():
                raise RuntimeError(f"pg_recvlogical exited with status {receiver.wait()}")
        finally:
            stop_event.set()
            receiver.kill()
    lags_ms.sort()
    p50, p99 = (lags_ms[len(lags_ms) * percent // 100] for percent in (50, 99))
    print(f"  feed lag: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {lags_ms[-1]:.1f} ms", flush=True)
