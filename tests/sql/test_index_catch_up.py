"""A transaction that is open at the end of CREATE INDEX CONCURRENTLY adds its rows to the index."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

ISOLATION_LEVELS = ["read committed", "serializable"]
FUNCTIONS = """
    CREATE FUNCTION add_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price + 1';
    CREATE FUNCTION add_tax(price int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT price + count(*) FROM taxes); END';
    CREATE FUNCTION count_seats(int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT count(*) FROM seats WHERE price = $1'"""


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.open_connection().execute(
        f"""CREATE TABLE seats (id int PRIMARY KEY, price int); CREATE TABLE taxes (rate int);
        INSERT INTO seats SELECT n, n FROM generate_series(1001, 4000) n; {FUNCTIONS}"""
    )
    return cluster


def open_writer(cluster, isolation, key="price", before_end=lambda writer: None):
    """Return a transaction that has inserted seats 1 to 3 before the end of a build on `key`."""
    blocker, writer, builder = (cluster.open_connection() for _ in range(3))
    blocker.execute("BEGIN; LOCK seats IN ROW EXCLUSIVE MODE")
    build = start_call(builder.execute, f"CREATE INDEX CONCURRENTLY new_index ON seats ({key})")
    cluster.wait_for_lock_waiters(1)
    writer.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    writer.execute("INSERT INTO seats VALUES (1, 7), (2, 7), (3, 7)")
    before_end(writer)
    blocker.execute("COMMIT")
    build.result(timeout=30)
    return writer


def commit_and_count(writer):
    writer.execute("COMMIT")
    return query_value(writer, "SELECT holdfast_check_table('seats')") - 3000


@pytest.mark.parametrize("isolation", ISOLATION_LEVELS)
def test_indexes_that_call_routines(cluster, isolation):
    connection = cluster.open_connection()
    connection.execute("CREATE INDEX ON seats (add_fee(price))")
    for key in ("price", "add_fee(price)", "add_tax(price)"):
        writer = open_writer(cluster, isolation, key)
        writer.execute("UPDATE seats SET price = 8 WHERE id = 1")
        assert commit_and_count(writer) == 3
        connection.execute("DROP INDEX new_index; DELETE FROM seats WHERE id <= 3")


@pytest.mark.parametrize("isolation", ISOLATION_LEVELS)
def test_stable_function_keeps_the_view_of_its_cursor(cluster, isolation):
    writer = open_writer(cluster, isolation)
    writer.execute("DECLARE counts CURSOR FOR SELECT count_seats(price) FROM seats WHERE id <= 3")
    counts = query_column(writer, "FETCH 1 FROM counts")
    writer.execute("DELETE FROM seats WHERE id = 3")
    assert counts + query_column(writer, "FETCH ALL FROM counts") == [3, 3, 3]
    assert commit_and_count(writer) == 2


def test_view_that_precedes_the_catch_up_does_not_scan_the_index(cluster):
    def declare_cursor(writer):
        writer.execute(
            "DECLARE counts CURSOR FOR SELECT count_seats(price) FROM seats WHERE id <= 3"
        )
        writer.execute("DELETE FROM seats WHERE id = 3")

    writer = open_writer(cluster, "serializable", before_end=declare_cursor)
    with pytest.raises(errors.SerializationFailure):
        writer.execute("FETCH ALL FROM counts")


@pytest.mark.parametrize("isolation", ISOLATION_LEVELS)
def test_undone_catch_up_is_repeated(cluster, isolation):
    writer = open_writer(cluster, isolation, before_end=lambda w: w.execute("SAVEPOINT start"))
    query = "SELECT count(*) FROM seats WHERE price = 7"
    assert "new_index" in str(query_column(writer, f"EXPLAIN {query}"))
    writer.execute("DELETE FROM seats WHERE id = 1")
    assert query_value(writer, query) == 2
    writer.execute("ROLLBACK TO start")
    assert query_value(writer, query) == 3
    assert commit_and_count(writer) == 3


def test_triggers_see_the_rows_of_a_statement_from_before_the_build(cluster):
    """The statement does not maintain the index, and waits at its first row for the build's end."""
    connection = cluster.open_connection()
    connection.execute(
        """CREATE FUNCTION record_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_advisory_xact_lock(1);
            BEGIN PERFORM 1 / (count(*) * 0) FROM seats WHERE price = 7;
            EXCEPTION WHEN division_by_zero THEN NULL; END;
            INSERT INTO taxes VALUES (count_seats(7));
            RETURN NEW;
        END $$;
        CREATE TRIGGER record_count BEFORE INSERT ON seats FOR EACH ROW WHEN (NEW.id > 3)
            EXECUTE FUNCTION record_count();
        SELECT pg_advisory_lock(1)"""
    )
    calls = []

    def start_insert(writer):
        statement = "INSERT INTO seats SELECT n, 7 FROM generate_series(4, 7) n"
        calls.append(start_call(writer.execute, statement))
        query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
        wait_until(lambda: query_value(connection, query) == 1)

    writer = open_writer(cluster, "read committed", before_end=start_insert)
    connection.execute("SELECT pg_advisory_unlock(1)")
    calls[0].result(timeout=30)
    assert query_column(writer, "SELECT rate FROM taxes ORDER BY rate") == [3, 4, 5, 6]
    assert commit_and_count(writer) == 7


def test_table_creation_finds_the_rows(cluster):
    writer = open_writer(cluster, "read committed")
    assert (
        writer.execute("CREATE TABLE copied AS SELECT * FROM seats WHERE price = 7").rowcount == 3
    )


def test_each_write_is_visited_once(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE FUNCTION trace_price(price int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN IF price = 7 THEN RAISE NOTICE 'key'; END IF; RETURN price; END $$"""
    )
    writer = open_writer(cluster, "read committed", "trace_price(price)")
    notices = []
    writer.add_notice_handler(notices.append)
    for _ in range(20):
        writer.execute("INSERT INTO taxes VALUES (1)")
    assert commit_and_count(writer) == 3
    assert 3 <= len(notices) < 20


def test_entries_of_a_build_in_another_zone_are_replaced(create_cluster):
    cluster = create_cluster(spares=0)
    blocker, writer, builder = (cluster.open_connection() for _ in range(3))
    builder.execute(
        """SET TIME ZONE 'Asia/Shanghai';
        CREATE TABLE runs (id int PRIMARY KEY, departure timestamptz);
        INSERT INTO runs VALUES (1, '2027-01-01'), (2, '2027-01-02'), (3, '2027-01-03')"""
    )
    blocker.execute("BEGIN; LOCK runs IN ROW EXCLUSIVE MODE")
    build = start_call(
        builder.execute, "CREATE UNIQUE INDEX CONCURRENTLY ON runs ((departure AT TIME ZONE 'CST'))"
    )
    cluster.wait_for_lock_waiters(1)
    writer.execute(
        """SET TIME ZONE 'UTC'; BEGIN; DELETE FROM runs WHERE id = 1;
        UPDATE runs SET departure = '2027-02-02' WHERE id = 2"""
    )
    blocker.execute("COMMIT")
    build.result(timeout=30)
    writer.execute("COMMIT")
    builder.execute("INSERT INTO runs VALUES (4, '2027-01-01'), (5, '2027-01-02')")
    assert query_value(builder, "SELECT holdfast_check_table('runs')") == 4


LOCAL_KEY = "((departure AT TIME ZONE 'CST'))"
LOCAL_PREDICATE = "(train) WHERE departure AT TIME ZONE 'CST' >= '2027-01-01'"


@pytest.mark.parametrize(
    "index, write, is_duplicate",
    [
        (LOCAL_KEY, "UPDATE runs SET note = 'late'; UPDATE runs SET note = 'early'", True),
        (LOCAL_KEY, "UPDATE runs SET note = 'late'; UPDATE runs SET departure = 'epoch'", False),
        (LOCAL_KEY, "UPDATE runs SET departure = 'epoch'; UPDATE runs SET note = 'late'", False),
        (LOCAL_KEY, "DELETE FROM runs; INSERT INTO runs VALUES (1, 7, '2026-12-31 19:00')", False),
        (LOCAL_PREDICATE, "UPDATE runs SET note = 'late'", True),
        (LOCAL_PREDICATE, "DELETE FROM runs", False),
    ],
)
def test_entry_of_another_zone_lasts_as_long_as_its_inputs(cluster, index, write, is_duplicate):
    blocker, writer, builder = (cluster.open_connection() for _ in range(3))
    builder.execute(
        """SET TIME ZONE 'Asia/Shanghai'; DROP TABLE IF EXISTS runs;
        CREATE TABLE runs (id int PRIMARY KEY, train int, departure timestamptz, note text);
        INSERT INTO runs VALUES (1, 7, '2027-01-01 03:00')"""
    )
    blocker.execute("BEGIN; LOCK runs IN ROW EXCLUSIVE MODE")
    build = start_call(builder.execute, f"CREATE UNIQUE INDEX CONCURRENTLY ON runs {index}")
    cluster.wait_for_lock_waiters(1)
    writer.execute(
        f"""SET TIME ZONE 'UTC'; BEGIN; {write}; INSERT INTO runs VALUES (3, 8, '2028-01-01');
        UPDATE runs SET note = 'new' WHERE id = 3"""
    )
    blocker.execute("COMMIT")
    build.result(timeout=30)
    writer.execute("COMMIT")
    insertion = "INSERT INTO runs VALUES (2, 7, '2027-01-01 03:00') ON CONFLICT DO NOTHING"
    assert builder.execute(insertion).rowcount == (not is_duplicate)
    insertion = "INSERT INTO runs VALUES (4, 8, '2028-01-01') ON CONFLICT DO NOTHING"
    assert writer.execute(insertion).rowcount == 0
