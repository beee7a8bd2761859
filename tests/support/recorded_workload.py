"""Concurrent psycopg clients that record a History.

    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.kill_node("primary")
    print(workload.history.get_longest_stall_s())

Every client makes progress before and after the block, and then the history is checked.
"""

import itertools
import random
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress

import psycopg
from history import (
    CONNECTION_FAILURE_SQLSTATE,
    LIST,
    LOST_SESSION_SQLSTATE,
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
from history_checker import Allowances, check_history, is_session_loss
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call
from psycopg.pq import TransactionStatus

SEAT_COUNT = 20_000
CURSOR_ROW_COUNT = 60
WAITER_COUNT = 4
# Clients share ACTIVE_KEY_COUNT lists and ranges, and move on so that these stay short.
ACTIVE_KEY_COUNT = 6
WRITES_PER_KEY = 16
MAX_THINK_TIME_S = 0.01
PROGRESS_TIMEOUT_S = 60

SCHEMA = f"""
CREATE TABLE recorded_lists (key int PRIMARY KEY, elements int[] NOT NULL);
CREATE TABLE recorded_ranges (key int, element int, PRIMARY KEY (key, element));
CREATE TABLE recorded_seats (seat int PRIMARY KEY, owner int);
CREATE TABLE recorded_versions (row_number int PRIMARY KEY, version int NOT NULL);
CREATE TABLE recorded_queue (key int PRIMARY KEY, grant_count int NOT NULL);
INSERT INTO recorded_seats SELECT generate_series(1, {SEAT_COUNT}), NULL;
INSERT INTO recorded_versions SELECT generate_series(1, {CURSOR_ROW_COUNT}), 0;
INSERT INTO recorded_queue VALUES (1, 0)
"""
WRITE_STATEMENTS = {
    LIST: """INSERT INTO recorded_lists VALUES (%s, ARRAY[%s::int]) ON CONFLICT (key)
             DO UPDATE SET elements = recorded_lists.elements || excluded.elements""",
    RANGE: "INSERT INTO recorded_ranges VALUES (%s, %s)",
}
READ_STATEMENTS = {
    LIST: "SELECT unnest(elements) FROM recorded_lists WHERE key = %s",
    RANGE: "SELECT element FROM recorded_ranges WHERE key = %s",
}
INCREMENT_GRANT_COUNT = (
    "UPDATE recorded_queue SET grant_count = grant_count + 1 WHERE key = 1 RETURNING grant_count"
)


def get_sqlstate(error):
    """Only a connection failure may lack a SQLSTATE. The checker rejects any other driver error."""
    if error.sqlstate is None and isinstance(error, psycopg.OperationalError):
        return CONNECTION_FAILURE_SQLSTATE
    return error.sqlstate or repr(error)


class RecordedSession:
    """One connection, whose statements and transactions are appended to the history."""

    def __init__(self, workload):
        self.workload = workload
        self.connection = workload.open_connection()
        self.locking_statements = []  # Of the open transaction.

    def run_statement(
        self, kind, text, parameters=None, lock_name=None, lock_mode=LockMode.EXCLUSIVE
    ):
        """Return the rows. A psycopg.Error is recorded and raised."""
        send_time, sqlstate = time.monotonic(), None
        try:
            cursor = self.connection.execute(text, parameters)
            return cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            sqlstate = get_sqlstate(error)
            raise
        finally:
            statement = Statement(
                text, kind, send_time, time.monotonic(), sqlstate, lock_name, lock_mode=lock_mode
            )
            self.workload.history.statements.append(statement)
            self.record_release(statement)

    def record_release(self, statement):
        is_locking = statement.lock_name is not None
        if is_locking:
            self.locking_statements.append(statement)
        if self.connection.info.transaction_status != TransactionStatus.INTRANS:
            while self.locking_statements:
                self.locking_statements.pop().release_time = (
                    statement.receive_time if is_locking else statement.send_time
                )

    @contextmanager
    def record_transaction(self):
        transaction_id = next(self.workload.transaction_ids)
        transaction = Transaction(transaction_id, time.monotonic(), 0, Outcome.ABORTED)
        try:
            yield transaction
        finally:
            transaction.end_time = time.monotonic()
            self.workload.history.transactions.append(transaction)

    def commit_transaction(self, transaction, *arguments):
        """Call run_statement with a statement that commits, and record the outcome."""
        try:
            self.run_statement(*arguments)
            transaction.outcome = Outcome.COMMITTED
        except psycopg.Error as error:
            sqlstate = get_sqlstate(error)
            if is_session_loss(sqlstate) and sqlstate != LOST_SESSION_SQLSTATE:
                transaction.outcome = Outcome.UNKNOWN
            raise

    @contextmanager
    def run_transaction(self, mode="ISOLATION LEVEL SERIALIZABLE"):
        with self.record_transaction() as transaction:
            self.run_statement(StatementKind.NONBLOCKING, f"BEGIN {mode}")
            yield transaction
            self.commit_transaction(transaction, StatementKind.COMMIT, "COMMIT")

    def roll_back_open_transaction(self):
        if self.connection.info.transaction_status != TransactionStatus.IDLE:
            self.run_statement(StatementKind.NONBLOCKING, "ROLLBACK")


class Client:
    """Repeats one kind of round on its own thread, and reconnects if its sessions end."""

    def __init__(self, workload, seed):
        self.workload = workload
        self.random = random.Random(seed)
        self.sessions = []

    def run_rounds(self, run_round):
        try:
            while not self.workload.stop_event.is_set():
                try:
                    for session in self.sessions:
                        session.roll_back_open_transaction()
                    run_round(self)
                    self.workload.round_counts[self] += 1
                except psycopg.Error:
                    if any(session.connection.closed for session in self.sessions):
                        self.close_sessions()
                self.sleep_think_time()
        finally:
            self.close_sessions()

    def get_session(self, index=0):
        while index >= len(self.sessions):
            self.sessions.append(RecordedSession(self.workload))
        return self.sessions[index]

    def close_sessions(self):
        while self.sessions:
            self.sessions.pop().connection.close()

    def sleep_think_time(self):
        time.sleep(self.random.uniform(0, MAX_THINK_TIME_S))

    def choose_key(self):
        first_key = self.workload.last_element // (2 * WRITES_PER_KEY)
        return self.random.choice([LIST, RANGE]), first_key + self.random.randrange(
            ACTIVE_KEY_COUNT
        )

    def record_write(self, transaction):
        """Return the arguments of run_statement that perform a new write."""
        key = self.choose_key()
        self.workload.last_element = element = next(self.workload.elements)
        transaction.operations.append(Write(key, element))
        lock_mode = LockMode.INSERT if key[0] == RANGE else LockMode.EXCLUSIVE
        return StatementKind.LOCKING, WRITE_STATEMENTS[key[0]], [key[1], element], key, lock_mode

    def read_key(self, transaction, key, kind):
        lock_name = key if kind == StatementKind.LOCKING else None
        rows = self.get_session().run_statement(
            kind, READ_STATEMENTS[key[0]], [key[1]], lock_name, LockMode.READ
        )
        transaction.operations.append(Read(key, tuple(element for (element,) in rows)))

    def run_read_write_transaction(self):
        session = self.get_session()
        with session.run_transaction() as transaction:
            for _ in range(self.random.randint(2, 4)):
                if self.random.random() < 0.5:
                    session.run_statement(*self.record_write(transaction))
                else:
                    self.read_key(transaction, self.choose_key(), StatementKind.LOCKING)
                self.sleep_think_time()
            # Shows that a write survives until the end of its transaction.
            self.read_key(transaction, transaction.operations[0].key, StatementKind.LOCKING)

    def run_autocommit_write(self):
        session = self.get_session()
        with session.record_transaction() as transaction:
            session.commit_transaction(transaction, *self.record_write(transaction))

    def run_snapshot_transaction(self):
        with self.get_session().run_transaction("READ ONLY") as transaction:
            for _ in range(3):
                self.read_key(transaction, self.choose_key(), StatementKind.NONBLOCKING)

    def sell_free_seat(self):
        """Only the lock from the SELECT keeps the seat free until the UPDATE."""
        session = self.get_session()
        wait_action = self.random.choice(["", " SKIP LOCKED"])
        with session.run_transaction() as transaction:
            rows = session.run_statement(
                StatementKind.LOCKING,
                """SELECT seat FROM recorded_seats WHERE seat > %s AND owner IS NULL
                   ORDER BY seat LIMIT 1 FOR UPDATE"""
                + wait_action,
                [self.workload.last_sold_seat - 10],
                "seats",
                LockMode.SKIP_LOCKED if wait_action else LockMode.EXCLUSIVE,
            )
            self.sleep_think_time()
            for (transaction.sold_seat,) in rows:
                session.run_statement(
                    StatementKind.LOCKING,
                    "UPDATE recorded_seats SET owner = %s WHERE seat = %s",
                    [transaction.transaction_id, transaction.sold_seat],
                )
                self.workload.last_sold_seat = transaction.sold_seat
            self.sleep_think_time()

    def scan_cursor(self):
        session, rows = self.get_session(), []
        with session.run_transaction("READ ONLY"):
            session.run_statement(
                StatementKind.NONBLOCKING,
                "DECLARE scan CURSOR FOR SELECT * FROM recorded_versions ORDER BY row_number",
            )
            while batch := session.run_statement(StatementKind.NONBLOCKING, "FETCH 7 FROM scan"):
                rows += batch
                self.sleep_think_time()
            self.workload.history.cursor_scans.append(CursorScan(CURSOR_ROW_COUNT, rows))

    def update_cursor_rows(self):
        text = "UPDATE recorded_versions SET version = version + 1"
        self.get_session().run_statement(StatementKind.COMMIT, text)
        self.sleep_think_time()

    def start_waiter(self, waiter, observer, grants):
        """Append the Future of the waiter's grant rank to `grants`, and return once it is queued.

        The reply that reports the wait is mirrored, so a takeover must preserve the position.
        """

        def wait_for_grant():
            with suppress(psycopg.Error):
                [(rank,)] = waiter.run_statement(
                    StatementKind.LOCKING, INCREMENT_GRANT_COUNT, None, "queue"
                )
                return rank

        waiter_pid = waiter.connection.info.backend_pid
        grant = start_call(wait_for_grant)
        # Even if the probe fails, the waiter's connection must stay open until its call has ended.
        grants.append(grant)
        probe = StatementKind.NONBLOCKING, "SELECT pg_blocking_pids(%s::int)", [waiter_pid]
        while not grant.done() and observer.run_statement(*probe) == [([],)]:
            self.sleep_think_time()
        self.sleep_think_time()

    def queue_waiters(self):
        holder, observer, *waiters = map(self.get_session, range(2 + WAITER_COUNT))
        self.random.shuffle(waiters)
        grants = []
        with ExitStack() as cleanup:
            cleanup.callback(lambda: [grant.result() for grant in grants])
            cleanup.callback(holder.roll_back_open_transaction)
            holder.run_statement(StatementKind.NONBLOCKING, "BEGIN")
            holder.run_statement(StatementKind.LOCKING, INCREMENT_GRANT_COUNT, None, "queue")
            for waiter in waiters:
                self.start_waiter(waiter, observer, grants)
        self.workload.history.lock_queues.append(LockQueue([grant.result() for grant in grants]))


CLIENT_ROUNDS = [
    *[Client.run_read_write_transaction] * 4,
    *[Client.sell_free_seat] * 3,
    *[Client.scan_cursor] * 2,
    Client.run_autocommit_write,
    Client.run_snapshot_transaction,
    Client.update_cursor_rows,
    Client.queue_waiters,
]


class RecordedWorkload:
    def __init__(self, open_connection):
        self.open_connection = open_connection
        self.history = History()
        self.stop_event = threading.Event()
        self.transaction_ids, self.elements = itertools.count(1), itertools.count(1)
        self.last_element = self.last_sold_seat = 0
        self.round_counts = Counter()
        self.client_calls = {}

    def start_clients(self):
        with self.open_connection() as connection:
            connection.execute(SCHEMA)
        for seed, run_round in enumerate(CLIENT_ROUNDS):
            client = Client(self, seed)
            self.client_calls[client] = start_call(client.run_rounds, run_round)

    def wait_for_progress(self, round_count=2):
        """Wait until every client has completed `round_count` more rounds without an error."""
        initial_counts = self.round_counts.copy()

        def have_clients_progressed():
            for call in self.client_calls.values():
                if call.done():
                    call.result()
            return all(
                self.round_counts[client] >= initial_counts[client] + round_count
                for client in self.client_calls
            )

        wait_until(have_clients_progressed, PROGRESS_TIMEOUT_S)

    def stop_clients(self):
        self.stop_event.set()
        for call in self.client_calls.values():
            call.result(timeout=PROGRESS_TIMEOUT_S)

    def read_final_state(self):
        """May be repeated, for example after a restart, before another check_history."""
        with self.open_connection() as connection:
            lists = connection.execute("SELECT key, elements FROM recorded_lists").fetchall()
            ranges = connection.execute(
                "SELECT key, array_agg(element) FROM recorded_ranges GROUP BY key"
            ).fetchall()
            owners = connection.execute("SELECT * FROM recorded_seats WHERE owner IS NOT NULL")
            self.history.final_seat_owners = dict(owners.fetchall())
        self.history.final_elements = {
            (collection, key): tuple(elements)
            for collection, rows in [(LIST, lists), (RANGE, ranges)]
            for key, elements in rows
        }


@contextmanager
def run_recorded_workload(open_connection, allowances=Allowances()):
    """`open_connection` returns a new autocommit connection. The block must heal its faults."""
    workload = RecordedWorkload(open_connection)
    try:
        workload.start_clients()
        workload.wait_for_progress()
        yield workload
        workload.wait_for_progress()
        workload.stop_clients()
    finally:
        workload.stop_event.set()
    workload.read_final_state()
    history = workload.history
    print(
        f"{len(history.statements)} statements, {len(history.transactions)} transactions, "
        f"longest stall {history.get_longest_stall_s():.3f} s, errors:",
        dict(Counter(item.sqlstate for item in history.statements if item.sqlstate)),
    )
    check_history(history, allowances)
