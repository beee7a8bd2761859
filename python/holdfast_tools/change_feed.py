"""Measures logical replication of the booking workload, in Holdfast and in PostgreSQL."""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from holdfast_tools.comparison.servers import Server, ServerOptions, run_servers
from holdfast_tools.feed_lag import CREATE_PROBE_TABLE, make_receiver_command, measure_lag
from holdfast_tools.workload import PEAK_STATEMENTS_PER_SECOND, WORKLOAD_DIRECTORY, load_workload

TIMEOUT_S = 600
TABLES = "services, seat_legs, bookings, tickets"
SUMMARY_QUERY = "SELECT count(*), sum(booking_id) FROM tickets"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/change-feed",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("direction", choices=["out", "in"], help="whether each system publishes or subscribes")
    add("--rate", type=int, default=PEAK_STATEMENTS_PER_SECOND, help="statements/s; 0 saturates")
    add("--sessions", type=int, default=128, help="of the bookings")
    add("--services", type=int, default=100, help="each has 8,000 rows")
    add("--seconds", type=int, default=10, help="duration of one run")
    add("--rounds", type=int, default=3, help="alternating runs")
    add("--server-cores", type=int, default=16, help="the clients use any core")
    add("--postgres", type=Path, default=os.environ.get("PG_BIN"), help="its bin directory")
    arguments = parser.parse_args()
    if arguments.postgres is None:
        parser.error("pass --postgres or set PG_BIN")
    return arguments


def run_bookings(server: Server, arguments: argparse.Namespace, label: str) -> None:
    command = [str(HOLDFAST_PROGRAM), "bench", f"--uri={server.uri}"]
    command += [f"--sessions={arguments.sessions}"]
    command += [f"--duration={arguments.seconds}s", "--isolation=read-committed"]
    command += [f"--seed={time.time_ns() % 1_000_000}"]
    command += [f"--rate={arguments.rate}"] if arguments.rate else []
    report = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    lines = re.findall(r"^.*(?:statements/s|p99|all of the above|aborts).*", report, re.M)
    print(f"{server.name}, {label}:", *lines, sep="\n  ", flush=True)


def measure_publisher(server: Server, arguments: argparse.Namespace) -> None:
    run_bookings(server, arguments, "without a publication")
    server.run_statements(
        "CREATE PUBLICATION feed FOR ALL TABLES",
        "SELECT pg_create_logical_replication_slot('live', 'pgoutput')",
        "SELECT pg_create_logical_replication_slot('late', 'pgoutput')",
    )
    with measure_lag(server):
        run_bookings(server, arguments, "with a subscriber")
    end_position = server.fetch_value("SELECT pg_current_wal_lsn()")
    # Without a later commit, pg_recvlogical would wait for a keepalive.
    server.run_statements("INSERT INTO probes VALUES ('end')")
    start_time = time.perf_counter()
    command = [*make_receiver_command(server, "late"), f"--endpos={end_position}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    duration_s = time.perf_counter() - start_time
    slots = "pg_replication_slots WHERE slot_type = 'logical'"
    wait_until(lambda: bool(server.fetch_value(f"SELECT NOT bool_or(active) FROM {slots}")))
    transaction_count = server.fetch_value(
        "SELECT total_txns FROM pg_stat_replication_slots WHERE slot_name = 'late'"
    )
    print(f"  a late subscriber reads {transaction_count} transactions in {duration_s:.2f} s")
    server.run_statements(
        f"SELECT pg_drop_replication_slot(slot_name) FROM {slots}", "DROP PUBLICATION feed"
    )


def measure_subscribers(
    source: Server, targets: dict[str, Server], arguments: argparse.Namespace
) -> None:
    def time_catching_up(target: Server, statement: str, label: str) -> None:
        expected_summary = source.run_statements(SUMMARY_QUERY).answer
        last_ticket = "SELECT max(booking_id) FROM tickets"
        expected_id = source.fetch_value(last_ticket)
        ready_query = f"{last_ticket} WHERE 'r' = ALL (SELECT srsubstate FROM pg_subscription_rel)"
        start_time = time.perf_counter()
        target.run_statements(statement)
        wait_until(lambda: bool(target.fetch_value(ready_query) == expected_id), TIMEOUT_S)
        print(f"{target.name} {label} in {time.perf_counter() - start_time:.2f} s", flush=True)
        wait_until(lambda: bool(target.run_statements(SUMMARY_QUERY).answer == expected_summary))

    source.run_statements(f"CREATE PUBLICATION feed FOR TABLE {TABLES}")
    for name, target in targets.items():
        target.run_statements((WORKLOAD_DIRECTORY / "schema.sql").read_text())
        source.run_statements(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
        creation = f"CREATE SUBSCRIPTION {name} CONNECTION '{source.uri}' PUBLICATION feed"
        time_catching_up(target, f"{creation} WITH (create_slot = false)", "copies the tables")
        target.run_statements(f"ALTER SUBSCRIPTION {name} DISABLE")
    for _ in range(arguments.rounds):
        run_bookings(source, arguments, "as the publisher")
        for name, target in targets.items():
            time_catching_up(target, f"ALTER SUBSCRIPTION {name} ENABLE", "applies that run")
            target.run_statements(f"ALTER SUBSCRIPTION {name} DISABLE")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cpus = sorted(os.sched_getaffinity(0))[-arguments.server_cores :]
    options = ServerOptions(
        postgres_settings=("wal_level=logical", "wal_retrieve_retry_interval=50")
    )
    with run_servers(arguments.postgres, cpus, options) as servers:
        postgres = servers.postgres
        load_workload(postgres.uri, arguments.services)
        if arguments.direction == "in":
            postgres.run_statements("CREATE DATABASE copy")
            uri = postgres.uri.replace("/postgres?", "/copy?")
            copy = Server(postgres.name, uri, postgres.binary_directory)
            measure_subscribers(postgres, {"pair": servers.holdfast, "copy": copy}, arguments)
            return 0
        load_workload(servers.holdfast.uri, arguments.services)
        for server in [servers.holdfast, postgres] * arguments.rounds:
            server.run_statements(CREATE_PROBE_TABLE)
            measure_publisher(server, arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())
