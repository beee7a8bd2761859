"""Runs psql and pgbench, and the booking workload of bench/workload."""

import os
import select
import signal
import subprocess
import threading
from concurrent.futures import Future
from contextlib import contextmanager

from holdfast_tools.cluster import REPOSITORY_ROOT, SLOWDOWN_FACTOR, wait_until

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench/workload"
INVARIANT_COUNT = (WORKLOAD_DIRECTORY / "check.sql").read_text().count("AS invariant")
CORE_COUNT = len(os.sched_getaffinity(0))


def run_tool(*arguments):
    """Return the standard output of a command that must succeed."""
    result = subprocess.run(arguments, capture_output=True, text=True, cwd=WORKLOAD_DIRECTORY)
    assert result.returncode == 0, result.stderr
    return result.stdout


def run_psql(uri, *arguments):
    return run_tool("psql", "-XAtq", "--set=ON_ERROR_STOP=1", *arguments, uri)


def query_value(connection, statement):
    [(value,)] = connection.execute(statement)
    return value


def query_column(connection, statement):
    return [value for (value,) in connection.execute(statement)]


def receive_payloads(connection, last_payload):
    """Return the payloads of an idle connection's notifications, up to `last_payload`."""
    payloads = []
    while last_payload not in payloads[-1:]:
        if notification := connection.pgconn.notifies():
            payloads.append(notification.extra.decode())
        else:
            assert select.select([connection], [], [], 20 * SLOWDOWN_FACTOR)[0], payloads[-5:]
            connection.pgconn.consume_input()
    return payloads


def start_call(function, *arguments):
    """Return the Future of a call on a daemon thread, which cannot block a failed test."""
    future = Future()

    def run_call():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_call, daemon=True).start()
    return future


class BookingWorkload:
    """Loads the booking schema, and tracks how many bookings the database must hold."""

    def __init__(self, cluster, service_count, is_loaded=False):
        self.cluster = cluster
        self.service_count = service_count
        if not is_loaded:
            run_psql(
                cluster.uri, f"--set=service_count={service_count}", "-fschema.sql", "-fload.sql"
            )
        self.expected_booking_count = self.count_bookings()
        assert self.expected_booking_count == 400 * service_count

    def count_bookings(self):
        return int(run_psql(self.cluster.uri, "--command=SELECT count(*) FROM bookings"))

    def wait_for_new_bookings(self, booking_count=50):
        expected_count = self.count_bookings() + booking_count
        wait_until(lambda: self.count_bookings() >= expected_count, timeout_s=30 * SLOWDOWN_FACTOR)

    @contextmanager
    def run_pgbench(self, client_count, think_ms):
        """Run the booking mix during the block. No client and no transaction may fail."""
        log_prefix = self.cluster.directory / "pgbench-transactions"
        command = [
            "pgbench",
            "--no-vacuum",
            "--protocol=prepared",
            "--time=3600",
            f"--client={client_count}",
            f"--jobs={min(4, CORE_COUNT)}",
            f"--define=service_count={self.service_count}",
            f"--define=think_ms={think_ms}",
            "--file=book.pgbench@1",
            "--file=search.pgbench@1",
            "--file=lookup.pgbench@4",
            "--log",
            f"--log-prefix={log_prefix}",
            self.cluster.uri,
        ]
        output_path = self.cluster.directory / "logs/pgbench.log"
        with output_path.open("w") as output:
            process = subprocess.Popen(
                command, stdout=output, stderr=subprocess.STDOUT, cwd=WORKLOAD_DIRECTORY
            )
        try:
            self.wait_for_new_bookings()
            yield
            assert process.poll() is None, output_path.read_text()
            # The signal of pgbench's own --time limit: clients finish their transactions.
            process.send_signal(signal.SIGALRM)
            assert process.wait(timeout=60) == 0, output_path.read_text()
        finally:
            process.kill()
            process.wait()
        assert "number of failed transactions: 0 (" in output_path.read_text()

        # The per-script totals in pgbench's summary are not synchronized among its threads.
        for path in log_prefix.parent.glob(f"{log_prefix.name}.*"):
            with path.open() as log:
                self.expected_booking_count += sum(line.split()[3] == "0" for line in log)
            path.unlink()

    def check_invariants(self):
        rows = [line.split("|") for line in run_psql(self.cluster.uri, "-fcheck.sql").splitlines()]
        assert [count for _, count in rows] == ["0"] * INVARIANT_COUNT, rows
        assert self.count_bookings() == self.expected_booking_count
