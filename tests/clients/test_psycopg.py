"""psycopg 3 and its connection pool."""

from datetime import datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import psycopg
import pytest
from driver_samples import (
    FAILING_STATEMENTS,
    SAMPLE_QUERY,
    SAMPLE_ROWS,
    SAMPLE_VALUES,
    convert_jsonb,
    get_error_fields,
)
from postgres_tools import query_column, query_value, start_call
from psycopg import errors
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb
from psycopg_pool import ConnectionPool


@pytest.fixture
def connection(booking_uri):
    with psycopg.connect(booking_uri) as connection:
        yield connection


@pytest.fixture
def other_connection(booking_uri):
    with psycopg.connect(booking_uri) as connection:
        yield connection


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_values_round_trip(connection, placeholder):
    placeholders = ", ".join([placeholder] * len(SAMPLE_VALUES))
    connection.cursor().executemany(
        f"INSERT INTO samples VALUES ({placeholders})",
        [convert_jsonb(row, Jsonb) for row in SAMPLE_ROWS],
    )
    for is_binary in [False, True]:
        cursor = connection.execute(SAMPLE_QUERY, binary=is_binary)
        assert cursor.fetchall() == SAMPLE_ROWS
    for type_name, values in SAMPLE_VALUES.items():
        if type_name == "char":
            values = [value.rstrip() for value in values]
        parameters = [Jsonb(value) for value in values] if type_name == "jsonb" else values
        condition = f"SELECT count(*) FROM samples WHERE {type_name}_value"
        assert connection.execute(f"{condition} = {placeholder}", parameters[:1]).fetchone() == (1,)
        cursor = connection.execute(f"{condition} = ANY({placeholder})", [parameters])
        assert cursor.fetchone() == (2,)


def test_description_has_types_and_modifiers(connection):
    description = connection.execute("SELECT * FROM bookings NATURAL JOIN seats").description
    assert [tuple(column)[:6] for column in description] == [
        ("seat", 23, None, 4, None, None),
        ("booking_id", 20, None, 8, None, None),
        ("fare", 1700, None, None, 8, 2),
        ("note", 25, None, None, None, None),
        ("passenger", 1043, 40, None, None, None),
    ]
    assert TypeInfo.fetch(connection, "uuid").array_oid == 2951
    assert TypeInfo.fetch(connection, "hstore") is None


def test_catalog_name_as_a_parameter(connection):
    query = "SELECT relkind FROM pg_class WHERE oid = %s::regclass"
    assert connection.execute(query, ["public.seats"]).fetchone() == ("r",)
    with pytest.raises(errors.UndefinedTable):
        connection.execute(query, ["absent_table"])


@pytest.mark.parametrize(
    "statement",
    [
        "SET transaction_timeout = 1000",
        "DECLARE pages SCROLL CURSOR FOR SELECT 1",
        "DECLARE pages CURSOR FOR SELECT 1; MOVE ABSOLUTE 1 FROM pages",
    ],
)
def test_unsupported_feature_is_refused(cluster, statement):
    with cluster.open_connection() as connection, pytest.raises(errors.FeatureNotSupported):
        connection.execute(statement)


def test_startup_settings_become_the_reset_values(uri):
    options = r"-c TimeZone=Europe/Berlin --lock-timeout=2s -c search_path=pg_catalog,\ public"
    with psycopg.connect(uri, options=options, application_name="web") as connection:
        assert connection.info.server_version // 10_000 == 15
        connection.execute("SET TIME ZONE 'Asia/Tokyo'; SET application_name = 'batch'")
        assert connection.info.timezone == ZoneInfo("Asia/Tokyo")
        connection.execute("RESET ALL")
        assert query_value(connection, "SHOW lock_timeout") == "2s"
        for name, expected_value in {
            "application_name": "web",
            "client_encoding": "UTF8",
            "DateStyle": "ISO, MDY",
            "default_transaction_read_only": "off",
            "in_hot_standby": "off",
            "integer_datetimes": "on",
            "IntervalStyle": "postgres",
            "server_encoding": "UTF8",
            "standard_conforming_strings": "on",
            "TimeZone": "Europe/Berlin",
        }.items():
            assert connection.info.parameter_status(name) == expected_value
        value = query_value(connection, "SELECT timestamptz '2024-07-01 12:00'")
        assert value == datetime(2024, 7, 1, 12, tzinfo=ZoneInfo("Europe/Berlin"))
    psycopg.connect(uri, target_session_attrs="read-write").close()


def test_errors_have_sqlstates_and_fields(connection):
    for statement, expected_sqlstate, expected_fields in FAILING_STATEMENTS:
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(statement)
        assert failure.value.sqlstate == expected_sqlstate
        assert get_error_fields(failure.value) == expected_fields
        with pytest.raises(errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    connection.read_only = True
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute("DELETE FROM seats")


def test_nested_transactions_and_automatic_prepared_statements(connection):
    upsert = """INSERT INTO seats VALUES (%s, %s)
        ON CONFLICT (seat) DO UPDATE SET passenger = excluded.passenger RETURNING seat"""
    for seat in range(95, 115):
        with connection.transaction(force_rollback=seat == 105):
            assert connection.execute(upsert, [seat, f"passenger {seat}"]).fetchone() == (seat,)
            with pytest.raises(errors.UniqueViolation), connection.transaction():
                connection.execute("INSERT INTO seats VALUES (%s)", [1])
    assert query_value(connection, "SELECT count(passenger) FROM seats") == 19


def test_small_integer_parameters_use_indexes(connection):
    connection.execute("INSERT INTO bookings (seat) SELECT 1 FROM generate_series(1, 5000)")
    plan = connection.execute("EXPLAIN SELECT * FROM bookings WHERE booking_id = %s", [7])
    assert "Index Scan using bookings_pkey" in plan.fetchone()[0]
    cursor = connection.execute("SELECT seat FROM seats ORDER BY 1 LIMIT %s OFFSET %s", ["1", 4])
    assert cursor.fetchall() == [(5,)]


def test_pipeline_is_one_implicit_transaction(connection):
    connection.autocommit = True
    insert = "INSERT INTO bookings (seat) VALUES (%s) RETURNING fare"
    with pytest.raises(errors.ForeignKeyViolation), connection.pipeline() as pipeline:
        assert connection.execute(insert, [1]).fetchone() == (Decimal("10.00"),)
        pipeline.sync()
        for seat in [2, 999]:
            connection.execute(insert, [seat])
    with pytest.raises(errors.DivisionByZero):
        connection.execute("INSERT INTO bookings (seat) VALUES (4); SELECT 1 / 0")
    assert query_column(connection, "SELECT seat FROM bookings") == [1]


@pytest.mark.parametrize("is_binary", [False, True])
def test_server_side_cursor(connection, is_binary):
    with connection.cursor("free_seats", binary=is_binary, withhold=True) as cursor:
        cursor.execute("SELECT seat FROM seats WHERE seat > %s ORDER BY seat", [90])
        assert cursor.description[0].name == "seat"
        assert cursor.fetchmany(2) == [(91,), (92,)]
        cursor.scroll(3)
        connection.commit()
        assert cursor.fetchone() == (96,)
        cursor.scroll(2)
        assert list(cursor) == [(99,), (100,)]


@pytest.mark.parametrize("copy_format", ["text", "binary"])
def test_copy_round_trip(connection, copy_format):
    type_names = ["text" if name in ("char", "varchar") else name for name in SAMPLE_VALUES]
    cursor = connection.cursor()
    with cursor.copy(f"COPY samples FROM STDIN (FORMAT {copy_format})") as copy:
        copy.set_types(type_names)
        for row in SAMPLE_ROWS:
            copy.write_row(convert_jsonb(row, Jsonb))
    assert cursor.rowcount == len(SAMPLE_ROWS)
    with cursor.copy(f"COPY ({SAMPLE_QUERY}) TO STDOUT (FORMAT {copy_format})") as copy:
        copy.set_types(type_names)
        assert list(copy.rows()) == SAMPLE_ROWS


def test_exception_in_the_application_aborts_copy(connection):
    connection.autocommit = True
    with pytest.raises((errors.QueryCanceled, KeyError)):
        with connection.cursor().copy("COPY seats (seat) FROM STDIN") as copy:
            copy.write_row([101])
            raise KeyError
    assert query_value(connection, "SELECT max(seat) FROM seats") == 100


def test_lock_conflicts(connection, other_connection):
    lock = "SELECT seat FROM seats WHERE seat = %s FOR UPDATE"
    other_connection.execute(lock, [1])
    for setting, suffix, expected_error in [
        ("lock_timeout = 0", "NOWAIT", errors.LockNotAvailable),
        ("lock_timeout = '20ms'", "", errors.LockNotAvailable),
        ("statement_timeout = '200ms'", "", errors.QueryCanceled),
    ]:
        with pytest.raises(expected_error), connection.transaction():
            connection.execute(f"SET LOCAL {setting}")
            connection.execute(f"{lock} {suffix}", [1])

    connection.execute(lock, [2])
    calls = [
        start_call(connection.execute, lock, [1]),
        start_call(other_connection.execute, lock, [2]),
    ]
    assert {type(call.exception(timeout=60)) for call in calls} == {
        errors.DeadlockDetected,
        type(None),
    }


def test_repeatable_read_reports_a_concurrent_update(connection, other_connection):
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    connection.execute("SELECT * FROM seats")
    other_connection.execute("UPDATE seats SET passenger = 'Ada' WHERE seat = 1")
    other_connection.commit()
    with pytest.raises(errors.SerializationFailure):
        connection.execute("UPDATE seats SET passenger = 'Grace' WHERE seat = 1")


def test_pool(booking_uri):
    with ConnectionPool(booking_uri) as pool:
        for seat in range(1, 11):
            with pool.connection() as connection:
                connection.execute("INSERT INTO bookings (seat) VALUES (%s)", [seat])
        pool.check()
        with pool.connection() as connection:
            assert query_value(connection, "SELECT sum(seat) FROM bookings") == 55
        assert "connections_lost" not in pool.get_stats()


def test_transaction_survives_takeover(connection, takeover):
    update = "UPDATE seats SET passenger = %s WHERE seat = %s"
    connection.execute("SELECT * FROM seats WHERE seat = %s FOR UPDATE", [1])
    connection.execute(update, ["Ada", 2], prepare=True)
    with connection.cursor("all_seats", binary=True) as cursor:
        cursor.execute("SELECT seat FROM seats WHERE seat >= %s ORDER BY seat", [1])
        rows = cursor.fetchmany(10)
        takeover.kill_primary()
        assert rows + cursor.fetchall() == [(seat,) for seat in range(1, 101)]
    assert query_value(connection, "SELECT passenger FROM seats WHERE seat = 2") == "Ada"
    connection.execute(update, ["Grace", 1], prepare=True)
    connection.commit()
    takeover.check_commit()


def test_copy_survives_takeover(connection, takeover):
    connection.execute("UPDATE seats SET passenger = 'Grace' WHERE seat = 1")
    connection.execute("UPDATE seats SET passenger = 'Ada' WHERE seat = 2")
    # Each half spans several requests, and the takeover falls within a row.
    data = "".join(f"50\t{index:0100}\n" for index in range(10_001))
    with connection.cursor().copy("COPY bookings (seat, note) FROM STDIN") as copy:
        copy.write(data[: len(data) // 2])
        takeover.kill_primary()
        copy.write(data[len(data) // 2 :])
    connection.commit()
    takeover.check_commit()
    notes = query_column(connection, "SELECT note::int FROM bookings ORDER BY booking_id")
    assert notes == list(range(10_001))


def test_server_side_cursor_closes_without_a_query(connection):
    cursor = connection.cursor("unused")
    connection.execute("SELECT 1")
    cursor.close()
    assert query_column(connection, "SELECT 1") == [1]
