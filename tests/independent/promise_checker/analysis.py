"""Derives the outcome, reads, writes and locks of each transaction from its recorded requests."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto

from promise_checker.history import (
    NO_ANSWER,
    Action,
    FaultKind,
    History,
    Request,
    Transaction,
    Workload,
)

UNKNOWN_OUTCOME_SQLSTATES = (NO_ANSWER, "08007", "57P01")


class Outcome(Enum):
    COMMITTED = auto()
    ABORTED = auto()
    UNKNOWN = auto()


@dataclass(frozen=True)
class Append:
    key: int
    element: int


@dataclass
class Read:
    """`own_elements` are the transaction's own appends that `elements` must end with."""

    key: int
    elements: list[int]
    own_elements: list[int]

    @property
    def foreign_elements(self) -> list[int]:
        return self.elements[: max(0, len(self.elements) - len(self.own_elements))]


@dataclass
class Lock:
    """An exclusive lock, granted during `request` and certainly not released before `held_time`."""

    key: int
    request: Request
    held_time: float


@dataclass
class Effects:
    """`appends` excludes those that a savepoint rolled back."""

    transaction: Transaction
    commit_request: Request | None = None
    outcome: Outcome = Outcome.ABORTED
    appends: list[Append] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    locks: list[Lock] = field(default_factory=list)
    sales: list[tuple[int, ...]] = field(default_factory=list)  # ticket, service, seat

    @property
    def name(self) -> str:
        return self.transaction.name

    @property
    def has_writes(self) -> bool:
        return bool(self.appends or self.sales)


def parse_lists(rows: list[list[str]]) -> dict[int, list[int]]:
    return {int(key): list(map(int, elements.split())) for key, elements in rows}


class Interpreter:
    """Replays the requests of one transaction."""

    def __init__(self, transaction: Transaction) -> None:
        self.effects = Effects(transaction)
        self._savepoint_append_count = 0
        self._cursor_keys = range(0)  # The keys that the cursor has not passed yet.
        self._cursor_appends: list[Append] = []
        is_block = transaction.requests[0].action == Action.BEGIN
        for request in transaction.requests:
            if request.action == Action.COMMIT or not is_block:
                self._set_outcome(request)
            self._add_write(request)
            if request.sqlstate is not None:
                break  # The error has aborted the transaction and released its locks.
            self._apply_request(request)

    def _set_outcome(self, request: Request) -> None:
        self.effects.commit_request = request
        if request.sqlstate is None and request.command_tag != "ROLLBACK":
            self.effects.outcome = Outcome.COMMITTED
        elif request.sqlstate in UNKNOWN_OUTCOME_SQLSTATES:
            self.effects.outcome = Outcome.UNKNOWN

    def _add_write(self, request: Request) -> None:
        if request.action == Action.APPEND:
            self.effects.appends.append(Append(*request.arguments))
        elif request.action == Action.SELL:
            self.effects.sales.append(tuple(request.arguments))

    def _apply_request(self, request: Request) -> None:
        appends, arguments = self.effects.appends, request.arguments
        for lock in self.effects.locks:  # SERIALIZABLE keeps its locks at ROLLBACK TO.
            lock.held_time = request.start_time
        if request.action in (Action.APPEND, Action.LOCK_NOWAIT):
            self.effects.locks.append(Lock(arguments[0], request, request.start_time))
        match request.action:
            case Action.APPEND:
                self._add_reads(range(arguments[0], arguments[0] + 1), request, appends)
            case Action.READ:
                self._add_reads(range(arguments[0], arguments[1] + 1), request, appends)
            case Action.SAVEPOINT:
                self._savepoint_append_count = len(appends)
            case Action.ROLLBACK_TO_SAVEPOINT:
                del appends[self._savepoint_append_count :]
            case Action.DECLARE_LISTS:
                self._cursor_keys = range(arguments[0], arguments[1] + 1)
                self._cursor_appends = list(appends)
            case Action.FETCH_LISTS:
                keys = self._cursor_keys
                is_exhausted = len(request.rows) < arguments[0]
                next_key = keys.stop if is_exhausted else int(request.rows[-1][0]) + 1
                self._add_reads(range(keys.start, next_key), request, self._cursor_appends)
                self._cursor_keys = range(next_key, keys.stop)

    def _add_reads(self, keys: range, request: Request, visible_appends: list[Append]) -> None:
        """A key without a row is read as the empty list, which makes phantoms dependencies."""
        lists = parse_lists(request.rows)
        for key in keys:
            own_elements = [append.element for append in visible_appends if append.key == key]
            self.effects.reads.append(Read(key, lists.get(key, []), own_elements))


class Analysis:
    """The effects of all transactions, and the final content of the tables."""

    def __init__(self, history: History) -> None:
        self.faults = history.faults
        self.effects: list[Effects] = []
        final_rows: dict[Action, list[list[str]]] = {}
        for transaction in history.transactions:
            if transaction.workload == Workload.FINAL_READ:
                request = transaction.requests[0]
                if request.sqlstate is None:
                    final_rows[request.action] = request.rows
            elif transaction.requests:
                self.effects.append(Interpreter(transaction).effects)
        if len(final_rows) != 2:
            raise ValueError("the history lacks a successful final read of lists or of tickets")
        self.final_lists = parse_lists(final_rows[Action.READ])
        self.final_sales = [tuple(map(int, row)) for row in final_rows[Action.READ_TICKETS]]
        self.requests = [
            (effects, request)
            for effects in self.effects
            for request in effects.transaction.requests
        ]
        self._stored_writes: set[Append | tuple[int, ...]] = {
            Append(key, element)
            for key, elements in self.final_lists.items()
            for element in elements
        }
        self._stored_writes.update(self.final_sales)

    def count_stored_writes(self, effects: Effects) -> int:
        return sum(write in self._stored_writes for write in (*effects.appends, *effects.sales))

    def has_committed(self, effects: Effects) -> bool:
        """The final state decides an unknown outcome."""
        if effects.outcome == Outcome.UNKNOWN:
            return self.count_stored_writes(effects) > 0
        return effects.outcome == Outcome.COMMITTED

    def get_fault_end_time(self, kind: FaultKind, start_time: float, end_time: float) -> float:
        """Returns when the last fault of `kind` that overlaps the interval ended, or -infinity."""
        return max(
            (
                fault.end_time
                for fault in self.faults
                if fault.kind == kind
                and fault.start_time <= end_time
                and start_time <= fault.end_time
            ),
            default=-math.inf,
        )

    def overlaps_fault(self, kind: FaultKind, start_time: float, end_time: float) -> bool:
        return self.get_fault_end_time(kind, start_time, end_time) > -math.inf
