"""The latency of bookings while one statement processes 10 million rows."""

import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from holdfast_tools.comparison.large_data import load_stops
from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.servers import Server, StatementError
from holdfast_tools.comparison.transactions import BOOKING_RATE, load_bookings, read_booking_scripts

MARGIN_SECONDS = 1  # For the logins before the statement, and for pgbench's log buffer after it.


def measure_p99_ms(server: Server, run_statement: Callable[[Server], object]) -> list[float]:
    """Of the bookings that overlap the statement."""
    scripts, options = read_booking_scripts()
    with tempfile.TemporaryDirectory() as directory:
        options += [f"--rate={BOOKING_RATE}"]
        command = server.make_pgbench_command(scripts, 32, 3600, options, directory)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bookings:
            try:
                time.sleep(MARGIN_SECONDS)
                start_time = time.time()
                run_statement(server)
                end_time = time.time()
                time.sleep(MARGIN_SECONDS)
                if bookings.poll() is not None:
                    raise StatementError(f"pgbench ended with status {bookings.returncode}")
            finally:
                bookings.terminate()
        log = "\n".join(path.read_text() for path in Path(directory).glob("log*"))
    latencies_ms = []
    for fields in re.findall(r"^\d+ \d+ (\d+) \d+ (\d+) (\d+) ", log, re.MULTILINE):
        latency_s, answer_time = int(fields[0]) / 1e6, int(fields[1]) + int(fields[2]) / 1e6
        if answer_time >= start_time and answer_time - latency_s <= end_time:
            latencies_ms.append(1000 * latency_s)
    if not latencies_ms:
        raise StatementError("no booking overlapped the statement")
    return [sorted(latencies_ms)[len(latencies_ms) * 99 // 100]]


def compare_maintenance(comparison: Comparison) -> None:
    load_bookings(comparison)
    load_stops(comparison, comparison.scale_count(10_000_000))
    export_path = comparison.servers.directory / "export"
    output_path = comparison.servers.directory / "output"
    comparison.servers.postgres.stream_statement("COPY stops TO STDOUT", export_path)
    comparison.load_data("CREATE TABLE loaded_stops (LIKE stops INCLUDING ALL)")
    for name, statement in {
        "a pause": "SELECT pg_sleep(3)",
        "a report": "SELECT count(*) FROM (SELECT code, sum(fee) FROM stops GROUP BY 1) totals",
        "an export": "COPY stops TO STDOUT",
        "a load": "COPY loaded_stops FROM STDIN",
        "an index build": "CREATE INDEX CONCURRENTLY ON stops (code)",
        "a purge": "DELETE FROM stops WHERE id > 10",
    }.items():
        run_statement = partial(
            Server.stream_statement,
            statement=statement,
            output_path=output_path,
            input_path=export_path,
        )
        comparison.compare_values(
            {f"p99 beside {name}": "ms"}, partial(measure_p99_ms, run_statement=run_statement), 1
        )
