"""The sessions of a lost gateway end after the grace period, and no other session notices."""

import os
import signal
import time

import pytest
from holdfast_tools.cluster import find_serving_process, wait_until
from networked_cluster import GATEWAYS
from postgres_tools import query_value, start_call
from recorded_workload import run_recorded_workload

GRACE_PERIOD_S = 10
# A node notices a silent gateway after 1 s, and looks for abandoned sessions once a second.
MAX_RELEASE_DELAY_S = 3
LOST_GATEWAY = GATEWAYS[1]
INCREMENT = "UPDATE counter SET total = total + 1 RETURNING total"


def open_lock_holder(cluster):
    holder = cluster.open_connection(LOST_GATEWAY)
    holder.execute("CREATE TABLE counter (total int); INSERT INTO counter VALUES (0)")
    holder.execute("BEGIN; UPDATE counter SET total = 10; SELECT pg_advisory_lock(0)")
    return holder


@pytest.mark.parametrize("fault", ["kill", "cut"])
def test_locks_of_a_lost_gateway_are_released_after_the_grace_period(networked_cluster, fault):
    cluster = networked_cluster
    holder, waiter = open_lock_holder(cluster), cluster.open_connection()
    idle_transaction = cluster.open_connection()
    idle_transaction.execute(
        "BEGIN; CREATE TABLE sales (sale_id int); INSERT INTO sales VALUES (7)"
    )
    # This request is ahead in the queue, and must not run when the lock is released.
    lost_waiter = cluster.open_connection(LOST_GATEWAY)
    start_call(lost_waiter.execute, f"BEGIN; {INCREMENT}")
    cluster.wait_for_lock_waiters(1)
    epoch = cluster.fetch_pair().epoch

    with run_recorded_workload(cluster.open_connection):
        start_time = time.monotonic()
        if fault == "kill":
            cluster.kill_processes(LOST_GATEWAY)
        else:
            cluster.network.set_dropped_links(cluster.list_isolating_links(LOST_GATEWAY))
        assert start_call(query_value, waiter, INCREMENT).result(timeout=30) == 1
        release_delay_s = time.monotonic() - start_time - GRACE_PERIOD_S
        print(f"the locks were released {release_delay_s:.3f} s after the grace period")
        assert 0 <= release_delay_s <= MAX_RELEASE_DELAY_S
    assert query_value(waiter, "SELECT pg_try_advisory_lock(0)")
    idle_transaction.execute("COMMIT")
    assert query_value(waiter, "SELECT sale_id FROM sales") == 7

    cluster.network.heal_links()
    error = start_call(holder.execute, "COMMIT").exception(timeout=10)
    assert error and (error.sqlstate == "40P02" if fault == "cut" else holder.closed)

    def is_closed_after_failed_commit():
        assert start_call(holder.execute, "COMMIT").exception(timeout=10)
        return holder.closed

    wait_until(is_closed_after_failed_commit, timeout_s=10)
    assert query_value(waiter, "SELECT total FROM counter") == 1
    assert cluster.fetch_pair().epoch == epoch


def test_takeover_does_not_keep_the_locks_of_a_dead_gateway(networked_cluster):
    cluster = networked_cluster
    holder, waiter = open_lock_holder(cluster), cluster.open_connection()
    cluster.kill_processes(LOST_GATEWAY, cluster.find_node("primary").name)
    update = start_call(query_value, waiter, INCREMENT)
    assert update.result(timeout=GRACE_PERIOD_S + MAX_RELEASE_DELAY_S) == 1
    holder.close()


def test_cancel_reaches_a_request_that_its_gateway_resends_late(networked_cluster):
    cluster = networked_cluster
    holder, waiter = open_lock_holder(cluster), cluster.open_connection()
    with cluster.network.drop_links(cluster.list_isolating_links(GATEWAYS[0])):
        cluster.kill_processes(cluster.find_node("primary").name)
        update = start_call(waiter.execute, INCREMENT)
        time.sleep(0.5)
        cluster.cancel_statement(waiter, GATEWAYS[1])
        time.sleep(2)
    assert update.exception(timeout=10).sqlstate == "57014"
    holder.execute("ROLLBACK")
    assert query_value(waiter, INCREMENT) == 1


@pytest.mark.xfail(raises=AssertionError, reason="OpenSSL cannot export a connection")
def test_tls_session_continues_after_the_serving_process_dies(networked_cluster):
    holder = open_lock_holder(networked_cluster)
    os.kill(find_serving_process(networked_cluster.processes[LOST_GATEWAY].pid), signal.SIGKILL)
    assert start_call(holder.execute, "COMMIT").exception(timeout=30) is None
