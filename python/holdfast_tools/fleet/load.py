"""Loads, drives and checks the pairs through the gateway of this machine."""

import argparse
import json
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from holdfast_tools.cluster import HOLDFAST_PROGRAM
from holdfast_tools.fleet.settings import FleetSettings
from holdfast_tools.workload import (
    LOADED_BOOKINGS_PER_SERVICE,
    PEAK_STATEMENTS_PER_SECOND,
    PEAK_THINK_MS,
    WORKLOAD_DIRECTORY,
)

HIGHEST_WEIGHT = 1_000_000

Result = TypeVar("Result")


def list_pair_names(pair_count: int, database_name: str | None = None) -> list[str]:
    return [f"{database_name or 'pair'}{number}" for number in range(1, pair_count + 1)]


def map_pairs(function: Callable[[str], Result], pair_names: list[str]) -> dict[str, Result]:
    with ThreadPoolExecutor(len(pair_names)) as executor:
        return dict(zip(pair_names, executor.map(function, pair_names)))


def run_psql(
    settings: FleetSettings, pair_name: str, *arguments: str, script: str = ""
) -> list[str]:
    command = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", *arguments, settings.format_uri(pair_name)]
    output = subprocess.check_output(command, input=script, text=True, cwd=WORKLOAD_DIRECTORY)
    return output.splitlines()


def load_pairs(settings: FleetSettings, pair_count: int, service_count: int) -> None:
    arguments = f"--set=service_count={service_count}", "-fschema.sql", "-fload.sql"
    map_pairs(lambda name: run_psql(settings, name, *arguments), list_pair_names(pair_count))


def check_pairs(settings: FleetSettings, pair_count: int, database_name: str | None = None) -> bool:
    """Run check.sql on every pair, and print the number of bookings that runs have added."""
    count_query = (
        "SELECT (SELECT count(*) FROM bookings)"
        f" - {LOADED_BOOKINGS_PER_SERVICE} * (SELECT count(*) FROM services)"
    )
    outputs = map_pairs(
        lambda name: run_psql(settings, name, "-fcheck.sql", f"--command={count_query}"),
        list_pair_names(pair_count, database_name),
    )
    violations = [
        f"{name}: {row}"
        for name, rows in outputs.items()
        for row in rows[:-1]
        if not row.endswith("|0")
    ]
    booking_count = sum(int(rows[-1]) for rows in outputs.values())
    summary = f"{len(violations)} invariants violated; {booking_count} bookings added"
    print(*violations, summary, sep="\n")
    return not violations


def count_lost_bookings(
    settings: FleetSettings, pair_names: list[str], bookings: list[list[int]]
) -> int:
    """A lost booking's id could be used again, so the customer must match too."""
    ids = ",".join(str(booking_id) for booking_id, _ in bookings)
    query = f"SELECT booking_id, customer_id FROM bookings WHERE booking_id = ANY ('{{{ids}}}')"
    outputs = map_pairs(lambda name: run_psql(settings, name, script=query), pair_names)
    rows = {row for output in outputs.values() for row in output}
    return sum(f"{booking_id}|{customer_id}" not in rows for booking_id, customer_id in bookings)


def run_load(settings: FleetSettings, arguments: argparse.Namespace) -> bool:
    """Offer this machine's part of the load, and then look up each acknowledged booking."""
    pair_names = list_pair_names(arguments.pairs, arguments.database)
    weights = {
        name: round(HIGHEST_WEIGHT / rank**arguments.skew)
        for rank, name in enumerate([arguments.database] if arguments.database else pair_names, 1)
    }
    database_names = [arguments.only] if arguments.only else list(weights)
    share = (
        sum(weights[name] for name in database_names) / sum(weights.values()) / arguments.machines
    )
    think_ms = arguments.think_ms
    if think_ms is None:
        think_ms = arguments.rate and PEAK_THINK_MS * PEAK_STATEMENTS_PER_SECOND // arguments.rate
    seed = random.getrandbits(32) if arguments.seed is None else arguments.seed
    print(f"seed {seed}", flush=True)
    arguments.result.unlink(missing_ok=True)
    exit_status = subprocess.call(
        [
            str(HOLDFAST_PROGRAM),
            "bench",
            f"--uri={settings.format_uri(database_names[0])}?sslmode={arguments.sslmode}",
            "--databases",
            *(f"{name}={weights[name]}" for name in database_names),
            f"--sessions={round(share * arguments.sessions)}",
            *([f"--rate={round(share * arguments.rate)}"] if arguments.rate else []),
            f"--think-time={think_ms}ms",
            f"--seed={seed}",
            f"--result={arguments.result}",
            *arguments.flags,
        ]
    )
    if not arguments.result.exists() or arguments.result.stat().st_size == 0:
        arguments.result.unlink(missing_ok=True)
        return False
    result = json.loads(arguments.result.read_text())

    def check_bookings(database_name: str) -> int:
        statistics = result["databases"][database_name]
        bookings = statistics.pop("acknowledged_bookings")
        owner_names = pair_names if arguments.database else [database_name]
        lost_count = count_lost_bookings(settings, owner_names, bookings)
        statistics["booking_count"] = len(bookings)
        statistics["lost_commit_count"] = lost_count
        return lost_count

    lost_count = sum(map_pairs(check_bookings, database_names).values())
    print(f"{lost_count} acknowledged commits lost")
    if lost_count > 0:
        arguments.result.rename(arguments.result.with_suffix(".bookings"))
    arguments.result.write_text(json.dumps(result))
    return exit_status == 0 and lost_count == 0
