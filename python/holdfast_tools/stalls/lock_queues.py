"""Scenarios in which thousands of sessions join a lock queue at once."""

import random
import resource
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from holdfast_tools.stalls.probe import Measurement, Scenario, read_results

LOGIN_THREAD_COUNT = 8


def make_range_statement(generator: random.Random) -> str:
    first_id = generator.randint(1, 75)
    last_id = first_id + generator.randint(1, 25)
    return f"SELECT 1 FROM subject WHERE id BETWEEN {first_id} AND {last_id} FOR UPDATE"


def make_counter_statement(_: random.Random) -> str:
    return "UPDATE subject SET sold = sold + 1 WHERE id = 1"


def run_burst(
    make_statement: Callable[[random.Random], str], waiter_count: int, measurement: Measurement
) -> None:
    """Queue all waiters behind one holder, and then let them finish."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = measurement.cluster
    generator = random.Random(1)
    with ExitStack() as stack, ThreadPoolExecutor(LOGIN_THREAD_COUNT) as pool:
        session_indexes = range(1 + measurement.scale_count(waiter_count))
        sessions = pool.map(lambda _: cluster.open_connection(), session_indexes)
        holder, *waiters = (stack.enter_context(session) for session in sessions)
        holder.execute(
            "CREATE TABLE subject (id int PRIMARY KEY, sold int);"
            "INSERT INTO subject SELECT n, 0 FROM generate_series(1, 100) n"
        )
        holder.execute("BEGIN; SELECT 1 FROM subject FOR UPDATE")
        scripts = [f"BEGIN; {make_statement(generator)}; ROLLBACK".encode() for _ in waiters]
        with measurement.measure_stalls():
            for waiter, script in zip(waiters, scripts, strict=True):
                waiter.pgconn.send_query(script)
            cluster.wait_for_lock_waiters(len(waiters))
            holder.execute("ROLLBACK")
            for waiter in waiters:
                read_results(waiter.pgconn)


SCENARIOS: dict[str, Scenario] = {
    "lock-ranges": partial(run_burst, make_range_statement, 3000),
    "lock-counter": partial(run_burst, make_counter_statement, 10_000),
}
