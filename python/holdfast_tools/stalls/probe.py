"""Measures the longest statement of sessions that are unrelated to a scenario."""

import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from multiprocessing.connection import Connection as Pipe

import psycopg

from holdfast_tools.cluster import Cluster

# Consecutive sessions belong to different workers, so these cover every worker.
READER_COUNT = 8
PROBE_INTERVAL_S = 0.001


def run_probe(uri: str, session_count: int, template: str, row_count: int, pipe: Pipe) -> None:
    """Repeat `template` on all sessions until `pipe` has input, and send the longest time."""
    connections = [psycopg.connect(uri, autocommit=True) for _ in range(session_count)]
    generator = random.Random(1)
    max_latency_s = 0.0
    pipe.send(None)
    while not pipe.poll(PROBE_INTERVAL_S):
        statement = template.format(generator.randint(1, row_count)).encode()
        start_time = time.monotonic()
        for connection in connections:
            connection.pgconn.send_query(statement)
        for connection in connections:
            read_results(connection.pgconn)
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    pipe.send(max_latency_s)


def read_results(connection: psycopg.pq.abc.PGconn) -> None:
    while (result := connection.get_result()) is not None:
        if result.error_message:
            raise RuntimeError(result.error_message.decode())


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"the result is {actual!r:.200}, expected {expected!r:.200}")


@dataclass
class Measurement:
    """The context and the result of one run of a scenario."""

    cluster: Cluster
    scale: float
    duration_s: float = 0
    read_stall_s: float = 0
    write_stall_s: float = 0
    remarks: list[str] = field(default_factory=list)

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    @contextmanager
    def measure_stalls(self, table: str = "probe", row_count: int = 1) -> Iterator[None]:
        """Read and update random rows of `table` from two other processes during the block."""
        probes = [
            (READER_COUNT, f"SELECT sold FROM {table} WHERE id = {{}}"),
            (1, f"UPDATE {table} SET sold = sold + 1 WHERE id = {{}}"),
        ]
        # A forked process would keep the scenario's sockets open.
        context = multiprocessing.get_context("spawn")
        pipes = []
        for session_count, template in probes:
            pipe, child_pipe = context.Pipe()
            arguments = (self.cluster.uri, session_count, template, row_count, child_pipe)
            with child_pipe:
                context.Process(target=run_probe, args=arguments, daemon=True).start()
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        start_time = time.monotonic()
        yield
        self.duration_s = time.monotonic() - start_time
        for pipe in pipes:
            pipe.send(None)
        self.read_stall_s, self.write_stall_s = (pipe.recv() for pipe in pipes)


Scenario = Callable[[Measurement], None]
