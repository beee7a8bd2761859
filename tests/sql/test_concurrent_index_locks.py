"""Concurrent DDL keeps its last lock until it commits, and a drop waits for every scan."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

CHEAP_SEATS = "SELECT price FROM seats WHERE price BETWEEN 1 AND 20 ORDER BY price"
INDEX_LOCKS = "SELECT mode FROM pg_locks WHERE relation = 'by_price'::regclass"
HANDLED_ERROR = "BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END"
# The trigger stops at an advisory lock, after its handler has run.
PAUSED_TRIGGER = """
    CREATE FUNCTION pause_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('test.is_nested', true) = 'on' THEN RETURN; END IF;
        PERFORM set_config('test.is_nested', 'on', true);
        {};
        PERFORM pg_advisory_xact_lock(1);
    END $$;
    CREATE EVENT TRIGGER pause_ddl ON ddl_command_end EXECUTE FUNCTION pause_ddl()"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


@pytest.fixture
def connection(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE seats (id int PRIMARY KEY, price int, note text);
        CREATE INDEX by_price ON seats (price);
        INSERT INTO seats SELECT n, n FROM generate_series(1, 5000) n;
        CREATE TABLE trains (id int PRIMARY KEY, name text);
        CREATE INDEX by_name ON trains (name)"""
    )
    return connection


@pytest.mark.parametrize(
    "action",
    [
        HANDLED_ERROR,
        """BEGIN CREATE INDEX CONCURRENTLY ON trains (id);
           EXCEPTION WHEN active_sql_transaction THEN NULL; END""",
    ],
    ids=["handler", "nested_build"],
)
@pytest.mark.parametrize(
    "ddl, blocked_statement",
    [
        ("CREATE INDEX CONCURRENTLY ON seats (note)", "INSERT INTO seats VALUES (0, 0, 'new')"),
        ("DROP INDEX CONCURRENTLY by_price", f"BEGIN; {CHEAP_SEATS}"),
    ],
    ids=["create", "drop"],
)
def test_event_trigger_keeps_the_lock(cluster, connection, action, ddl, blocked_statement):
    connection.execute(PAUSED_TRIGGER.format(action))
    connection.execute("SELECT pg_advisory_lock(1)")
    migration, user = cluster.open_connection(), cluster.open_connection()
    migration.execute("SET default_transaction_isolation = 'read committed'")
    call = start_call(migration.execute, ddl)
    query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    wait_until(lambda: query_value(connection, query) == 1)
    user.execute("SET lock_timeout = '100ms'")
    with pytest.raises(errors.LockNotAvailable):
        user.execute(blocked_statement)
    connection.execute("SELECT pg_advisory_unlock(1)")
    call.result(timeout=30)


def test_failed_build_releases_its_lock_with_its_savepoint(cluster, connection):
    """The last round finds the duplicate, under the lock."""
    writer, migration = cluster.open_connection(), cluster.open_connection()
    writer.execute("BEGIN; INSERT INTO seats VALUES (0, 1)")
    migration.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT build")
    call = start_call(migration.execute, "CREATE UNIQUE INDEX CONCURRENTLY ON seats (price)")
    cluster.wait_for_lock_waiters(1)
    writer.execute("COMMIT")
    with pytest.raises(errors.UniqueViolation):
        call.result(timeout=30)
    migration.execute("ROLLBACK TO build")
    connection.execute("BEGIN; LOCK seats NOWAIT; COMMIT")


def test_drop_of_two_indexes_waits_for_a_later_reader_of_the_first(cluster, connection):
    blocker, reader, migration = (cluster.open_connection() for _ in range(3))
    blocker.execute("BEGIN; SELECT FROM trains")
    call = start_call(migration.execute, "DROP INDEX CONCURRENTLY by_price, by_name")
    query = "SELECT count(*) FROM pg_locks WHERE relation = 'trains'::regclass AND NOT granted"
    wait_until(lambda: query_value(connection, query) == 1)
    reader.execute(f"BEGIN; DECLARE prices CURSOR FOR {CHEAP_SEATS}")
    prices = query_column(reader, "FETCH 2 FROM prices")
    blocker.execute("COMMIT")
    query = query.replace("trains", "by_price")
    wait_until(lambda: call.done() or query_value(connection, query) == 1)
    assert not call.done()
    assert prices + query_column(reader, "FETCH ALL FROM prices") == list(range(1, 21))
    reader.execute("COMMIT")
    call.result(timeout=30)


@pytest.mark.parametrize(
    "statement",
    [
        f"CREATE TABLE copied AS {CHEAP_SEATS}",
        f"CREATE MATERIALIZED VIEW copied AS {CHEAP_SEATS}",
        "REFRESH MATERIALIZED VIEW cheap_seats",
    ],
)
def test_query_of_ddl_locks_its_index(connection, statement):
    connection.execute(f"CREATE MATERIALIZED VIEW cheap_seats AS {CHEAP_SEATS}")
    connection.execute(f"BEGIN; {statement}")
    modes = query_column(connection, INDEX_LOCKS)
    assert "AccessShareLock" in modes


@pytest.mark.parametrize(
    "removal, restoration",
    [
        ("UPDATE seats SET price = 0 WHERE id = 7", "UPDATE seats SET price = 7 WHERE id = 7"),
        ("DELETE FROM seats WHERE id = 7", "INSERT INTO seats VALUES (7, 7)"),
    ],
)
def test_write_that_outlasts_a_drop_finds_no_duplicate(cluster, connection, removal, restoration):
    """The holder's new plan leaves the entry that the waiter's old plan inserts again."""
    first_writer, holder, waiter, dropper = (cluster.open_connection() for _ in range(4))

    def wait_until_blocked(statement):
        query = f"SELECT wait_event_type FROM pg_stat_activity WHERE query = '{statement}'"
        wait_until(lambda: query_column(connection, query) == ["Lock"])

    first_writer.execute("BEGIN; DELETE FROM seats WHERE id = 1")
    drop = start_call(dropper.execute, "DROP INDEX CONCURRENTLY by_price")
    wait_until_blocked("DROP INDEX CONCURRENTLY by_price")
    holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE seats SET note = '' WHERE id = 7")
    waiter.execute("SET default_transaction_isolation = 'read committed'")
    write = start_call(waiter.execute, restoration)
    wait_until_blocked(restoration)
    first_writer.execute("COMMIT")
    drop.result()
    holder.execute(f"{removal}; COMMIT")
    assert write.result().rowcount == 1
    assert query_value(connection, "SELECT price FROM seats WHERE id = 7") == 7
