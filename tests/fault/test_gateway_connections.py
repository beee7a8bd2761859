"""The gateway beside applications that are slow, vanish, or use up its descriptors or memory."""

import ctypes
import os
import re
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from holdfast_tools.cluster import (
    HOLDFAST_PROGRAM,
    SLOWDOWN_FACTOR,
    find_serving_process,
    wait_until,
)
from postgres_messages import encode_message
from postgres_tools import query_value

IDLE_TIMEOUT = "SET idle_in_transaction_session_timeout = '1s'"
MEMORY_LIMIT = "--memory-limit=64MB"
MEMORY_BOUND = (64 + 256) << 20  # With the allowance of docs/limits.md.
SO_ATTACH_FILTER = 26


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


def open_socket(cluster, resources, first_statement=""):
    """Return the plaintext socket of a new session."""
    with cluster.open_connection(sslmode="disable") as connection:
        connection.execute(first_statement)
        stream = resources.enter_context(socket.socket(fileno=os.dup(connection.fileno())))
        # The driver's Terminate must not reach the gateway.
        with open(os.devnull, "w") as null_file:
            os.dup2(null_file.fileno(), connection.fileno())
        connection.close()
    stream.settimeout(60)
    return stream


def receive_bytes(stream, size):
    """Read `size` bytes, or fewer if the gateway closes the connection."""
    with suppress(ConnectionError):
        while size > 0 and (data := stream.recv(min(size, 1 << 20))):
            size -= len(data)


def replace_gateway(cluster, resources, *options, prefix=()):
    cluster.kill_gateway()
    ready_path = cluster.directory / "replacement.ready"
    arguments = ["--config", cluster.directory / "config/gateway1.toml", "--ready-file", ready_path]
    command = [*prefix, HOLDFAST_PROGRAM, "gateway", *arguments, *options]
    gateway = resources.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    resources.callback(gateway.kill)
    wait_until(ready_path.exists)
    return gateway


def measure_peak_size(process):
    status = Path(f"/proc/{find_serving_process(process.pid)}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) << 10


def test_pipeline_is_not_idle(cluster):
    def generate_rows():
        for seat in range(25):
            time.sleep(0.1)
            yield (seat,)

    with cluster.open_connection() as connection:
        connection.execute(f"CREATE TABLE seats (seat int); {IDLE_TIMEOUT}")
        with connection.transaction():
            connection.cursor().executemany("INSERT INTO seats VALUES (%s)", generate_rows())
        assert query_value(connection, "SELECT count(*) FROM seats") == 25


@pytest.mark.parametrize("statement", ["SELECT 1", "SELECT 1 / 0"])
def test_session_is_not_idle_before_sync(cluster, resources, statement):
    observer = cluster.open_connection()
    try_lock = "SELECT pg_try_advisory_lock(1)"
    stream = open_socket(cluster, resources, f"{IDLE_TIMEOUT}; BEGIN; SELECT pg_advisory_lock(1)")
    stream.sendall(
        encode_message(b"P", "", statement, suffix=bytes(2))
        + encode_message(b"B", "", "", suffix=bytes(6))
        + encode_message(b"E", "", suffix=bytes(4))
        + encode_message(b"H")
    )
    time.sleep(5)
    assert not query_value(observer, try_lock)
    stream.sendall(encode_message(b"S"))
    wait_until(lambda: query_value(observer, try_lock))


def test_idle_time_starts_when_the_reply_has_been_read(cluster, resources):
    observer = cluster.open_connection()
    count_locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
    stream = open_socket(cluster, resources, f"{IDLE_TIMEOUT}; SELECT pg_advisory_lock(1)")
    stream.sendall(encode_message(b"Q", "BEGIN; SELECT repeat('x', 30000000)"))
    time.sleep(3)
    assert query_value(observer, count_locks) == 1
    receive_bytes(stream, 30_000_000)
    wait_until(lambda: query_value(observer, count_locks) == 0)


def test_statements_before_terminate_run_after_a_half_close(cluster, resources):
    observer = cluster.open_connection()
    observer.execute("CREATE TABLE notes (note text)")
    stream = open_socket(cluster, resources)
    query = encode_message(b"Q", f"INSERT INTO notes VALUES ('{'x' * 20_000}')")
    stream.sendall(query * 60 + encode_message(b"X"))
    stream.shutdown(socket.SHUT_WR)
    wait_until(lambda: query_value(observer, "SELECT count(*) FROM notes") == 60, timeout_s=20)


def test_vanished_host_loses_its_session_and_a_slow_reader_does_not(cluster, resources):
    reader = open_socket(cluster, resources, "SELECT pg_advisory_lock(1)")
    reader.sendall(encode_message(b"Q", "SELECT repeat('x', 30000000)"))
    time.sleep(6)  # So that it would be closed first.
    vanished = open_socket(cluster, resources, "SELECT pg_advisory_lock(2)")
    vanished.sendall(encode_message(b"Q", "SELECT pg_sleep(2)"))
    time.sleep(1)
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    vanished.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)

    observer = cluster.open_connection()
    wait_until(lambda: query_value(observer, "SELECT pg_try_advisory_lock(2)"), timeout_s=80)
    assert not query_value(observer, "SELECT pg_try_advisory_lock(1)")


def test_waiting_logins_leave_descriptors_for_the_nodes(cluster, resources):
    descriptor_limit = 200
    prefix = ["prlimit", f"--nofile={descriptor_limit}:{descriptor_limit}"]
    gateway = replace_gateway(cluster, resources, "--threads=2", prefix=prefix)
    connection = cluster.open_connection()
    connection.execute("BEGIN")
    for _ in range(descriptor_limit):
        resources.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
    time.sleep(1)
    link_count = 2 * len(cluster.fetch_pair().nodes)
    assert len(os.listdir(f"/proc/{gateway.pid}/fd")) <= descriptor_limit - link_count
    cluster.kill_node("primary")
    connection.execute("COMMIT")


def test_waiting_medium_requests_count_as_memory(cluster, resources):
    replace_gateway(cluster, resources, "--memory-limit=16MB")
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    streams = [open_socket(cluster, resources) for _ in range(600)]
    for stream in streams:
        stream.sendall(encode_message(b"Q", "SELECT pg_advisory_lock(1)" + " " * 30_000))
    wait_until(lambda: query_value(holder, "SELECT count(*) FROM pg_stat_activity") < len(streams))


def test_resend_makes_no_copy_of_all_requests(cluster, resources):
    gateway = replace_gateway(cluster, resources)
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    request_count, request_size = 200, 500_000
    query = encode_message(b"Q", "SELECT pg_advisory_lock(1)" + " " * request_size)
    for _ in range(request_count):
        open_socket(cluster, resources).sendall(query)
    cluster.wait_for_lock_waiters(request_count)
    earlier_peak_size = measure_peak_size(gateway)
    cluster.kill_node("primary")
    holder.execute("SELECT pg_sleep(1)")
    assert measure_peak_size(gateway) - earlier_peak_size < request_count * request_size / 2


@pytest.mark.skipif(SLOWDOWN_FACTOR > 1, reason="a sanitizer adds to the resident memory")
def test_partly_read_replies_count_whole(cluster, resources):
    gateway = replace_gateway(cluster, resources, MEMORY_LIMIT)
    for _ in range(10):
        stream = open_socket(cluster, resources)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        stream.sendall(encode_message(b"Q", "SELECT repeat('x', 50000000)"))
        receive_bytes(stream, 44_000_000)
        stream.sendall(encode_message(b"Q", "SELECT 1"))
    assert measure_peak_size(gateway) <= MEMORY_BOUND
