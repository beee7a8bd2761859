"""Scenarios in which one session transfers a large value several times."""

from collections.abc import Callable
from functools import partial

from holdfast_tools.cluster import Connection
from holdfast_tools.stalls.probe import Measurement, Scenario, check_equal

VALUE_SIZE = 30_000_000
TRANSFER_COUNT = 3


def send_parameter(session: Connection, value: str) -> None:
    check_equal(session.execute("SELECT length(%s)", [value]).fetchone(), (len(value),))


def send_query_text(session: Connection, value: str) -> None:
    statement = f"SELECT length('{value}')".encode()
    check_equal(session.execute(statement).fetchone(), (len(value),))


def prepare_query_text(session: Connection, value: str) -> None:
    statement = f"SELECT length('{value}') + %s".encode()
    check_equal(session.execute(statement, [0]).fetchone(), (len(value),))


def insert_row(session: Connection, value: str) -> None:
    check_equal(session.execute("INSERT INTO subject VALUES (%s)", [value]).rowcount, 1)


def update_row(session: Connection, value: str) -> None:
    check_equal(session.execute("UPDATE subject SET body = %s", [value]).rowcount, 1)


def select_row(session: Connection, value: str) -> None:
    check_equal(session.execute("SELECT body FROM subject").fetchall(), [(value,)])


def copy_row_in(session: Connection, value: str) -> None:
    cursor = session.cursor()
    with cursor.copy("COPY subject FROM STDIN") as copy:
        copy.write(value + "\n")
    check_equal(cursor.rowcount, 1)


def copy_row_out(session: Connection, value: str) -> None:
    with session.cursor().copy("COPY subject TO STDOUT") as copy:
        check_equal(b"".join(copy).decode(), value + "\n")


def run_transfers(
    transfer_value: Callable[[Connection, str], None], measurement: Measurement
) -> None:
    value = "x" * measurement.scale_count(VALUE_SIZE)
    with measurement.cluster.open_connection() as session:
        session.execute(f"CREATE TABLE subject AS SELECT repeat('x', {len(value)}) body".encode())
        with measurement.measure_stalls():
            for _ in range(TRANSFER_COUNT):
                transfer_value(session, value)


SCENARIOS: dict[str, Scenario] = {
    "large-parameter": partial(run_transfers, send_parameter),
    "large-query": partial(run_transfers, send_query_text),
    "large-prepare": partial(run_transfers, prepare_query_text),
    "large-result": partial(run_transfers, select_row),
    "large-copy-out": partial(run_transfers, copy_row_out),
    "large-insert": partial(run_transfers, insert_row),
    "large-update": partial(run_transfers, update_row),
    "large-copy-in": partial(run_transfers, copy_row_in),
}
