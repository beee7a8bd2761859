"""Runs untuned workloads on Holdfast and on a PostgreSQL 18 pair, and prints their ratios."""

import argparse
import dataclasses
import os
import resource
import signal
import sys
from pathlib import Path

from holdfast_tools.comparison import (
    catalogs,
    documents,
    large_data,
    maintenance,
    queries,
    routines,
    timetables,
    transactions,
    wholesale,
)
from holdfast_tools.comparison.measurement import Comparison, Report
from holdfast_tools.comparison.servers import ServerOptions, StatementError, run_servers

MIN_BUFFER_POOL_MB = 16
WORKLOADS = {
    "reports": (queries.compare_reports, ServerOptions()),
    "mappers": (queries.compare_mapper_statements, ServerOptions()),
    "wholesale": (wholesale.compare_wholesale, ServerOptions()),
    "timetables": (timetables.compare_timetables, ServerOptions()),
    "documents": (documents.compare_documents, ServerOptions()),
    "catalogs": (catalogs.compare_catalogs, ServerOptions()),
    "orders": (transactions.compare_order_entry, ServerOptions()),
    "contention": (transactions.compare_contention, ServerOptions()),
    "routines": (routines.compare_routines, ServerOptions()),
    "logins": (transactions.compare_logins, ServerOptions(has_tls=True)),
    "bookings": (transactions.compare_bookings, ServerOptions()),
    "bulk": (large_data.compare_bulk_writes, ServerOptions()),
    "uncached": (
        large_data.compare_uncached_reads,
        ServerOptions(buffer_pool_mb=large_data.UNCACHED_BUFFER_POOL_MB, has_direct_io=True),
    ),
    "large": (large_data.compare_large_statements, ServerOptions()),
    "maintenance": (maintenance.compare_maintenance, ServerOptions()),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    add_argument = parser.add_argument
    add_argument("workloads", nargs="*", help=f"default: all of {', '.join(WORKLOADS)}")
    add_argument("--scale", type=float, default=1, help="multiplies the row counts")
    add_argument("--only", default="", help="a regular expression that selects measurements")
    add_argument("--seconds", type=int, default=3, help="duration of one run under load")
    add_argument("--rounds", type=int, default=3, help="alternating runs; the median counts")
    add_argument("--server-cores", type=int, default=8, help="the clients use the other cores")
    add_argument("--postgres", type=Path, default=os.environ.get("PG_BIN"), help="default: PG_BIN")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.workloads) - set(WORKLOADS):
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    if arguments.postgres is None or not (arguments.postgres / "pgbench").exists():
        parser.error(f"--postgres must be a directory with pgbench, got {arguments.postgres}")
    if not 0 < arguments.server_cores < len(os.sched_getaffinity(0)):
        parser.error(f"--server-cores must be from 1 to {len(os.sched_getaffinity(0)) - 1}")
    return arguments


def run_workload(name: str, arguments: argparse.Namespace, cpus: list[int], report: Report) -> None:
    compare_workload, options = WORKLOADS[name]
    if options.has_direct_io:
        size_mb = max(MIN_BUFFER_POOL_MB, int(options.buffer_pool_mb * arguments.scale))
        options = dataclasses.replace(options, buffer_pool_mb=size_mb)
    with run_servers(arguments.postgres, cpus, options) as servers:
        epoch = servers.cluster.fetch_pair().epoch
        settings = (arguments.scale, arguments.seconds, arguments.rounds, arguments.only)
        try:
            compare_workload(Comparison(name, servers, report, *settings))
        except StatementError as error:
            report.ratios[f"{name}: loading or checking"] = 0
            print(f"  FAILED  {name}: {error}", flush=True)
        report.check_equal(f"{name}: epoch", servers.cluster.fetch_pair().epoch, epoch)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[arguments.server_cores :])
    report = Report()
    print("   ratio  measurement: Holdfast against PostgreSQL", flush=True)
    for name in arguments.workloads or WORKLOADS:
        run_workload(name, arguments, cpus[: arguments.server_cores], report)
    if not report.ratios:
        sys.exit(f"--only {arguments.only!r} selects no measurement")
    print(report.format_summary())
    sys.exit(1 if report.violations or report.count_failures() else 0)


if __name__ == "__main__":
    main()
