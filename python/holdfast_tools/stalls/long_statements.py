"""Scenarios with expensive statements, old snapshots and many objects in one session."""

import statistics
import time
from contextlib import suppress
from functools import partial

import psycopg

from holdfast_tools.cluster import Connection
from holdfast_tools.stalls.probe import Measurement, Scenario, check_equal

UPDATES_PER_SCRIPT = 200


def run_with_timeout(setup_script: str, statement: str, measurement: Measurement) -> None:
    with measurement.cluster.open_connection() as session:
        session.execute(f"{setup_script}; SET statement_timeout = '1s'".encode())
        with measurement.measure_stalls(), suppress(psycopg.errors.QueryCanceled):
            session.execute(statement.encode())


def read_counter_sum(session: Connection) -> object:
    return session.execute(
        "SELECT sum(sold) FROM (SELECT 1 + n / 1000 AS id FROM generate_series(1, 200) n) tickets "
        "JOIN subject USING (id)"
    ).fetchone()


def run_old_snapshot(measurement: Measurement) -> None:
    """Retain the versions of one row through checkpoints, and then read the oldest 200 times."""
    cluster = measurement.cluster
    with cluster.open_connection() as reader, cluster.open_connection() as writer:
        writer.execute(
            "CREATE TABLE subject (id int PRIMARY KEY, sold int, note text);"
            "INSERT INTO subject SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 20000) n"
        )
        reader.execute("BEGIN READ ONLY")
        read_counter_sum(reader)
        script = b"UPDATE subject SET sold = sold + 1 WHERE id = 1;" * UPDATES_PER_SCRIPT
        with measurement.measure_stalls():
            # These write about three times checkpoint_wal_size.
            for _ in range(measurement.scale_count(100_000 // UPDATES_PER_SCRIPT)):
                writer.execute(script, prepare=False)
            check_equal(read_counter_sum(reader), (0,))
            reader.execute("COMMIT")


def run_object_creation(template: str, measurement: Measurement) -> None:
    """Compare the first and the last 4% of 5,000 statements that each leave an object behind."""
    latencies_us = []
    with measurement.cluster.open_connection() as session, measurement.measure_stalls():
        for index in range(measurement.scale_count(5000)):
            start_time = time.monotonic()
            session.execute(template.format(index).encode(), prepare=False)
            latencies_us.append((time.monotonic() - start_time) * 1e6)
    sample_size = measurement.scale_count(200)
    first_us = statistics.median(latencies_us[:sample_size])
    last_us = statistics.median(latencies_us[-sample_size:])
    measurement.remarks.append(f"first {first_us:.0f} us, last {last_us:.0f} us")


SCENARIOS: dict[str, Scenario] = {
    "regex": partial(
        run_with_timeout,
        "CREATE TABLE subject AS SELECT (SELECT string_agg(md5((n + id)::text), ' ') "
        "FROM generate_series(1, 6000) n) body FROM generate_series(1, 100) id",
        "SELECT count(*) FROM subject "
        "WHERE body ~ '[0-9][a-z0-9 ]{200}refund' OR body ~ '[0-9][a-z0-9 ]{200}delay'",
    ),
    "numeric-overlap": partial(
        run_with_timeout,
        "",
        "SELECT a && a FROM (SELECT array_agg((repeat('7', 16000) || n)::numeric) a "
        "FROM generate_series(1, 1000) n) s",
    ),
    "jsonb-key": partial(
        run_with_timeout,
        "CREATE TABLE subject AS SELECT (repeat('[', 250) || "
        "repeat('{\"seat\": 1, \"train\": 2}, ', 450000) || '1' || repeat(']', 250))::jsonb body",
        "SELECT count(DISTINCT body) FROM subject WHERE body > '[1]'",
    ),
    "not-in": partial(
        run_with_timeout,
        "CREATE TABLE subject AS SELECT n FROM generate_series(1, 100000) n",
        f"SELECT count(*) FROM subject WHERE n NOT IN {tuple(range(10_000))}",
    ),
    "old-snapshot": run_old_snapshot,
    "advisory-locks": partial(run_object_creation, "SELECT pg_advisory_lock({})"),
    "held-cursors": partial(run_object_creation, "DECLARE c{} CURSOR WITH HOLD FOR SELECT 1"),
}
