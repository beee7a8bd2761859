"""Runs all checks on a history, and counts how much the history exercised them."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from promise_checker import data_checks, session_checks
from promise_checker.analysis import Analysis, Outcome
from promise_checker.history import Action, FaultKind, History, ReplyStatus

CHECKS: list[Callable[[Analysis], Iterator[str]]] = [
    data_checks.check_durability,
    data_checks.check_aborted_writes,
    data_checks.check_single_execution,
    data_checks.check_own_writes,
    data_checks.check_cursors,
    data_checks.check_seats,
    data_checks.check_serializability,
    session_checks.check_lock_exclusion,
    session_checks.check_waiter_order,
    session_checks.check_queue_entry,
    session_checks.check_survival,
    session_checks.check_refusals,
    session_checks.check_stalls,
    session_checks.check_repeated_replies,
    session_checks.check_fencing,
]
PRINTED_VIOLATION_COUNT = 5


@dataclass
class Report:
    violations: dict[str, list[str]]  # By the name of the check; only checks that failed.
    figures: dict[str, float]

    def format_text(self) -> str:
        lines = [f"{name:44} {round(value, 3)}" for name, value in self.figures.items()]
        for check in CHECKS:
            messages = self.violations.get(check.__name__, [])
            lines.append(f"{check.__name__:44} {f'FAILED {len(messages)}' if messages else 'ok'}")
            lines += (f"    {message}" for message in messages[:PRINTED_VIOLATION_COUNT])
        return "\n".join(lines)


def find_takeover_times(analysis: Analysis) -> list[float]:
    """Returns the time of the first reply of each new primary."""
    replies = sorted(
        (reply.epoch, reply.time, reply.node)
        for _, request in analysis.requests
        for reply in request.replies
    )
    return [later[1] for earlier, later in zip(replies, replies[1:]) if earlier[2] != later[2]]


def count_events(analysis: Analysis) -> Counter[str]:
    takeover_times = find_takeover_times(analysis)

    def spans_takeover(start_time: float, end_time: float) -> bool:
        return bisect_left(takeover_times, start_time) < bisect_left(takeover_times, end_time)

    counts = Counter(f"faults {fault.kind}" for fault in analysis.faults)
    counts["takeovers"] = len(takeover_times)
    for effects in analysis.effects:
        requests = effects.transaction.requests
        counts[f"transactions {effects.outcome.name.lower()}"] += 1
        if effects.outcome == Outcome.COMMITTED:
            counts["seats sold"] += len(effects.sales)
            if spans_takeover(requests[0].end_time, requests[-1].start_time):
                counts["commits of blocks open in a takeover"] += 1
                counts["cursors open in a takeover"] += requests[1].action == Action.DECLARE_NUMBERS
                enqueue_time = effects.transaction.enqueue_time
                counts["waiters queued in a takeover"] += spans_takeover(
                    enqueue_time, requests[1].end_time
                )
    for effects, request in analysis.requests:
        counts[f"requests {effects.transaction.transport}"] += 1
        counts["requests sent to an old primary"] += request.reached_old_primary
        counts["requests sent to a worker"] += request.reached_worker
        nodes = [reply.node for reply in request.replies if reply.status == ReplyStatus.COMPLETE]
        counts["requests answered twice"] += len(nodes) > 1
        counts["requests answered by two nodes"] += len(set(nodes)) > 1
        if request.sqlstate:
            counts[f"errors {request.sqlstate}"] += 1
    return counts


def measure_durations(analysis: Analysis) -> dict[str, float]:
    """Measures the requests that cannot wait for a lock."""
    stalls, refusals = [], []
    for effects, request in analysis.requests:
        if session_checks.can_wait_for_lock(effects, request):
            continue
        if request.sqlstate == session_checks.REFUSAL_SQLSTATE:
            refusals.append(request.duration)
        elif not any(
            analysis.overlaps_fault(kind, request.start_time, request.end_time)
            for kind in (FaultKind.NO_STANDBY, FaultKind.ALL_NODES)
        ):
            stalls.append(request.duration)
    return {
        "longest stall in seconds": max(stalls, default=math.nan),
        "earliest refusal in seconds": min(refusals, default=math.nan),
        "latest refusal in seconds": max(refusals, default=math.nan),
    }


def check_history(history: History) -> Report:
    analysis = Analysis(history)
    results = {check.__name__: list(check(analysis)) for check in CHECKS}
    figures = dict(sorted(count_events(analysis).items())) | measure_durations(analysis)
    return Report({name: messages for name, messages in results.items() if messages}, figures)
