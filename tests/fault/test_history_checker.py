"""Each check accepts a correct history, and reports a history that was altered to violate it."""

from unittest.mock import Mock

import psycopg
import pytest
from history import (
    LIST,
    RANGE,
    CursorScan,
    History,
    LockMode,
    LockQueue,
    Outcome,
    Read,
    Statement,
    StatementKind,
    Transaction,
    Write,
)
from history_checker import Allowances, check_history, list_violations
from recorded_workload import (
    SCHEMA,
    WAITER_COUNT,
    Client,
    RecordedSession,
    RecordedWorkload,
    run_recorded_workload,
)

LIST_A, LIST_B, RANGE_A, RANGE_B = (LIST, 1), (LIST, 2), (RANGE, 1), (RANGE, 2)
COMMITTED, ABORTED, UNKNOWN = Outcome.COMMITTED, Outcome.ABORTED, Outcome.UNKNOWN
NONBLOCKING, LOCKING, COMMIT = StatementKind
MISSING_STANDBY, SESSION_LOSS = Allowances(missing_standby=True), Allowances(session_loss=True)


def make_history(final_elements, *operation_lists, outcome=COMMITTED, is_serial=False):
    """The transactions are concurrent unless `is_serial`. `outcome` is that of the first."""
    history = History(final_elements=final_elements)
    for index, operations in enumerate(operation_lists):
        start_time = 2 * index if is_serial else 0
        own_outcome = COMMITTED if index else outcome
        history.transactions.append(
            Transaction(index, start_time, start_time + 1, own_outcome, operations)
        )
    return history


def make_sales(final_seat_owners, *sold_seats):
    sales = [Transaction(index, 0, 1, COMMITTED, [], seat) for index, seat in enumerate(sold_seats)]
    return History(transactions=sales, final_seat_owners=final_seat_owners)


def make_statement(kind, duration_s, sqlstate=None):
    return History(statements=[Statement("", kind, 0, duration_s, sqlstate)])


def make_lock_wait(lock_name=LIST_A, send_time=-1, release_time=2.1):
    """The arguments describe another transaction, beside a lock wait of 5 s for LIST_A."""
    other = Statement("", LOCKING, send_time, send_time, None, lock_name, release_time)
    return History(statements=[other, Statement("", LOCKING, 0, 5, None, LIST_A, 6)])


def make_lock_conflict(holder_mode, waiter_mode):
    history = make_lock_wait()
    holder, waiter = history.statements
    holder.lock_mode, waiter.lock_mode = LockMode[holder_mode], LockMode[waiter_mode]
    return history


def make_write_skew(first_key, second_key, first_read):
    return make_history(
        {first_key: (1,), second_key: (2,)},
        [Read(second_key, first_read), Write(first_key, 1)],
        [Read(first_key, ()), Write(second_key, 2)],
    )


def make_stale_read(**options):
    return make_history({LIST_A: (1,)}, [Write(LIST_A, 1)], [Read(LIST_A, ())], **options)


TWO_WRITES = [Write(LIST_A, 1), Write(RANGE_A, 2)]
BOTH_WRITTEN = {LIST_A: (1,), RANGE_A: (2,)}

# Each case is the expected message, a correct history, and its altered copy.
CASES = {
    "lost write": (
        "exactly-once",
        make_history(BOTH_WRITTEN, TWO_WRITES),
        make_history({}, TWO_WRITES),
    ),
    "repeated write": (
        "exactly-once",
        make_history(BOTH_WRITTEN, TWO_WRITES),
        make_history(BOTH_WRITTEN | {LIST_A: (1, 1)}, TWO_WRITES),
    ),
    "refused write appears": (
        "exactly-once",
        make_history({}, TWO_WRITES, outcome=ABORTED),
        make_history(BOTH_WRITTEN, TWO_WRITES, outcome=ABORTED),
    ),
    "unknown outcome is not atomic": (
        "exactly-once",
        make_history(BOTH_WRITTEN, TWO_WRITES, outcome=UNKNOWN),
        make_history({LIST_A: (1,)}, TWO_WRITES, outcome=UNKNOWN),
    ),
    "element without a writer": ("exactly-once", make_history({}), make_history({LIST_A: (1,)})),
    **{
        f"dirty read of a {key[0]}": (
            "uncommitted read",
            make_history({}, [Write(key, 1)], [Read(key, ())], outcome=ABORTED),
            make_history({}, [Write(key, 1)], [Read(key, (1,))], outcome=ABORTED),
        )
        for key in [LIST_A, RANGE_A]
    },
    **{
        f"lost own write to a {key[0]}": (
            "own writes",
            make_history({key: (1,)}, [Write(key, 1), Read(key, (1,))]),
            make_history({key: (1,)}, [Write(key, 1), Read(key, ())]),
        )
        for key in [LIST_A, RANGE_A]
    },
    "write cycle": (
        "--write-write-->",
        *[
            make_history(
                {LIST_A: (1, 3), LIST_B: order},
                [Write(LIST_A, 1), Write(LIST_B, 2)],
                [Write(LIST_A, 3), Write(LIST_B, 4)],
            )
            for order in [(2, 4), (4, 2)]
        ],
    ),
    "read of half a transaction": (
        "--write-read-->",
        make_history(BOTH_WRITTEN, TWO_WRITES, [Read(LIST_A, (1,)), Read(RANGE_A, (2,))]),
        make_history(BOTH_WRITTEN, TWO_WRITES, [Read(LIST_A, (1,)), Read(RANGE_A, ())]),
    ),
    "write skew": (
        "--read-write-->",
        make_write_skew(LIST_A, LIST_B, (2,)),
        make_write_skew(LIST_A, LIST_B, ()),
    ),
    "phantom": (
        "--phantom-->",
        make_write_skew(RANGE_A, RANGE_B, (2,)),
        make_write_skew(RANGE_A, RANGE_B, ()),
    ),
    "stale read": ("--real-time-->", make_stale_read(), make_stale_read(is_serial=True)),
    "stale read after an acknowledgement": (
        "--real-time-->",
        make_stale_read(is_serial=True, outcome=UNKNOWN),
        make_stale_read(is_serial=True),
    ),
    "seat sold twice": ("sold to each", make_sales({7: 0, 8: 1}, 7, 8), make_sales({7: 1}, 7, 7)),
    "seat without a sale": ("has an owner", make_sales({}), make_sales({7: 1})),
    "reordered waiters": (
        "waiter order",
        History(lock_queues=[LockQueue([4, None, 5])]),
        History(lock_queues=[LockQueue([5, None, 4])]),
    ),
    **{
        name: (
            expected_text,
            History(cursor_scans=[CursorScan(2, [(1, 9), (2, 9)])]),
            History(cursor_scans=[CursorScan(2, rows)]),
        )
        for name, expected_text, rows in [
            ("skipped row", "cursor position", [(2, 9)]),
            ("repeated row", "cursor position", [(1, 9), (1, 9), (2, 9)]),
            ("changed snapshot", "cursor snapshot", [(1, 9), (2, 10)]),
        ]
    },
    "stall": ("time bound", make_statement(LOCKING, 2.9), make_statement(LOCKING, 3.1)),
    "late grant": ("time bound", make_lock_wait(), make_lock_wait(release_time=1.9)),
    "wait for another lock": ("time bound", make_lock_wait(), make_lock_wait(lock_name=LIST_B)),
    "wait for a later request": ("time bound", make_lock_wait(), make_lock_wait(send_time=1)),
    "stall beside a reader": (
        "time bound",
        make_lock_conflict("INSERT", "READ"),
        make_lock_conflict("READ", "READ"),
    ),
    "stall beside an insert": (
        "time bound",
        make_lock_conflict("READ", "INSERT"),
        make_lock_conflict("INSERT", "INSERT"),
    ),
    "stall of SKIP LOCKED": (
        "time bound",
        make_lock_conflict("SKIP_LOCKED", "EXCLUSIVE"),
        make_lock_conflict("EXCLUSIVE", "SKIP_LOCKED"),
    ),
    "error": (
        "unexpected error",
        make_statement(LOCKING, 0, "40P01"),
        make_statement(LOCKING, 0, "08006"),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_checker_reports_only_the_altered_history(name):
    expected_text, correct_history, altered_history = CASES[name]
    check_history(correct_history)
    with pytest.raises(AssertionError, match=expected_text):
        check_history(altered_history)


@pytest.mark.parametrize(
    "allowances, history, expected_kinds",
    [
        (MISSING_STANDBY, make_statement(COMMIT, 5.1, "40000"), []),
        (MISSING_STANDBY, make_statement(COMMIT, 4.9, "40000"), ["early refusal"]),
        (MISSING_STANDBY, make_statement(COMMIT, 5.6), ["time bound"]),
        (MISSING_STANDBY, make_statement(NONBLOCKING, 3.1), ["time bound"]),
        (MISSING_STANDBY, make_statement(LOCKING, 20), []),
        (MISSING_STANDBY, make_statement(COMMIT, 1, "08007"), ["unexpected error"]),
        (SESSION_LOSS, make_statement(COMMIT, 30, "08007"), []),
        (SESSION_LOSS, make_statement(COMMIT, 4.9, "40000"), ["early refusal"]),
        (SESSION_LOSS, make_statement(LOCKING, 0, "23505"), ["unexpected error"]),
        (Allowances(), make_statement(COMMIT, 5.1, "40000"), ["time bound", "unexpected error"]),
    ],
)
def test_allowance_covers_only_its_own_consequences(allowances, history, expected_kinds):
    violations = list_violations(history, allowances)
    assert [violation.split(":")[0] for violation in violations] == expected_kinds


def test_workload_records_input_for_every_check_across_a_takeover(cluster):
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.kill_node("primary")
    history = workload.history
    assert history.cursor_scans and history.final_seat_owners
    assert history.lock_queues and all(None not in item.grant_ranks for item in history.lock_queues)
    assert {collection for collection, _ in history.final_elements} == {LIST, RANGE}


def create_failing_session(workload, error):
    session = RecordedSession(workload)
    session.connection.close()
    session.connection = Mock(**{"execute.side_effect": error})
    return session


class LostSessionError(psycopg.OperationalError):
    sqlstate = "40P02"


@pytest.mark.parametrize(
    "error_type, expected_outcome",
    [
        (LostSessionError, ABORTED),
        (psycopg.errors.CrashShutdown, UNKNOWN),
        (psycopg.errors.TransactionResolutionUnknown, UNKNOWN),
        (psycopg.errors.AdminShutdown, UNKNOWN),
        (psycopg.OperationalError, UNKNOWN),
    ],
)
def test_only_a_lost_session_is_a_definite_rollback(error_type, expected_outcome):
    session = create_failing_session(RecordedWorkload(Mock), error_type())
    with pytest.raises(error_type), session.record_transaction() as transaction:
        session.commit_transaction(transaction, COMMIT, "COMMIT")
    assert transaction.outcome == expected_outcome


def test_failed_probe_leaves_no_call_on_the_connection_of_a_waiter(cluster):
    workload = RecordedWorkload(cluster.open_connection)
    client = Client(workload, seed=0)
    client.get_session().connection.execute(SCHEMA)
    client.sessions.append(create_failing_session(workload, psycopg.OperationalError()))
    for waiter in map(client.get_session, range(2, 2 + WAITER_COUNT)):
        # Keeps the waiter's call in progress after the holder's rollback.
        waiter.run_statement = lambda kind, text, *arguments, run=waiter.run_statement: run(
            kind, f"{text} + length(pg_sleep(0.3)::text)", *arguments
        )
    with pytest.raises(psycopg.OperationalError):
        client.queue_waiters()
    waiter_statements = [item for item in workload.history.statements if "pg_sleep" in item.text]
    assert [statement.sqlstate for statement in waiter_statements] == [None]
    client.close_sessions()
