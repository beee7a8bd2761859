"""Checks a History against the promises. Each find_ function yields one message per violation."""

import bisect
import graphlib
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

from history import (
    DEADLOCK_SQLSTATE,
    LIST,
    LOST_SESSION_SQLSTATE,
    REFUSAL_SQLSTATE,
    Outcome,
    Read,
    StatementKind,
    Write,
)

STALL_BOUND_S = 3
COMMIT_TIMEOUT_S = 5
# A refusal is decided at COMMIT_TIMEOUT_S, and must then travel to the client.
REFUSAL_DELIVERY_S = 0.5
REPORTED_VIOLATION_COUNT = 20


@dataclass(frozen=True)
class Allowances:
    """The consequences that a test's faults justify. One fault with a spare justifies none."""

    # The pair lacks a standby, so commits wait, hold their locks, and may be refused.
    missing_standby: bool = False
    # A gateway dies or no member survives, so sessions end and no time bound applies.
    session_loss: bool = False


def list_writes(transaction):
    return [operation for operation in transaction.operations if isinstance(operation, Write)]


def list_effect_counts(history, transaction):
    """Return how often each effect of `transaction` is in the final state."""
    counts = [
        history.final_elements.get(write.key, ()).count(write.element)
        for write in list_writes(transaction)
    ]
    if transaction.sold_seat is not None:
        owner = history.final_seat_owners.get(transaction.sold_seat)
        counts.append(int(owner == transaction.transaction_id))
    return counts


def list_committed_transactions(history):
    """The final state resolves unknown outcomes."""
    return [
        transaction
        for transaction in history.transactions
        if transaction.outcome == Outcome.COMMITTED
        or (
            transaction.outcome == Outcome.UNKNOWN and any(list_effect_counts(history, transaction))
        )
    ]


def find_effect_violations(history):
    """A committed transaction takes effect exactly once, and any other not at all."""
    allowed_counts = {Outcome.COMMITTED: [{1}], Outcome.ABORTED: [{0}], Outcome.UNKNOWN: [{0}, {1}]}
    for transaction in history.transactions:
        counts = list_effect_counts(history, transaction)
        if counts and set(counts) not in allowed_counts[transaction.outcome]:
            yield f"exactly-once: the effects of {transaction} occur {counts} times"
    writes = {write for transaction in history.transactions for write in list_writes(transaction)}
    for key, elements in history.final_elements.items():
        for element in elements:
            if Write(key, element) not in writes:
                yield f"exactly-once: no transaction wrote element {element} of {key}"


def list_reads(transaction):
    """Yield each read with the elements that the transaction had written to its key by then."""
    own_elements = defaultdict(tuple)
    for operation in transaction.operations:
        if isinstance(operation, Read):
            yield operation, own_elements[operation.key]
        else:
            own_elements[operation.key] += (operation.element,)


def find_read_violations(history):
    """Every read, also in an aborted transaction, returns committed data and its own writes."""
    for transaction in history.transactions:
        for read, own_elements in list_reads(transaction):
            final_elements = history.final_elements.get(read.key, ())
            other_elements = tuple(item for item in read.elements if item not in own_elements)
            if read.key[0] == LIST:
                has_own_writes = read.elements == other_elements + own_elements
                is_committed = other_elements == final_elements[: len(other_elements)]
            else:
                has_own_writes = sorted(read.elements) == sorted(other_elements + own_elements)
                is_committed = Counter(other_elements) <= Counter(final_elements)
            if not has_own_writes:
                yield f"own writes: {read} of {transaction} must include {own_elements} once"
            if not is_committed:
                yield f"uncommitted read: {read} of {transaction}; committed are {final_elements}"


def list_data_dependencies(history, transactions):
    """Yield (earlier id, later id, kind) for each conflict between two committed transactions."""
    writers = {
        write.element: transaction.transaction_id
        for transaction in transactions
        for write in list_writes(transaction)
    }
    for key, elements in history.final_elements.items():
        if key[0] == LIST:
            writer_ids = [writers[element] for element in elements if element in writers]
            for earlier_id, later_id in itertools.pairwise(writer_ids):
                yield earlier_id, later_id, "write-write"
    for transaction in transactions:
        for read, _ in list_reads(transaction):
            for element in history.final_elements.get(read.key, ()):
                if element not in writers:
                    continue
                if element in read.elements:
                    yield writers[element], transaction.transaction_id, "write-read"
                else:
                    kind = "read-write" if read.key[0] == LIST else "phantom"
                    yield transaction.transaction_id, writers[element], kind


def list_real_time_dependencies(transactions):
    """Order each transaction after all that were acknowledged before it started.

    A chain with one vertex per acknowledgement keeps the number of edges linear.
    """
    acknowledged = sorted(
        (transaction.end_time, transaction.transaction_id)
        for transaction in transactions
        if transaction.outcome == Outcome.COMMITTED
    )
    for earlier, later in itertools.pairwise(acknowledged):
        yield earlier, later, "real-time"
    for vertex in acknowledged:
        yield vertex[1], vertex, "real-time"
    for transaction in transactions:
        if index := bisect.bisect_left(acknowledged, (transaction.start_time,)):
            yield acknowledged[index - 1], transaction.transaction_id, "real-time"


def find_serializability_violations(history):
    """The history is strictly serializable if its dependency graph has no cycle."""
    transactions = list_committed_transactions(history)
    graph, edge_kinds = graphlib.TopologicalSorter(), {}
    for earlier, later, kind in itertools.chain(
        list_data_dependencies(history, transactions), list_real_time_dependencies(transactions)
    ):
        if earlier != later:
            graph.add(later, earlier)
            edge_kinds[earlier, later] = kind
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        transactions_by_id = {item.transaction_id: item for item in transactions}
        steps = [
            f"{transactions_by_id[earlier]} --{edge_kinds[earlier, later]}-->"
            for earlier, later in itertools.pairwise(error.args[1])
            if earlier in transactions_by_id
        ]
        yield "dependency cycle: " + "\n  ".join(steps)


def find_seat_violations(history):
    buyers = defaultdict(list)
    for transaction in list_committed_transactions(history):
        if transaction.sold_seat is not None:
            buyers[transaction.sold_seat].append(transaction.transaction_id)
    for seat, transaction_ids in buyers.items():
        if len(transaction_ids) > 1:
            yield f"seat {seat} was sold to each of the transactions {transaction_ids}"
    for seat in history.final_seat_owners.keys() - buyers.keys():
        yield f"seat {seat} has an owner, but no committed transaction sold it"


def find_waiter_order_violations(history):
    for queue in history.lock_queues:
        ranks = [rank for rank in queue.grant_ranks if rank is not None]
        if any(earlier >= later for earlier, later in itertools.pairwise(ranks)):
            yield f"waiter order: in queue order, the grants have the ranks {queue.grant_ranks}"


def find_cursor_violations(history):
    for scan in history.cursor_scans:
        row_numbers = [row_number for row_number, _ in scan.rows]
        if row_numbers != list(range(1, scan.expected_row_count + 1)):
            yield f"cursor position: expected rows 1 to {scan.expected_row_count}: {row_numbers}"
        if len(versions := {version for _, version in scan.rows}) > 1:
            yield f"cursor snapshot: one cursor returned the versions {sorted(versions)}"


def get_time_bound_s(kind, allowances):
    """Return None for a statement without a bound."""
    if allowances.session_loss:
        return None
    if not allowances.missing_standby or kind == StatementKind.NONBLOCKING:
        return STALL_BOUND_S
    return COMMIT_TIMEOUT_S + REFUSAL_DELIVERY_S if kind == StatementKind.COMMIT else None


def measure_delay_s(history, statement):
    """Return the duration without the wait for earlier requests of a conflicting lock.

    That wait spans many statements of their clients, each of which has a bound of its own.
    """
    release_times = [
        other.release_time
        for other in history.statements
        if other.release_time is not None
        and other.lock_name == statement.lock_name
        and statement.lock_mode.can_wait_for(other.lock_mode)
        and other.send_time < statement.send_time < other.release_time < statement.receive_time
    ]
    return statement.receive_time - max(release_times, default=statement.send_time)


def find_time_bound_violations(history, allowances):
    for statement in history.statements:
        bound_s = get_time_bound_s(statement.kind, allowances)
        if (
            bound_s is not None
            and statement.duration_s > bound_s
            and measure_delay_s(history, statement) > bound_s
        ):
            yield f"time bound: {statement} took {statement.duration_s:.3f} s, over {bound_s} s"
        if statement.sqlstate == REFUSAL_SQLSTATE and statement.duration_s < COMMIT_TIMEOUT_S:
            yield f"early refusal: {statement} waited only {statement.duration_s:.3f} s"


def is_session_loss(sqlstate):
    """Class 08 is a connection exception, and 57P0x a shutdown."""
    return sqlstate.startswith(("08", "57P0", LOST_SESSION_SQLSTATE))


def find_error_violations(history, allowances):
    for statement in history.statements:
        if not (
            statement.sqlstate in (None, DEADLOCK_SQLSTATE)
            or statement.sqlstate == REFUSAL_SQLSTATE
            and (allowances.missing_standby or allowances.session_loss)
            or is_session_loss(statement.sqlstate)
            and allowances.session_loss
        ):
            yield f"unexpected error: {statement}"


def list_violations(history, allowances=Allowances()):
    return [
        *find_effect_violations(history),
        *find_read_violations(history),
        *find_serializability_violations(history),
        *find_seat_violations(history),
        *find_waiter_order_violations(history),
        *find_cursor_violations(history),
        *find_time_bound_violations(history, allowances),
        *find_error_violations(history, allowances),
    ]


def check_history(history, allowances=Allowances()):
    violations = list_violations(history, allowances)
    if violations:
        lines = [f"{len(violations)} violations:", *violations[:REPORTED_VIOLATION_COUNT]]
        raise AssertionError("\n".join(lines))
