"""psycopg2, which sends every value as a literal in a simple query."""

import io
from contextlib import closing

import psycopg2
import pytest
from driver_samples import (
    FAILING_STATEMENTS,
    SAMPLE_QUERY,
    SAMPLE_ROWS,
    SAMPLE_VALUES,
    convert_jsonb,
    get_error_fields,
)
from psycopg2 import errors, extras


@pytest.fixture
def connection(booking_uri):
    with closing(psycopg2.connect(booking_uri)) as connection:
        extras.register_uuid(conn_or_curs=connection)
        yield connection


def fetch_rows(connection, statement, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return [
            tuple(bytes(value) if isinstance(value, memoryview) else value for value in row)
            for row in cursor
        ]


def insert_samples(connection):
    rows = [convert_jsonb(row, extras.Json) for row in SAMPLE_ROWS]
    extras.execute_values(connection.cursor(), "INSERT INTO samples VALUES %s", rows)


def test_values_round_trip(connection):
    insert_samples(connection)
    assert fetch_rows(connection, SAMPLE_QUERY) == SAMPLE_ROWS
    for type_name, values in SAMPLE_VALUES.items():
        values = [extras.Json(value) for value in values] if type_name == "jsonb" else values
        condition = f"SELECT count(*) FROM samples WHERE {type_name}_value"
        assert fetch_rows(connection, f"{condition} IN %s", [tuple(values)]) == [(2,)]
        array = f"%s::{'bpchar' if type_name == 'char' else type_name}[]"
        assert fetch_rows(connection, f"{condition} = ANY({array})", [values]) == [(2,)]
    for seats in [[], [3, 5]]:
        rows = fetch_rows(connection, "SELECT seat FROM seats WHERE seat = ANY(%s)", [seats])
        assert rows == [(seat,) for seat in seats]


def test_errors_have_sqlstates_and_fields(connection):
    for statement, expected_sqlstate, expected_fields in FAILING_STATEMENTS:
        with pytest.raises(psycopg2.Error) as failure, connection:
            connection.cursor().execute(statement)
        assert failure.value.pgcode == expected_sqlstate
        assert get_error_fields(failure.value) == expected_fields


def test_batches(connection):
    cursor = connection.cursor()
    insert = "INSERT INTO bookings (seat) VALUES (%s)"
    extras.execute_batch(cursor, insert, [[seat] for seat in range(1, 101)] * 3)
    cursor.executemany("DELETE FROM bookings WHERE seat = %s", [[1], [2]])
    assert cursor.rowcount == 6
    update = """UPDATE seats SET passenger = changes.passenger
        FROM (VALUES %s) AS changes (seat, passenger) WHERE seats.seat = changes.seat
        RETURNING seats.*"""
    changes = [(1, "Ada"), (2, "Grace")]
    assert sorted(extras.execute_values(cursor, update, changes, fetch=True)) == changes


def test_session_characteristics_and_reset(connection):
    characteristics = """SELECT current_setting('transaction_isolation'),
        current_setting('transaction_read_only')"""
    default_isolation = fetch_rows(connection, "SHOW default_transaction_isolation")[0][0]
    connection.rollback()
    for autocommit in [False, True]:
        connection.autocommit = autocommit
        connection.set_session("REPEATABLE READ", readonly=True, deferrable=True)
        assert fetch_rows(connection, characteristics) == [("repeatable read", "on")]
        with pytest.raises(errors.ReadOnlySqlTransaction):
            connection.cursor().execute("DELETE FROM seats")
        connection.rollback()
        connection.set_session("DEFAULT", readonly="DEFAULT", deferrable="DEFAULT")
        assert fetch_rows(connection, characteristics) == [(default_isolation, "off")]
        connection.rollback()

    connection.autocommit = False
    connection.cursor().execute("SET lock_timeout = 500; PREPARE all_seats AS TABLE seats")
    connection.commit()
    connection.cursor().execute("DELETE FROM seats")
    connection.reset()
    assert fetch_rows(connection, "SHOW lock_timeout") == [("0",)]
    assert fetch_rows(connection, "SELECT count(*) FROM seats") == [(100,)]
    with pytest.raises(errors.InvalidSqlStatementName):
        connection.cursor().execute("EXECUTE all_seats")


def test_copy_round_trip(connection):
    insert_samples(connection)
    cursor = connection.cursor()
    data = io.StringIO()
    cursor.copy_to(data, "samples", sep="|", null="NULL")
    cursor.execute("TRUNCATE samples")
    cursor.copy_from(io.StringIO(data.getvalue()), "samples", sep="|", null="NULL", size=7)
    assert fetch_rows(connection, SAMPLE_QUERY) == SAMPLE_ROWS

    for options in ["CSV HEADER", "BINARY"]:
        data = io.BytesIO()
        cursor.copy_expert(f"COPY samples TO STDOUT WITH {options}", data)
        cursor.execute("TRUNCATE samples")
        cursor.copy_expert(f"COPY samples FROM STDIN WITH {options}", io.BytesIO(data.getvalue()))
        assert fetch_rows(connection, SAMPLE_QUERY) == SAMPLE_ROWS


def test_transaction_survives_takeover(connection, takeover):
    cursor = connection.cursor()
    cursor.execute("SELECT * FROM seats WHERE seat = %s FOR UPDATE", [1])
    cursor.execute("UPDATE seats SET passenger = %s WHERE seat = %s", ["Ada", 2])
    with connection.cursor("all_seats") as named_cursor:
        named_cursor.execute("SELECT seat FROM seats ORDER BY seat")
        rows = named_cursor.fetchmany(10)
        takeover.kill_primary()
        assert rows + list(named_cursor) == [(seat,) for seat in range(1, 101)]
    assert fetch_rows(connection, "SELECT passenger FROM seats WHERE seat = 2") == [("Ada",)]
    cursor.execute("UPDATE seats SET passenger = %s WHERE seat = %s", ["Grace", 1])
    connection.commit()
    takeover.check_commit()
