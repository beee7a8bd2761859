"""Checks of locks, errors, replies and delays. Each yields one message per violation."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import permutations

from promise_checker.analysis import Analysis, Effects, Lock, Outcome
from promise_checker.history import Action, FaultKind, ReplyStatus, Request, Workload

STALL_LIMIT = 3.0
REFUSAL_DELAY = 5.0
# The time allowed for a refusal to be produced, delivered and timestamped.
REFUSAL_TOLERANCE = 0.5
REFUSAL_SQLSTATE = "40000"

CONFLICT_SQLSTATES = ("40001", "40P01")
LOCKING_ACTIONS = (
    Action.APPEND,
    Action.READ,
    Action.DECLARE_LISTS,
    Action.FETCH_LISTS,
    Action.READ_TICKETS,
    Action.SELL,
)


def describe_request(effects: Effects, request: Request) -> str:
    return (
        f"{effects.name} ({effects.transaction.transport}): {request.sql!r}"
        f" at {request.start_time:.3f} took {request.duration:.3f} s"
        f" and returned {request.sqlstate or request.command_tag} {request.error_message}"
    )


def group_locks_by_key(analysis: Analysis) -> dict[int, list[tuple[Effects, Lock]]]:
    locks = defaultdict(list)
    for effects in analysis.effects:
        for lock in effects.locks:
            locks[lock.key].append((effects, lock))
    return locks


def check_lock_exclusion(analysis: Analysis) -> Iterator[str]:
    """No transaction gets a row lock while another one holds it."""
    for key, locks in group_locks_by_key(analysis).items():
        for (holder, held), (other, granted) in permutations(locks, 2):
            if (
                holder is not other
                and held.request.end_time < granted.held_time
                and max(held.request.end_time, granted.request.end_time) < held.held_time
            ):
                yield f"{other.name} locked key {key} while {holder.name} held it"


def check_waiter_order(analysis: Analysis) -> Iterator[str]:
    """A waiter gets the lock before every transaction that asked after it was enqueued."""
    for key, locks in group_locks_by_key(analysis).items():
        final_list = analysis.final_lists.get(key, [])
        waiters = [
            (effects, lock.request)
            for effects, lock in locks
            if effects.transaction.workload == Workload.LOCK_QUEUE
            and lock.request.action == Action.APPEND
            and lock.request.arguments[1] in final_list
        ]
        for (first, first_request), (second, second_request) in permutations(waiters, 2):
            first_index = final_list.index(first_request.arguments[1])
            if first.transaction.enqueue_time < second_request.start_time:
                if final_list.index(second_request.arguments[1]) < first_index:
                    yield f"{second.name} overtook {first.name} in the lock queue of key {key}"


def check_queue_entry(analysis: Analysis) -> Iterator[str]:
    """A request for a held lock is in its queue within 3 s, and stays there."""
    locks_by_key = group_locks_by_key(analysis)
    for effects, probe in analysis.requests:
        if probe.action != Action.COUNT_WAITERS or probe.sqlstate is not None:
            continue
        locks = locks_by_key[probe.arguments[0]]
        if not any(
            lock.request.end_time < probe.start_time and probe.end_time < lock.held_time
            for _, lock in locks
        ):
            continue
        expected_count = sum(
            min(waiter.transaction.enqueue_time, lock.request.start_time + STALL_LIMIT)
            < probe.start_time
            and probe.end_time < lock.request.end_time
            for waiter, lock in locks
        )
        if int(probe.rows[0][0]) < expected_count:
            yield f"fewer than {expected_count} waiters: {describe_request(effects, probe)}"


def is_expected_error(effects: Effects, request: Request) -> bool:
    if request.action == Action.LOCK_NOWAIT:
        return request.sqlstate == "55P03"
    if request.sqlstate == REFUSAL_SQLSTATE:
        return request is effects.commit_request
    is_contended = effects.transaction.workload in (Workload.CONTENDED, Workload.BOOKING)
    return is_contended and request.sqlstate in CONFLICT_SQLSTATES


def check_survival(analysis: Analysis) -> Iterator[str]:
    """No session or transaction fails, except by a conflict, a refusal or the loss of all nodes."""
    last_success_times: dict[str, float] = defaultdict(lambda: -math.inf)
    for effects, request in analysis.requests:
        session_name = effects.name.split("/")[0]
        has_failed = request.sqlstate is not None and not is_expected_error(effects, request)
        if request.action == Action.COMMIT and request.command_tag == "ROLLBACK":
            has_failed = True
        if not has_failed:
            last_success_times[session_name] = request.start_time
        elif not analysis.overlaps_fault(
            FaultKind.ALL_NODES, last_success_times[session_name], request.end_time
        ):
            yield describe_request(effects, request)


def check_refusals(analysis: Analysis) -> Iterator[str]:
    """A commit is refused only without a standby and after 5 s, and never acknowledged then."""
    for effects in analysis.effects:
        request = effects.commit_request
        if request is None:
            continue
        interval = (request.start_time, request.end_time)
        if request.sqlstate == REFUSAL_SQLSTATE:
            if analysis.overlaps_fault(FaultKind.ALL_NODES, *interval):
                continue
            if not analysis.overlaps_fault(FaultKind.NO_STANDBY, *interval):
                yield f"refused although a spare was up: {describe_request(effects, request)}"
            elif request.duration < REFUSAL_DELAY:
                yield f"refused before {REFUSAL_DELAY} s: {describe_request(effects, request)}"
        elif effects.outcome == Outcome.COMMITTED and effects.has_writes:
            for fault in analysis.faults:
                if fault.kind == FaultKind.NO_STANDBY:
                    if fault.down_time < request.start_time and request.end_time < fault.up_time:
                        yield f"acknowledged by one node: {describe_request(effects, request)}"


def can_wait_for_lock(effects: Effects, request: Request) -> bool:
    never_waits = effects.transaction.workload in (Workload.PRIVATE, Workload.SNAPSHOT)
    return not never_waits and request.action in LOCKING_ACTIONS


def list_locked_keys(effects: Effects, end_time: float) -> set[int]:
    """Returns the keys and services of the locking requests that had ended by `end_time`."""
    keys: set[int] = set()
    for request in effects.transaction.requests:
        if can_wait_for_lock(effects, request) and request.end_time <= end_time:
            match request.action:
                case Action.APPEND:
                    keys.add(request.arguments[0])
                case Action.SELL:
                    keys.add(request.arguments[1])
                case Action.READ | Action.DECLARE_LISTS | Action.READ_TICKETS:
                    keys.update(range(request.arguments[0], request.arguments[1] + 1))
    return keys


def get_release_time(analysis: Analysis, effects: Effects, request: Request) -> float:
    """Returns when the last transaction for which `request` may have waited ended, or -infinity."""
    keys = list_locked_keys(effects, request.end_time)
    just_before_end_time = math.nextafter(request.end_time, -math.inf)
    return max(
        (
            other.transaction.requests[-1].end_time
            for other in analysis.effects
            if other is not effects
            and other.transaction.requests[-1].start_time < request.end_time
            and other.transaction.requests[-1].end_time > request.start_time
            and keys & list_locked_keys(other, just_before_end_time)
        ),
        default=-math.inf,
    )


def get_duration_limit(analysis: Analysis, effects: Effects, request: Request) -> float:
    interval = (request.start_time, request.end_time)
    limit = STALL_LIMIT
    if request is effects.commit_request and effects.has_writes:
        if analysis.overlaps_fault(FaultKind.NO_STANDBY, *interval):
            limit = REFUSAL_DELAY + REFUSAL_TOLERANCE
    if can_wait_for_lock(effects, request):
        # Without a standby, each commit keeps its locks for 5 s, and their waiters block others.
        standby_time = analysis.get_fault_end_time(FaultKind.NO_STANDBY, *interval)
        release_time = max(standby_time, get_release_time(analysis, effects, request))
        limit += max(0, release_time - request.start_time)
    recovery_time = analysis.get_fault_end_time(FaultKind.ALL_NODES, *interval)
    return max(limit, recovery_time + STALL_LIMIT - request.start_time)


def check_stalls(analysis: Analysis) -> Iterator[str]:
    """Every request is answered within 3 s after any wait for a lock, a standby or a restart."""
    for effects, request in analysis.requests:
        if request.duration > STALL_LIMIT:
            if request.duration >= get_duration_limit(analysis, effects, request):
                yield describe_request(effects, request)


def check_repeated_replies(analysis: Analysis) -> Iterator[str]:
    """Every retry gets the original reply; that of a commit even after its session has ended."""
    for effects, request in analysis.requests:
        statuses = [ReplyStatus.COMPLETE]
        if request is effects.commit_request and effects.outcome == Outcome.COMMITTED:
            if effects.has_writes:
                statuses.append(ReplyStatus.SESSION_ENDED)
        if len({reply.digest for reply in request.replies if reply.status in statuses}) > 1:
            yield f"{describe_request(effects, request)} has different replies: {request.replies}"


def check_fencing(analysis: Analysis) -> Iterator[str]:
    """One node answers in each epoch, and none answers what was sent after its successor did."""
    replies = [
        (effects, request, reply)
        for effects, request in analysis.requests
        for reply in request.replies
        if reply.status != ReplyStatus.REJECTED
    ]
    first_reply_times: dict[tuple[int, int], float] = defaultdict(lambda: math.inf)
    for _, _, reply in replies:
        source = (reply.epoch, reply.node)
        first_reply_times[source] = min(first_reply_times[source], reply.time)
    fence_times = dict.fromkeys(first_reply_times, math.inf)
    for (epoch, node), (other_epoch, other_node) in permutations(first_reply_times, 2):
        if epoch == other_epoch and node < other_node:
            yield f"nodes {node} and {other_node} both answered in epoch {epoch}"
        if epoch < other_epoch and node != other_node:
            successor_time = first_reply_times[other_epoch, other_node]
            fence_times[epoch, node] = min(fence_times[epoch, node], successor_time)
    for effects, request, reply in replies:
        if request.start_time > fence_times[reply.epoch, reply.node]:
            yield f"an old primary sent {reply} for {describe_request(effects, request)}"
