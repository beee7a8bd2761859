"""One machine loses a part of its packets. The outcomes depend on which packets are lost."""

import itertools
import time
from contextlib import contextmanager

import pytest
from history_checker import STALL_BOUND_S
from networked_cluster import GATEWAYS
from postgres_tools import start_call


@contextmanager
def drop_packets(cluster, name, percent):
    address = cluster.network.get_address(name)
    conditions = [f"ip {d} {address} numgen random mod 100 < {percent}" for d in ("saddr", "daddr")]
    cluster.network.set_dropped_links([], conditions)
    try:
        yield
    finally:
        cluster.network.set_dropped_links([])


def measure_inserts(connection, duration_s):
    """Return the duration of each INSERT, whether it succeeded or not."""
    durations = []
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        start_call(connection.execute, "INSERT INTO notes VALUES ('a')").exception(timeout=120)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.02)
    return durations


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a lossy primary can keep its role")
def test_lossy_primary_stalls_no_statement_beyond_the_bound(networked_cluster):
    connection = networked_cluster.open_connection()
    connection.execute("CREATE TABLE notes (body text)")
    with drop_packets(networked_cluster, networked_cluster.find_node("primary").name, percent=30):
        assert max(measure_inserts(connection, duration_s=10)) <= STALL_BOUND_S


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a retransmission looks like a cut")
def test_lossy_gateway_causes_at_most_one_handover(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    primaries = []
    with drop_packets(cluster, GATEWAYS[1], percent=10):
        for _ in range(30):
            primaries.append(cluster.find_node("primary").name)
            measure_inserts(connection, duration_s=1)
    assert len(list(itertools.groupby(primaries))) <= 2
