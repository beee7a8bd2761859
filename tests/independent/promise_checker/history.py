"""The record of one run: every request, every reply and every fault. Times are Unix seconds."""

import json
import math
import time
from dataclasses import dataclass, field
from enum import StrEnum, auto
from pathlib import Path

# Recorded as the SQLSTATE if a closed socket or the client's timeout ended a request.
NO_ANSWER = "no answer"

# Computed once and inherited by forked workers, so that all processes share one monotonic clock.
_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    return time.monotonic() + _CLOCK_OFFSET


class Action(StrEnum):
    """What a request does. The comments name its arguments."""

    BEGIN = auto()
    SET_READ_ONLY = auto()
    COMMIT = auto()
    ROLLBACK = auto()
    SAVEPOINT = auto()
    ROLLBACK_TO_SAVEPOINT = auto()
    APPEND = auto()  # key, element
    READ = auto()  # first_key, last_key
    LOCK_NOWAIT = auto()  # key
    DECLARE_LISTS = auto()  # first_key, last_key
    FETCH_LISTS = auto()  # row_count
    DECLARE_NUMBERS = auto()  # first_number
    FETCH_NUMBERS = auto()  # row_count
    READ_TICKETS = auto()  # first_service, last_service
    SELL = auto()  # ticket, service, seat
    COUNT_WAITERS = auto()


class Workload(StrEnum):
    CONTENDED = auto()
    SNAPSHOT = auto()  # Reads contended keys, but takes no lock and so never waits for one.
    BOOKING = auto()
    LOCK_QUEUE = auto()
    PRIVATE = auto()  # Uses keys that no other session touches, so it never waits for a lock.
    FINAL_READ = auto()


class Transport(StrEnum):
    GATEWAY = auto()
    PROTOCOL = auto()
    BROADCAST = auto()  # The session protocol, sent to every node and accepted from any epoch.


class ReplyStatus:
    COMPLETE = 0
    PARTIAL = 1
    SESSION_ENDED = 2
    REJECTED = 3


@dataclass
class Reply:
    """One session protocol reply. `digest` excludes the FATAL error of an ended session."""

    node: int
    epoch: int
    status: int
    digest: str
    time: float


@dataclass
class Request:
    action: Action
    arguments: list[int]
    sql: str
    start_time: float
    end_time: float = math.inf
    rows: list[list[str]] = field(default_factory=list)
    command_tag: str = ""
    sqlstate: str | None = None
    error_message: str = ""
    replies: list[Reply] = field(default_factory=list)
    reached_old_primary: bool = False
    reached_worker: bool = False

    @property
    def duration(self) -> float:
        return self.end_time - self.start_time


@dataclass
class Transaction:
    """A transaction block or one autocommit statement.

    By `enqueue_time`, the transaction's first append is known to have reached the lock queue.
    """

    name: str
    workload: Workload
    transport: Transport
    requests: list[Request] = field(default_factory=list)
    enqueue_time: float = math.inf


class FaultKind(StrEnum):
    KILL = auto()
    PAUSE = auto()
    EMPTY_DISK = auto()
    OLD_DISK = auto()
    NO_ETCD = auto()
    NO_STANDBY = auto()
    ALL_NODES = auto()


@dataclass
class Fault:
    """The targets were certainly down from `down_time` to `up_time`. The pair was in sync before
    `start_time` and again at `end_time`.
    """

    kind: FaultKind
    target: str
    start_time: float
    down_time: float
    up_time: float
    end_time: float


@dataclass
class History:
    transactions: list[Transaction]
    faults: list[Fault]


def write_records(path: Path, records: list[Transaction] | list[Fault]) -> None:
    with path.open("w") as output:
        for record in records:
            print(json.dumps(record, default=vars), file=output)


def parse_transaction(line: str) -> Transaction:
    fields = json.loads(line)
    for request in fields["requests"]:
        request["replies"] = [Reply(**reply) for reply in request["replies"]]
    fields["requests"] = [Request(**request) for request in fields["requests"]]
    return Transaction(**fields)


def read_history(directory: Path) -> History:
    """Reads the files `transactions-*.jsonl` and `faults.jsonl` of `directory`."""
    transactions = [
        parse_transaction(line)
        for path in sorted(directory.glob("transactions-*.jsonl"))
        for line in path.read_text().splitlines()
    ]
    fault_lines = (directory / "faults.jsonl").read_text().splitlines()
    return History(transactions, [Fault(**json.loads(line)) for line in fault_lines])
