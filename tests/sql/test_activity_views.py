"""pg_stat_activity, pg_locks and pg_lock_waits, as docs/monitoring.md states them."""

import time
from contextlib import ExitStack

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call

SCHEMA = """
CREATE TABLE seats (
    train int, seat int, passenger text, fare numeric, is_paid bool, PRIMARY KEY (train, seat)
);
INSERT INTO seats SELECT n / 100, n % 100, 'p' || n, n, false FROM generate_series(0, 29999) n;
CREATE INDEX seats_passenger ON seats (passenger);
CREATE INDEX seats_fare ON seats (fare DESC);
CREATE INDEX seats_is_paid ON seats (is_paid);
CREATE USER app PASSWORD 'app password';
"""
BOOK_SEAT = "UPDATE seats SET fare = 1 WHERE train = 7 AND seat = 12"
KEYS_BY_CONDITION = {
    "train = 7 AND seat = 12": "(train, seat) = (7, 12)",
    "train = 255": "(train) = (255)",
    "train = 7 AND seat > 97": "(train, seat) >= (7, 98) AND (train) <= (7)",
    "train = 7 AND seat < 3": "(train) >= (7) AND (train, seat) < (7, 3)",
    "train BETWEEN 199 AND 200": "(train) >= (199) AND (train) <= (200)",
    "train BETWEEN 510 AND 511": "(train) >= (510) AND (train) <= (511)",
    "passenger = 'p5'": "(passenger) = (p5)",
    "passenger > 'x' AND passenger <= 'z'": "(passenger) > (x) AND (passenger) <= (z)",
    "passenger >= 'x' AND passenger < 'z'": "(passenger) >= (x) AND (passenger) < (z)",
    "passenger > 'x' AND passenger < repeat('z', 100000)": "(passenger) > (x)",
    "passenger IS NULL": "(passenger) = (null)",
    "fare > 1.5 AND fare <= 2.5": "(fare DESC) >= (2.5) AND (fare DESC) < (1.5)",
    "fare >= 1.5 AND fare < 2.5": "(fare DESC) > (2.5) AND (fare DESC) <= (1.5)",
    "is_paid > false AND is_paid <= true": "(is_paid) = (t)",
    "seat + train < 0": "all",
}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(buffer_pool="32MB")


@pytest.fixture
def connect(cluster):
    """A function that opens a connection. Stopping the cluster ends any statement that waits."""
    with ExitStack() as connections:

        def open_connection(**parameters):
            connection = cluster.open_connection(**parameters)
            connections.callback(connection.close)
            return connection

        yield open_connection
        cluster.stop_processes()


@pytest.fixture
def admin(connect):
    connection = connect()
    connection.execute(SCHEMA)
    return connection


def query_activity(observer, connection, columns):
    statement = f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s"
    return observer.execute(statement, [connection.info.backend_pid]).fetchone()


def start_waiting(observer, connection, statement, parameters=None):
    call = start_call(connection.execute, statement, parameters)
    wait_until(lambda: query_activity(observer, connection, "wait_event_type") == ("Lock",))
    return call


def test_shows_each_state(admin, connect):
    session = connect(application_name="checkout")
    columns = "usename, application_name, state, wait_event, xact_start IS NULL, query"
    identity = ("holdfast", "checkout")
    assert query_activity(admin, session, columns) == (*identity, "idle", "ClientRead", True, "")
    session.execute("BEGIN")
    expected_row = ("idle in transaction", query_value(session, "SELECT now()"))
    assert query_activity(admin, session, "state, xact_start") == expected_row
    with session.cursor().copy("COPY seats FROM STDIN"):
        assert query_activity(admin, session, "state, query") == ("active", "COPY seats FROM STDIN")
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute("SELECT 1 / 0")
    assert query_activity(admin, session, "state") == ("idle in transaction (aborted)",)
    assert query_activity(admin, admin, "state, wait_event, query") == (
        "active",
        None,
        "SELECT state, wait_event, query FROM pg_stat_activity WHERE pid = $1",
    )


def test_shows_the_last_statement_and_the_address_across_a_takeover(cluster, admin, connect):
    long_query = f"SELECT length('{'x' * 20000}')"
    scripts = [
        ["BEGIN", "SELECT 1"],
        [f"BEGIN; {BOOK_SEAT}"],
        ["BEGIN", long_query],
        ["SELECT pg_advisory_lock(1)"],
    ]
    sessions = [connect(options="-c holdfast.client_addr=forged") for _ in scripts]
    for session, script in zip(sessions, scripts):
        for statement in script:
            session.execute(statement)
    expected_rows = [(script[-1][:1024], "127.0.0.1", True) for script in scripts]
    columns = "query, client_addr, client_port > 0"
    assert [query_activity(admin, session, columns) for session in sessions] == expected_rows
    app = connect(user="app", password="app password")
    assert query_activity(app, sessions[0], "client_addr, client_port") == (None, None)

    time.sleep(2)
    sessions[0].execute("SELECT 2")
    cluster.kill_node("primary")
    rows = [query_activity(admin, session, columns) for session in sessions]
    assert rows[0][0] in ("", "SELECT 2")
    assert rows[1:] == expected_rows[1:]


def test_shows_a_statement_that_did_not_parse(admin, connect):
    session = connect()
    with pytest.raises(psycopg.errors.SyntaxError):
        session.execute("SELECT FROM FROM")
    assert query_activity(admin, session, "query") == ("SELECT FROM FROM",)
    session.pgconn.prepare(b"", b"SELECT '\xff'")
    assert query_activity(admin, session, "query") == ("SELECT FROM FROM",)


def test_shows_who_blocks_whom_across_a_takeover(cluster, admin, connect):
    holder, first, second = connect(), connect(), connect()
    holder_id, first_id, second_id = (each.info.backend_pid for each in (holder, first, second))
    holder.execute(f"BEGIN; {BOOK_SEAT}; SELECT pg_advisory_lock(-2), pg_advisory_lock(3, 4)")
    first_call = start_waiting(admin, first, BOOK_SEAT)
    second_call = start_waiting(admin, second, BOOK_SEAT.replace("12", "%s"), [12])
    statements = [
        "SELECT pid, blocking_pids, relation::text, key, query"
        " FROM pg_lock_waits JOIN pg_stat_activity USING (pid) ORDER BY waitstart",
        "SELECT classid, objid, objsubid, key FROM pg_locks WHERE locktype = 'advisory' ORDER BY 4",
        "SELECT pid FROM pg_locks WHERE NOT granted ORDER BY 1",
        "SELECT pid, locktype, relation, mode, granted FROM pg_locks"
        " WHERE pid <> pg_backend_pid() ORDER BY 1, 2, 3, 4",
        "SELECT pid, state, backend_start, xact_start, wait_event FROM pg_stat_activity"
        " WHERE pid <> pg_backend_pid() ORDER BY 1",
    ]
    results = [admin.execute(statement).fetchall() for statement in statements]
    key = "(train, seat) = (7, 12)"
    assert results[:3] == [
        [
            (first_id, [holder_id], "seats", key, BOOK_SEAT),
            (second_id, [holder_id, first_id], "seats", key, BOOK_SEAT.replace("12", "$1")),
        ],
        [(2**32 - 1, 2**32 - 2, 1, "-2"), (3, 4, 2, "3, 4")],
        [(first_id,), (second_id,)],
    ]

    cluster.kill_node("primary")
    assert [admin.execute(statement).fetchall() for statement in statements] == results

    assert query_value(admin, f"SELECT pg_cancel_backend({first_id})")
    with pytest.raises(psycopg.errors.QueryCanceled):
        first_call.result()
    assert query_column(
        admin,
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
        " WHERE state = 'idle in transaction'",
    ) == [True]
    assert second_call.result().rowcount == 1
    assert query_column(admin, "SELECT pid FROM pg_locks WHERE pid <> pg_backend_pid()") == []


def test_shows_key_ranges(admin, connect):
    reader = connect()
    keys_by_condition = {}
    for condition in KEYS_BY_CONDITION:
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        # After a locking statement, a large read takes locks too.
        reader.execute("SELECT FROM seats LIMIT 0 FOR SHARE")
        reader.execute(f"SELECT count(*) FROM seats WHERE {condition}")
        keys_by_condition[condition] = query_value(
            admin, "SELECT key FROM pg_locks WHERE key IS NOT NULL ORDER BY locktype LIMIT 1"
        )
        reader.execute("ROLLBACK")
    assert keys_by_condition == KEYS_BY_CONDITION


def test_hides_the_statements_and_keys_of_other_roles(admin, connect):
    app = connect(user="app", password="app password")
    holder, waiter = connect(), connect()
    holder.execute(f"BEGIN; {BOOK_SEAT}")
    start_waiting(admin, waiter, BOOK_SEAT)
    assert query_activity(app, waiter, "usename, state, xact_start, wait_event, query") == (
        "holdfast",
        None,
        None,
        None,
        "<insufficient privilege>",
    )
    assert query_activity(app, app, "state") == ("active",)
    list_keys = "SELECT key FROM pg_locks UNION SELECT key FROM pg_lock_waits ORDER BY 1"
    assert query_column(app, list_keys) == [None]
    admin.execute("GRANT SELECT ON seats TO app")
    assert "(train, seat) = (7, 12)" in query_column(app, list_keys)


@pytest.mark.parametrize(
    "statement, expected_text",
    [
        ("ALTER ROLE app PASSWORD 'secret'", "ALTER ROLE app PASSWORD <hidden>"),
        ("create user b PassWord/**/$x$secret$x$", "create user b PassWord <hidden>"),
        (
            "DROP ROLE app; CREATE USER b password E'secret'",
            "DROP ROLE app; CREATE USER b password <hidden>",
        ),
    ],
)
def test_hides_passwords(admin, connect, statement, expected_text):
    holder, waiter = connect(), connect()
    holder.execute("BEGIN; ALTER ROLE app LOGIN")
    start_waiting(admin, waiter, statement)
    assert query_activity(admin, waiter, "query") == (expected_text,)


def test_scan_continues_while_locks_are_released(admin, connect):
    holder = connect()
    count_locks = "SELECT count(key) FROM pg_locks WHERE locktype = 'tuple'"
    for _ in range(5):
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM seats FOR UPDATE")
        assert query_value(admin, count_locks) == 30000
        scan = start_call(query_value, admin, count_locks)
        wait_until(lambda: scan.done() or query_activity(holder, admin, "state") == ("active",))
        holder.execute("ROLLBACK")
        assert scan.result() <= 30000
        assert query_value(admin, count_locks) == 0
