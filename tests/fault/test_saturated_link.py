"""Stalls that last as long as a member's link needs for a backlog. The links are slow, so that
a small backlog suffices."""

import random
import time

import pytest
from history_checker import STALL_BOUND_S
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call


@pytest.mark.xfail(raises=AssertionError, reason="a commit needs a standby that has caught up")
def test_commit_is_prompt_while_the_paused_member_catches_up(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    writer, connection = cluster.open_connection(), cluster.open_connection()
    writer.execute("CREATE TABLE files (content bytea); CREATE TABLE sales (sale_id int)")
    with cluster.pause_processes(standby.name):
        wait_until(lambda: "evicted the standby" in cluster.get_log_path(primary).read_text())
        cluster.network.limit_bandwidth([standby.name], 10)
        writer.execute("BEGIN")
        writer.execute("INSERT INTO files VALUES (%b)", [random.Random(1).randbytes(8_000_000)])
    start_time = time.monotonic()
    error = start_call(connection.execute, "INSERT INTO sales VALUES (1)").exception(timeout=120)
    assert error is None and time.monotonic() - start_time <= STALL_BOUND_S


@pytest.mark.xfail(raises=AssertionError, reason="large requests share the link to the standby")
def test_concurrent_large_requests_end_within_the_bound(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    connections = [cluster.open_connection() for _ in range(8)]
    connections[0].execute("CREATE TABLE files (content bytea)")
    # One request alone takes about 1 s.
    cluster.network.limit_bandwidth([cluster.find_node("standby").name], 60)
    value = random.Random(1).randbytes(3_000_000)
    start_time = time.monotonic()
    calls = [start_call(c.execute, "INSERT INTO files VALUES (%b)", [value]) for c in connections]
    errors = [call.exception(timeout=120) for call in calls]
    assert not any(errors) and time.monotonic() - start_time <= STALL_BOUND_S
