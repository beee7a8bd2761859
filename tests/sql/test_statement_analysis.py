"""What a statement of the extended protocol resolves, and locks, when it is parsed."""

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call

LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]


@pytest.fixture
def open_connection(server_uris):
    connections = []

    def open_new_connection():
        connections.append(psycopg.connect(server_uris[1], autocommit=True, prepare_threshold=None))
        return connections[-1]

    open_new_connection().execute(
        """DROP TABLE IF EXISTS trips; CREATE TABLE trips (id int PRIMARY KEY, departure date);
        INSERT INTO trips VALUES (1)"""
    )
    yield open_new_connection
    for connection in connections:
        connection.close()


def test_now_literal_is_the_transaction_time(open_connection):
    statement = "SELECT timestamptz 'now' = now(), date 'today' = current_date WHERE %s"
    assert open_connection().execute(statement, [True]).fetchall() == [(True, True)]


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize(
    "statement, expected_text",
    [
        ("UPDATE trips SET departure = %s RETURNING departure", "2030-01-01 10:30:00"),
        ("SELECT coalesce(arrival, %s) FROM trips", "2030-01-01 10:30:00"),
        ("SELECT coalesce(departure, %s) FROM trips", "2030-01-01 10:30:00"),
    ],
)
def test_parse_waits_for_a_migration(open_connection, level, statement, expected_text):
    migration, client = open_connection(), open_connection()
    migration.execute(
        "BEGIN; ALTER TABLE trips ALTER departure TYPE timestamp, ADD arrival timestamp"
    )
    client.execute(f"BEGIN ISOLATION LEVEL {level}")
    call = start_call(client.execute, statement, ["2030-01-01 10:30"])
    observer = open_connection()
    wait_until(lambda: query_value(observer, "SELECT count(*) FROM pg_lock_waits") == 1)
    migration.execute("COMMIT")
    assert str(call.result(timeout=10).fetchone()[0]) == expected_text


def test_prepared_statement_keeps_its_table_lock(open_connection):
    migration, client = open_connection(), open_connection()
    client.execute("BEGIN")
    client.pgconn.prepare(b"find", b"SELECT * FROM trips")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        migration.execute("BEGIN; LOCK trips NOWAIT")


@pytest.mark.parametrize("id_count", [1, 100_000])
@pytest.mark.parametrize("begin_statement", ["", "BEGIN READ ONLY"])
def test_snapshot_reader_waits_for_no_lock(open_connection, begin_statement, id_count):
    migration, client = open_connection(), open_connection()
    migration.execute("BEGIN; ALTER TABLE trips ADD note text")
    client.execute("SET lock_timeout = '1s'")
    client.execute(begin_statement)
    cursor = client.execute("SELECT * FROM trips WHERE id = ANY(%s)", [[*range(1, id_count + 1)]])
    assert cursor.fetchall() == [(1, None)]


def test_copy_locks_its_table_before_the_first_row(open_connection):
    migration, client = open_connection(), open_connection()
    with client.cursor().copy("COPY trips FROM STDIN"):
        with pytest.raises(psycopg.errors.LockNotAvailable):
            migration.execute("BEGIN; LOCK trips IN SHARE MODE NOWAIT")


def test_execution_uses_the_inferred_parameter_type(open_connection):
    """A new primary knows only that type."""
    result = open_connection().pgconn.exec_params(b"SELECT pg_typeof($1), $1 = 5", [b"5"])
    assert result.get_value(0, 0) == b"integer"
