"""A primary that cannot map more stacks refuses further waits, and keeps serving."""

import resource
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from postgres_tools import start_call

WAITER_COUNT = 400
SPARE_ADDRESS_SPACE_SIZE = 600 << 20


def test_waiters_beyond_the_address_space_limit_fail(cluster):
    if b"__tsan_init" in HOLDFAST_PROGRAM.read_bytes():
        pytest.skip("ThreadSanitizer aborts when RLIMIT_AS denies its own mappings")
    holder = cluster.open_connection()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    connections = [cluster.open_connection() for _ in range(WAITER_COUNT)]
    pair = cluster.fetch_pair()
    primary = cluster.find_node("primary")
    mapped_page_count = int(Path(f"/proc/{primary.pid}/statm").read_text().split()[0])
    limit = mapped_page_count * resource.getpagesize() + SPARE_ADDRESS_SPACE_SIZE
    resource.prlimit(primary.pid, resource.RLIMIT_AS, (limit, limit))

    calls = [
        start_call(connection.execute, "SELECT pg_advisory_xact_lock(1)")
        for connection in connections
    ]

    def count_waiting_or_failed_calls():
        return primary.fetch_status()["engine"]["waiter_count"] + sum(call.done() for call in calls)

    wait_until(lambda: count_waiting_or_failed_calls() == WAITER_COUNT)
    holder.execute("COMMIT")
    error_types = {type(call.exception(timeout=30)) for call in calls}
    assert error_types == {type(None), psycopg.errors.OutOfMemory}
    assert cluster.fetch_pair() == pair
