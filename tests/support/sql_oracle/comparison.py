"""Sends each request to both servers and compares the outcomes."""

import socket
import struct
from collections import Counter
from dataclasses import dataclass, field, replace

from postgres_messages import encode_message
from psycopg import pq

FIRST_USER_OID = 16384
DEFAULT_SETTINGS = "SET TimeZone = 'Europe/Berlin'; SET DateStyle = 'ISO, MDY'"


@dataclass(frozen=True)
class Outcome:
    sqlstate: str = ""
    command_tag: bytes | None = None
    columns: tuple = ()  # Name and type OID, which is FIRST_USER_OID for any user-defined type.
    rows: tuple = ()
    transaction_status: int = 0
    message: str = field(default="", compare=False)
    context: str = field(default="", compare=False)  # Of an error.


@dataclass(frozen=True)
class Tolerance:
    """The parts of an outcome that SQL leaves to the plan."""

    sorted_column_count: int | None = 0  # The leading columns that ORDER BY fixes. None for all.
    has_limit: bool = False  # Among ties, the other columns may come from any row.
    has_several_rows: bool = False  # A write may report the violation of any of its rows.

    def normalize_outcome(self, outcome):
        if self.has_several_rows and outcome.sqlstate[:2] in ("22", "23"):
            return replace(outcome, sqlstate="22 or 23")
        keys = [row[: self.sorted_column_count] for row in outcome.rows]
        return replace(outcome, rows=(keys, None if self.has_limit else Counter(outcome.rows)))


ANY_ORDER = Tolerance()
EXACT_ORDER = Tolerance(sorted_column_count=None)


def read_outcome(connection, result):
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        assert sqlstate is not None, result.error_message
        return Outcome(
            sqlstate=sqlstate.decode(),
            transaction_status=connection.transaction_status,
            message=result.error_message.decode().partition("\n")[0],
            context=(result.error_field(pq.DiagnosticField.CONTEXT) or b"").decode(),
        )
    columns = range(result.nfields)
    return Outcome(
        command_tag=result.command_status,
        columns=tuple(
            (result.fname(column), min(result.ftype(column), FIRST_USER_OID)) for column in columns
        ),
        rows=tuple(
            tuple(result.get_value(row, column) for column in columns)
            for row in range(result.ntuples)
        ),
        transaction_status=connection.transaction_status,
    )


def bind_portal(connection, query):
    """Bind `query` to the portal `c`. libpq cannot name a portal, so this uses its socket."""
    outcome = Outcome()
    with socket.socket(fileno=socket.dup(connection.socket)) as stream:
        stream.settimeout(60)
        stream.sendall(
            encode_message(b"P", "", query, suffix=bytes(2))
            + encode_message(b"B", "c", "", suffix=bytes(6))
            + encode_message(b"S")
        )
        with stream.makefile("rb") as replies:
            while True:
                message_type, size = struct.unpack("!ci", replies.read(5))
                body = replies.read(size - 4)
                if message_type == b"E":
                    fields = {item[:1]: item[1:] for item in body.decode().split("\0")}
                    outcome = Outcome(sqlstate=fields["C"], message=fields["M"])
                elif message_type == b"Z":
                    return outcome


def describe_difference(expected, actual):
    if replace(expected, rows=()) != replace(actual, rows=()):
        expected, actual = (replace(side, rows=side.rows[:3]) for side in (expected, actual))
        return f"  expected {expected}\n  actual   {actual}"
    missing_rows = list(Counter(expected.rows) - Counter(actual.rows))
    extra_rows = list(Counter(actual.rows) - Counter(expected.rows))
    if missing_rows or extra_rows:
        return f"  missing {missing_rows[:3]}\n  extra   {extra_rows[:3]}"
    return f"  expected order {expected.rows[:8]}\n  actual order   {actual.rows[:8]}"


class ServerPair:
    """One session on each server. `differences` describes each request whose outcomes differed."""

    def __init__(self, postgres_uri, holdfast_uri):
        self.uris = (postgres_uri, holdfast_uri)
        self.postgres = pq.PGconn.connect(postgres_uri.encode())
        self.holdfast = pq.PGconn.connect(holdfast_uri.encode())
        self.connections = (self.postgres, self.holdfast)
        self.differences = []
        self.counts = Counter()
        for connection in self.connections:
            connection.notice_handler = lambda notice: None
        self.compare_statement(f"SET statement_timeout = '60s'; {DEFAULT_SETTINGS}")

    def close_connections(self):
        for connection in self.connections:
            connection.finish()

    def check_indexes(self):
        """Assert that each of Holdfast's tables matches its indexes."""
        self.holdfast.exec_(b"ROLLBACK")
        result = self.holdfast.exec_(
            b"SELECT holdfast_check_table(quote_ident(tablename)::regclass)"
            b" FROM pg_tables WHERE schemaname = 'public'"
        )
        assert result.status == pq.ExecStatus.TUPLES_OK, result.error_message

    def query_postgres(self, statement):
        outcome = read_outcome(self.postgres, self.postgres.exec_(statement.encode()))
        assert not outcome.sqlstate, outcome.message
        return outcome.rows

    def compare_outcomes(self, description, get_outcome, tolerance=ANY_ORDER):
        """Call `get_outcome` with each connection, and return PostgreSQL's outcome."""
        expected, actual = map(get_outcome, self.connections)
        self.counts["statements"] += 1
        self.counts["errors"] += bool(expected.sqlstate)
        self.counts["with rows"] += bool(expected.rows)
        if tolerance.normalize_outcome(expected) != tolerance.normalize_outcome(actual):
            self.differences.append(f"{description}\n{describe_difference(expected, actual)}")
        return expected

    def compare_request(self, description, send_request, tolerance=ANY_ORDER):
        return self.compare_outcomes(
            description,
            lambda connection: read_outcome(connection, send_request(connection)),
            tolerance,
        )

    def compare_statement(self, statement, tolerance=ANY_ORDER):
        return self.compare_request(
            statement, lambda connection: connection.exec_(statement.encode()), tolerance
        )

    def compare_copy(self, query, table_name, options):
        """Compare the output of `query`, and load PostgreSQL's output into the table on both."""

        def finish_copy(connection):
            result = connection.get_result()
            assert connection.get_result() is None
            return read_outcome(connection, result)

        def copy_rows_out(connection):
            connection.exec_(f"COPY ({query}) TO STDOUT ({options})".encode())
            data = b""
            while (message := connection.get_copy_data(0))[0] >= 0:
                data += message[1]
            return replace(finish_copy(connection), rows=((data,),))

        [(expected_data,)] = self.compare_outcomes(f"COPY {query} {options}", copy_rows_out).rows

        def copy_rows_in(connection):
            connection.exec_(f"COPY {table_name} FROM STDIN ({options})".encode())
            connection.put_copy_data(expected_data)
            connection.put_copy_end()
            return finish_copy(connection)

        self.compare_outcomes(f"COPY {table_name} FROM {expected_data} {options}", copy_rows_in)

    def compare_cursor(self, description, fetch_count, tolerance):
        """Read the cursor `c` to its end, and compare the concatenated rows."""

        def fetch_all_rows(connection):
            rows = ()
            while True:
                outcome = read_outcome(connection, connection.exec_(b"FETCH %d c" % fetch_count))
                rows += outcome.rows
                if len(outcome.rows) != fetch_count:
                    return replace(outcome, rows=rows)

        self.compare_outcomes(f"FETCH {fetch_count} of {description}", fetch_all_rows, tolerance)
