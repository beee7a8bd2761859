"""Merges the results that the load machines wrote for one run."""

import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from operator import itemgetter
from pathlib import Path
from typing import Any

# What one machine measured on one pair.
Part = dict[str, Any]

HEADER = (
    f"{'pair':<8}{'statements/s':>13}{'p50 ms':>9}{'p99 ms':>9}{'p99.9 ms':>9}"
    f"{'stall ms':>10}{'due at s':>9}  statement"
)


def compute_quantile_ms(histograms: Iterable[list[list[int]]], fraction: float) -> float:
    """Return an upper bound on the lowest `fraction` of the samples, or 0 if there are none."""
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update({upper_bound_us: count for upper_bound_us, count in histogram})
    remaining_count = math.ceil(fraction * counts.total())
    for upper_bound_us in sorted(counts):
        remaining_count -= counts[upper_bound_us]
        if remaining_count <= 0:
            return upper_bound_us / 1000
    return 0


def format_row(name: str, parts: list[Part], duration_s: float) -> str:
    row = f"{name:<8}{sum(part['statement_count'] for part in parts) / duration_s:>13.0f}"
    for fraction in [0.5, 0.99, 0.999]:
        row += f"{compute_quantile_ms((part['latencies'] for part in parts), fraction):>9.2f}"
    stall = max((part["longest_stall"] for part in parts), key=itemgetter("latency_ms"))
    return row + f"{stall['latency_ms']:>10.1f}{stall['due_s']:>9.2f}  {stall['statement']}"


def format_outcomes(parts: list[Part]) -> list[str]:
    counts = [
        f"{sum(part[key] for part in parts)} {name}"
        for key, name in [
            ("commit_count", "commits"),
            ("lost_commit_count", "lost commits"),
            ("booking_count", "bookings"),
            ("unstarted_transaction_count", "never started"),
        ]
    ]
    examples = []
    for kind in parts[0]["failures"]:
        failures = [part["failures"][kind] for part in parts if part["failures"][kind]["count"]]
        counts.append(f"{sum(failure['count'] for failure in failures)} {kind}")
        examples += [f"one of the {kind}: {failure['example']}" for failure in failures[:1]]
    return [", ".join(counts), *examples]


def format_report(result_paths: list[Path]) -> str:
    results = [json.loads(path.read_text()) for path in result_paths]
    duration_s = results[0]["duration_s"]
    parts_by_pair = defaultdict(list)
    for result in results:
        for name, part in result["databases"].items():
            parts_by_pair[name].append(part)
    all_parts = [part for parts in parts_by_pair.values() for part in parts]
    pair_names = sorted(parts_by_pair, key=lambda name: (len(name), name))
    transaction_count, row_count = (
        sum(statistics.fmean(result[key] or [0]) for result in results)
        for key in ["open_transaction_counts", "locked_row_counts"]
    )
    send_delay_ms = compute_quantile_ms((part["send_delays"] for part in all_parts), 0.99)
    lines = [
        HEADER,
        *(format_row(name, parts_by_pair[name], duration_s) for name in pair_names),
        format_row("fleet", all_parts, duration_s),
        f"{len(results)} load machines, mean of {transaction_count:.0f} open transactions and"
        f" {row_count:.0f} locked rows, p99 of the send delay {send_delay_ms:.2f} ms",
        *format_outcomes(all_parts),
    ]
    return "\n".join(lines)
