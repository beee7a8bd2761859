"""No DDL statement lets a transaction commit without its deferred foreign key checks."""

import psycopg
import pytest

SCHEMA = """
    CREATE SCHEMA sales;
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE TABLE sales.bookings (id int, class class, note text);
    CREATE UNIQUE INDEX booking_key ON sales.bookings (id, class);
    CREATE TABLE tickets (id int PRIMARY KEY, booking_id int, class class DEFAULT 'first',
        CONSTRAINT booked FOREIGN KEY (booking_id, class) REFERENCES sales.bookings (id, class)
        INITIALLY DEFERRED);
    INSERT INTO sales.bookings VALUES (1, 'first');
    INSERT INTO tickets VALUES (1, 1)"""
CHILD_WRITES = ["INSERT INTO tickets VALUES (2, 404)", "UPDATE tickets SET booking_id = 404"]
PARENT_WRITES = ["DELETE FROM sales.bookings", "UPDATE sales.bookings SET id = 2"]
REFUSED_STATEMENTS = [
    "ALTER TABLE tickets DROP CONSTRAINT booked",
    "ALTER TABLE tickets DROP booking_id",
    "ALTER TABLE tickets ALTER booking_id TYPE bigint",
    "ALTER TABLE sales.bookings ALTER id TYPE int USING id + 1",
    "ALTER TABLE sales.bookings DROP id CASCADE",
    "DROP INDEX sales.booking_key CASCADE",
    "DROP TABLE sales.bookings CASCADE",
    "DROP SCHEMA sales CASCADE",
    "DROP TYPE class CASCADE",
    "TRUNCATE sales.bookings CASCADE",
]
CHILD_REMOVALS = ["DROP TABLE tickets", "DROP TABLE tickets, sales.bookings", "TRUNCATE tickets"]
ACCEPTED_STATEMENTS = [
    "ALTER TABLE tickets DROP CONSTRAINT tickets_pkey",
    "ALTER TABLE tickets ALTER id TYPE text",
    "ALTER TABLE tickets ADD token uuid DEFAULT gen_random_uuid()",
    "ALTER TABLE tickets RENAME CONSTRAINT booked TO reserved",
    "ALTER TABLE tickets VALIDATE CONSTRAINT booked",
    "ALTER TABLE tickets SET SCHEMA sales",
    "ALTER TABLE sales.bookings ADD PRIMARY KEY (id)",
    "CREATE INDEX ON tickets (booking_id)",
]


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(SCHEMA + "; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED")
        yield connection
        connection.rollback()


def get_sqlstate(connection, write, statement):
    connection.execute("SAVEPOINT unchanged")
    try:
        connection.execute(f"{write}; {statement}; SET CONSTRAINTS ALL IMMEDIATE")
        return None
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        connection.execute("ROLLBACK TO unchanged")


@pytest.mark.parametrize("write", CHILD_WRITES + PARENT_WRITES)
def test_ddl_is_refused_or_keeps_the_check(connection, write):
    expected = (
        dict.fromkeys(REFUSED_STATEMENTS, "55006")
        | dict.fromkeys(CHILD_REMOVALS, "55006" if write in CHILD_WRITES else None)
        | dict.fromkeys(ACCEPTED_STATEMENTS, "23503")
    )
    assert {text: get_sqlstate(connection, write, text) for text in expected} == expected


def test_ddl_is_accepted_once_the_checks_have_run(connection):
    write = "INSERT INTO tickets VALUES (2, 1); SET CONSTRAINTS booked IMMEDIATE"
    assert get_sqlstate(connection, write, "ALTER TABLE tickets DROP CONSTRAINT booked") is None
