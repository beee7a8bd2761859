"""Scenarios that change a table of 5 million rows, which the probes read and update."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from holdfast_tools.stalls.probe import Measurement, Scenario

ROW_COUNT = 5_000_000
CREATE_INDEX = "CREATE INDEX CONCURRENTLY ON subject (sold, fare)"
KILL_DELAY_S = 0.5


def run_schema_change(
    statement: str,
    measurement: Measurement,
    isolation_level: str = "serializable",
    kills_primary: bool = False,
) -> None:
    cluster, row_count = measurement.cluster, measurement.scale_count(ROW_COUNT)
    with cluster.open_connection() as session, ThreadPoolExecutor() as pool:
        session.execute("CREATE TABLE subject (id int PRIMARY KEY, sold int, fare numeric(8, 2))")
        session.execute(
            "INSERT INTO subject SELECT n, 0, n::bigint * 7919 %% 100003 "
            "FROM generate_series(1, %s) n",
            [row_count],
        )
        session.execute(f"SET default_transaction_isolation = '{isolation_level}'".encode())
        primary = cluster.find_node("primary")
        with measurement.measure_stalls("subject", row_count):
            change = pool.submit(session.execute, statement.encode())
            if kills_primary:
                time.sleep(KILL_DELAY_S * measurement.scale)
                primary.send_signal(signal.SIGKILL)
                if change.done():
                    raise RuntimeError("the statement ended before the primary was killed")
            change.result()
    cluster.start_processes()


SCENARIOS: dict[str, Scenario] = {
    "widen-numeric": partial(
        run_schema_change, "ALTER TABLE subject ALTER fare TYPE numeric(12, 2)"
    ),
    "index": partial(run_schema_change, CREATE_INDEX),
    "index-repeatable-read": partial(
        run_schema_change, CREATE_INDEX, isolation_level="repeatable read"
    ),
    "index-takeover": partial(run_schema_change, CREATE_INDEX, kills_primary=True),
}
