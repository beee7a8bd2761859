"""What the clients of a recorded workload sent and received. Times are time.monotonic()."""

from dataclasses import dataclass, field
from enum import Enum, auto

DEADLOCK_SQLSTATE = "40P01"
REFUSAL_SQLSTATE = "40000"
LOST_SESSION_SQLSTATE = "40P02"
# Recorded for a connection failure that the driver reports without a SQLSTATE.
CONNECTION_FAILURE_SQLSTATE = "08006"


class Outcome(Enum):
    COMMITTED = auto()
    ABORTED = auto()
    UNKNOWN = auto()  # The connection failed during the commit.


class StatementKind(Enum):
    """What a statement may wait for, which determines its time bound."""

    NONBLOCKING = auto()
    LOCKING = auto()
    COMMIT = auto()


class LockMode(Enum):
    EXCLUSIVE = auto()
    READ = auto()
    INSERT = auto()  # Of a new element into a range.
    SKIP_LOCKED = auto()  # Holds exclusive locks, but waits for none.

    def can_wait_for(self, other_mode):
        return self == LockMode.EXCLUSIVE or self not in (other_mode, LockMode.SKIP_LOCKED)


@dataclass
class Statement:
    text: str
    kind: StatementKind
    send_time: float
    receive_time: float
    sqlstate: str | None = None
    lock_name: object = None  # Equal for the LOCKING statements whose locks can overlap.
    # When the client sent the statement that ended this one's transaction. If this one ended it,
    # when it was answered.
    release_time: float | None = None
    lock_mode: LockMode = LockMode.EXCLUSIVE

    @property
    def duration_s(self):
        return self.receive_time - self.send_time


@dataclass(frozen=True)
class Write:
    """Adds `element`, which is unique in the history, to the collection `key`."""

    key: tuple[str, int]
    element: int


@dataclass(frozen=True)
class Read:
    key: tuple[str, int]
    elements: tuple[int, ...]


# The first part of a key. A list is one row, whose elements are in the order of their writes.
# A range has one row per element, so an element that a read misses is a phantom.
LIST, RANGE = "list", "range"


@dataclass
class Transaction:
    """A write is recorded when it is sent, and a read when it is answered."""

    transaction_id: int
    start_time: float
    end_time: float
    outcome: Outcome
    operations: list[Write | Read] = field(default_factory=list)
    sold_seat: int | None = None


@dataclass
class CursorScan:
    """The rows (row number, version) of all FETCHes from one cursor.

    The table holds the row numbers from 1 to `expected_row_count`. Every update changes the
    version of all rows, so one snapshot has one version.
    """

    expected_row_count: int
    rows: list[tuple[int, int]]


@dataclass
class LockQueue:
    """Waiters for one row, in the order in which they queued.

    Each value is the waiter's rank among the grants, or None if its statement failed.
    """

    grant_ranks: list[int | None]


@dataclass
class History:
    statements: list[Statement] = field(default_factory=list)
    transactions: list[Transaction] = field(default_factory=list)
    cursor_scans: list[CursorScan] = field(default_factory=list)
    lock_queues: list[LockQueue] = field(default_factory=list)
    # The database after all clients have stopped.
    final_elements: dict[tuple[str, int], tuple[int, ...]] = field(default_factory=dict)
    final_seat_owners: dict[int, int] = field(default_factory=dict)

    def get_longest_stall_s(self):
        """Lock waits are left out, because they also occur without a fault."""
        statements = [item for item in self.statements if item.kind != StatementKind.LOCKING]
        return max(statement.duration_s for statement in statements)

    def count_errors(self, sqlstate):
        return sum(statement.sqlstate == sqlstate for statement in self.statements)
