#!/usr/bin/python3
"""Checks workloads at every isolation level through takeovers. Exits with 1 on a violation."""

import argparse
import itertools
import shutil
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psycopg
from check_promises import DEFAULT_BINARY
from invariant_checker import distributed_workloads, routine_workloads, row_workloads
from invariant_checker.faults import FAULTS, Cluster
from invariant_checker.runner import run_workload
from invariant_checker.serial_replay import IndexReplay, SerialReplay
from invariant_checker.workload import Workload

WORKLOADS: dict[str, type[Workload]] = {
    "counters": row_workloads.Counters,
    "seats": row_workloads.Seats,
    "accounts": row_workloads.Accounts,
    "foreign_keys": row_workloads.ForeignKeys,
    "table_locks": row_workloads.TableLocks,
    "leg_ranges": row_workloads.LegRanges,
    "serial_replay": SerialReplay,
    "index_replay": IndexReplay,
    "ledger": routine_workloads.Ledger,
    "trigger_replay": routine_workloads.TriggerReplay,
    "journeys": distributed_workloads.Journeys,
    "distributed_replay": distributed_workloads.DistributedReplay,
}

# The violations and the figures, by the name of the workload.
Results = dict[str, tuple[list[str], dict[str, int]]]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--port", type=int, default=24000, help="the first port of the cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--faults", choices=FAULTS, nargs="*", default=list(FAULTS))
    parser.add_argument("--workloads", choices=WORKLOADS, nargs="+", help="default: all that fit")
    parser.add_argument("--pairs", type=int, default=1, help="several form a distributed database")
    parser.add_argument("output_directory", type=Path, help="holds the cluster and its logs")
    return parser


def check_indexes(uri: str) -> None:
    with psycopg.connect(uri, autocommit=True) as connection:
        query = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
        for (table,) in connection.execute(query).fetchall():
            connection.execute("SELECT holdfast_check_table(%s)", [table])


def run_workloads(cluster: Cluster, uri: str, arguments: argparse.Namespace) -> Results:
    with psycopg.connect(uri, autocommit=True) as connection:
        for name in arguments.workloads:
            connection.execute(WORKLOADS[name].schema.encode())
    end_time = time.monotonic() + arguments.duration
    with ProcessPoolExecutor(len(arguments.workloads)) as executor:
        futures = {
            name: executor.submit(run_workload, WORKLOADS[name], uri, arguments.seed, end_time)
            for name in arguments.workloads
        }
        for fault in itertools.cycle(arguments.faults):
            time.sleep(cluster.random.uniform(0.2, 1))
            if time.monotonic() >= end_time:
                break
            FAULTS[fault](cluster)
        results = {name: future.result() for name, future in futures.items()}
    for pair in cluster.wait_for_pairs():
        check_indexes(pair["uri"])
    return results


def run_command(command_line: list[str]) -> Results:
    arguments = create_parser().parse_args(command_line)
    is_distributed = arguments.pairs > 1
    arguments.workloads = arguments.workloads or [
        name for name, workload in WORKLOADS.items() if workload.is_distributed == is_distributed
    ]
    arguments.output_directory.mkdir(parents=True)
    cluster = Cluster(arguments.binary, arguments.output_directory / "cluster", arguments.seed)
    try:
        options = f"--port {arguments.port} --buffer-pool 32MB --pairs {arguments.pairs}".split()
        options += ["--database", "rail"] if is_distributed else []
        uri = cluster.run_command("cluster", "start", *options).split()[0]
        results = run_workloads(cluster, uri, arguments)
    finally:
        cluster.run_command("cluster", "stop")
    if not any(violations for violations, _ in results.values()):
        shutil.rmtree(cluster.directory / "data")
    return results


def print_results(results: Results) -> None:
    for name, (violations, figures) in results.items():
        print(
            f"{name}: {'VIOLATED' if violations else 'ok'} {figures}", *violations[:10], sep="\n  "
        )


if __name__ == "__main__":
    final_results = run_command(sys.argv[1:])
    print_results(final_results)
    sys.exit(any(violations for violations, _ in final_results.values()))
