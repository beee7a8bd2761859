"""Seeded schedules in which sessions change rows while other statements wait for them."""

import select
import time
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from psycopg import pq

from sql_oracle.comparison import read_outcome
from sql_oracle.concurrent_statements import (
    ORPHAN_QUERY,
    TABLE_NAMES,
    Statement,
    StatementGenerator,
)

SESSION_COUNT = 3
SETTLE_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.002


class Connection:
    """Runs statements that may wait for a lock. `monitor` is an idle connection to the server."""

    def __init__(self, uri, monitor=None):
        self.connection = pq.PGconn.connect(uri.encode())
        self.connection.notice_handler = lambda notice: None
        self.monitor = monitor
        self.outcome = None
        [(self.pid,)] = self.run_statement("SELECT pg_backend_pid()").rows

    def run_statement(self, text):
        outcome = read_outcome(self.connection, self.connection.exec_(text.encode()))
        assert not outcome.sqlstate, f"{text}: {outcome.message}"
        return outcome

    def send_statement(self, text):
        self.connection.send_query(text.encode())

    def poll_outcome(self):
        """Return the outcome of the last statement that was sent, or None while that waits."""
        deadline = time.monotonic() + SETTLE_TIMEOUT_S
        query = f"SELECT FROM unnest(pg_blocking_pids({int(self.pid)}))"
        while time.monotonic() < deadline:
            self.connection.consume_input()
            if not self.connection.is_busy():
                if (result := self.connection.get_result()) is None:
                    return self.outcome
                self.outcome = read_outcome(self.connection, result)
            elif not select.select([self.connection.socket], [], [], POLL_INTERVAL_S)[0]:
                if self.monitor.run_statement(query).rows:
                    return None
        raise TimeoutError(f"a statement neither ended nor waited within {SETTLE_TIMEOUT_S} s")

    def cancel_statement(self):
        self.monitor.run_statement(f"SELECT pg_cancel_backend({int(self.pid)})")
        while self.connection.get_result() is not None:
            pass


@dataclass
class Session:
    name: str
    connections: list
    isolation_level: str | None = None  # None outside a transaction.
    waiting_statement: Statement | None = None
    has_cursor: bool = False
    increments: Counter = field(default_factory=Counter)  # By tag, in this transaction.

    def run_statement(self, text):
        for connection in self.connections:
            connection.run_statement(text)


class Schedule:
    """The common part. The last of `uris` is Holdfast's. `log` has every step, for a failure."""

    def __init__(self, uris, seed, isolation_levels):
        self.random = Random(seed)
        self.generator = StatementGenerator(self.random)
        self.isolation_levels = isolation_levels
        self.monitors = [Connection(uri) for uri in uris]
        self.sessions = [
            Session(name, [Connection(uri, monitor) for uri, monitor in zip(uris, self.monitors)])
            for name in "abc"[:SESSION_COUNT]
        ]
        self.increments = Counter()
        self.counts = Counter()
        self.log = []

    def close_connections(self):
        for connections in [self.monitors] + [session.connections for session in self.sessions]:
            for connection in connections:
                connection.connection.finish()

    def run_round(self, step_count):
        """Create the tables, run random steps, commit every transaction and check the tables."""
        schema = self.generator.generate_schema()
        self.log = [schema]
        self.increments.clear()
        for monitor in self.monitors:
            monitor.run_statement(schema)
        for _ in range(step_count):
            session = self.random.choice([s for s in self.sessions if not s.waiting_statement])
            if session.isolation_level is None:
                self.begin_transaction(session)
            if self.random.random() < 0.25:
                self.end_transaction(session, self.random.random() < 0.9)
            else:
                self.run_random_statement(session)
            self.poll_waiting_sessions()
        while open_sessions := [s for s in self.sessions if s.isolation_level]:
            self.end_transaction(next(s for s in open_sessions if not s.waiting_statement), True)
            self.poll_waiting_sessions()
        self.check_tables()

    def begin_transaction(self, session):
        session.isolation_level = self.random.choice(self.isolation_levels)
        # A statement that is cancelled on one server must not decide when its snapshot is taken.
        self.run_control(session, f"BEGIN ISOLATION LEVEL {session.isolation_level}; SELECT 1")

    def end_transaction(self, session, is_commit):
        self.run_control(session, "COMMIT" if is_commit else "ROLLBACK")
        if is_commit:
            self.increments += session.increments
        session.increments.clear()
        session.isolation_level, session.has_cursor = None, False

    def run_control(self, session, text):
        self.log.append(f"{session.name}> {text}")
        session.run_statement(text)

    def choose_statement(self, session, wait_actions=("",)):
        if session.has_cursor and self.random.random() < 0.5:
            return Statement(f"FETCH {self.random.choice([1, 1, 2, 'ALL'])} FROM c")
        if not session.has_cursor and self.random.random() < 0.12:
            table = self.generator.choose_table()
            query = self.generator.generate_locking_query(table, wait_actions)
            return Statement(f"DECLARE c CURSOR FOR {query.text}")
        return self.generator.generate_statement()

    def send_statement(self, session, statement):
        session.run_statement("SAVEPOINT step")
        self.log.append(f"{session.name}> {statement.text}")
        session.waiting_statement = statement
        for connection in session.connections:
            connection.send_statement(statement.text)

    def poll_outcomes(self, session):
        outcomes = [connection.poll_outcome() for connection in session.connections]
        descriptions = [
            "waits" if outcome is None else outcome.message or outcome.rows or outcome.command_tag
            for outcome in outcomes
        ]
        self.log += [f"  {session.name}: {description}" for description in descriptions]
        return outcomes

    def finish_statement(self, session, outcomes, is_kept):
        """End the statement, and undo it unless `is_kept`."""
        statement, session.waiting_statement = session.waiting_statement, None
        for connection, outcome in zip(session.connections, outcomes):
            if outcome is None:
                connection.cancel_statement()
        if not is_kept:
            self.run_control(session, "ROLLBACK TO step")
            if statement.text.startswith("FETCH"):
                self.run_control(session, "CLOSE c")
                session.has_cursor = False
            return
        session.has_cursor |= statement.text.startswith("DECLARE")
        if statement.is_increment:
            session.increments.update(tag for (tag,) in outcomes[-1].rows)

    def check_tables(self):
        holdfast = self.monitors[-1]
        assert not holdfast.run_statement(ORPHAN_QUERY).rows
        for table in TABLE_NAMES:
            holdfast.run_statement(f"SELECT holdfast_check_table('{table}')")
            for tag, amount in holdfast.run_statement(f"SELECT tag, amount FROM {table}").rows:
                assert int(amount) == self.increments[tag], f"the amount of the tag {tag}"
            contents = [
                Counter(monitor.run_statement(f"SELECT * FROM {table}").rows)
                for monitor in self.monitors
            ]
            assert contents[0] == contents[-1]


class ComparedSchedule(Schedule):
    """Runs each statement on PostgreSQL and on Holdfast, and compares the outcomes.

    The servers visit rows in different orders and queue differently. So only one statement waits at
    a time, and a statement that would wait besides, or on one server alone, is undone on both.
    """

    def __init__(self, server_uris, seed, isolation_levels):
        super().__init__(server_uris, seed, isolation_levels)
        for session in self.sessions:
            session.connections[0].run_statement("SET deadlock_timeout = '1h'")

    def run_random_statement(self, session):
        may_wait = not any(other.waiting_statement for other in self.sessions)
        self.send_statement(session, self.choose_statement(session))
        self.compare_outcomes(session, may_wait, has_waited=False)

    def poll_waiting_sessions(self):
        for session in self.sessions:
            if session.waiting_statement:
                self.compare_outcomes(session, may_wait=True, has_waited=True)

    def compare_outcomes(self, session, may_wait, has_waited):
        outcomes = expected, actual = self.poll_outcomes(session)
        if may_wait and outcomes == [None, None]:
            return
        if None in outcomes or self.is_documented_difference(session, expected, actual, has_waited):
            self.counts["undone"] += 1
            return self.finish_statement(session, outcomes, is_kept=False)
        self.counts["compared after a wait" if has_waited else "compared"] += 1
        if expected.sqlstate:
            # A statement may report the error of any of its rows.
            assert actual.sqlstate[:2] in ("23", expected.sqlstate[:2]) or (
                actual.sqlstate == "40001" and session.isolation_level == "REPEATABLE READ"
            )
        else:
            assert (actual.sqlstate, actual.command_tag) == ("", expected.command_tag)
            assert Counter(actual.rows) == Counter(expected.rows)
        self.finish_statement(session, outcomes, is_kept=not expected.sqlstate)

    @staticmethod
    def is_documented_difference(session, expected, actual, has_waited):
        statement = session.waiting_statement
        if actual.sqlstate == "40P01":
            return True  # The statement would have waited.
        if session.isolation_level == "READ COMMITTED":
            # A new row has taken the referenced key.
            return has_waited and statement.adds_reference and is_missing_reference(expected)
        if actual.sqlstate == "40001":
            return statement.takes_key and not expected.sqlstate
        return expected.sqlstate == "40001" and "FOR KEY SHARE" in expected.context


def is_missing_reference(outcome):
    return outcome.sqlstate == "23503" and "insert or update" in outcome.message


class ContendedSchedule(Schedule):
    """Runs on Holdfast alone, where any number of statements may wait or deadlock."""

    def __init__(self, holdfast_uri, seed, isolation_levels):
        super().__init__([holdfast_uri], seed, isolation_levels)

    def run_random_statement(self, session):
        wait_actions = ("", "SKIP LOCKED")
        statement = self.choose_statement(session, wait_actions)
        if self.random.random() < 0.1:
            table = self.generator.choose_table()
            statement = self.generator.generate_locking_query(table, wait_actions)
        self.send_statement(session, statement)

    def poll_waiting_sessions(self):
        """Return once every statement has ended or waits for an idle session."""
        while True:
            sessions = [session for session in self.sessions if session.waiting_statement]
            has_ended = [self.poll_session(session) for session in sessions]
            if not any(has_ended) and len(sessions) < len(self.sessions) and not self.is_running():
                return

    def is_running(self):
        """Return whether a statement has continued, because another one has released a lock."""
        return any(self.poll_session(s) for s in self.sessions if s.waiting_statement)

    def poll_session(self, session):
        outcomes = [outcome] = self.poll_outcomes(session)
        if outcome is None:
            self.counts["waits"] += 1
            return False
        assert outcome.sqlstate in ("", "23503", "23505", "40001", "40P01"), outcome.message
        assert outcome.sqlstate != "40001" or session.isolation_level == "REPEATABLE READ"
        assert len(set(outcome.rows)) == len(outcome.rows)
        self.finish_statement(session, outcomes, is_kept=not outcome.sqlstate)
        return True
