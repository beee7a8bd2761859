"""The creation of a slot beside other transactions, and the publications that it streams."""

import psycopg
import pytest
from change_stream import ChangeStream, get_sqlstate
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart
from postgres_tools import query_column, query_value, start_call

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
UNDONE_WRITE = """BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT sale;
    INSERT INTO sales VALUES (1), (3); ROLLBACK TO sale"""
WAIT_S = 0.5  # For a call that may have to wait.


@pytest.fixture
def connection(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, price int); CREATE TABLE other ()")
    return connection


def start_creation(cluster, connection):
    creation = start_call(cluster.open_connection().execute, CREATE_SLOT)
    wait_until(lambda: query_column(connection, "SELECT slot_name FROM pg_replication_slots"))
    return creation


def has_ended(call):
    try:
        call.result(timeout=WAIT_S)
    except TimeoutError:
        return False
    return True


@pytest.mark.parametrize("is_publication_first", [True, False])
def test_commit_after_the_creation_is_streamed(cluster, connection, is_publication_first):
    migration, earlier, writer = (cluster.open_connection() for _ in range(3))
    publish = "BEGIN; CREATE PUBLICATION feed FOR TABLE sales"
    earlier.execute("BEGIN; INSERT INTO other DEFAULT VALUES")
    if is_publication_first:
        migration.execute(publish)
    creation = start_creation(cluster, connection)
    if not is_publication_first:
        migration.execute(publish)
    insertion = start_call(writer.execute, "BEGIN; INSERT INTO sales VALUES (1)")
    has_ended(insertion)
    migration.execute("COMMIT")
    insertion.result()
    earlier.execute("COMMIT")
    is_slot_first = has_ended(creation)
    writer.execute("COMMIT")
    creation.result()
    connection.execute("INSERT INTO sales VALUES (2)")
    with ChangeStream(cluster.uri) as stream:
        if is_slot_first:
            assert stream.read_new_rows() == [("1", None)]
        assert stream.read_new_rows() in ([("1", None)], [("2", None)])


@pytest.mark.parametrize("is_prepared", [False, True])
def test_creation_beside_only_undone_writes(cluster, connection, is_prepared):
    connection.execute("CREATE PUBLICATION feed FOR TABLE sales")
    writer = cluster.open_connection()
    writer.execute(UNDONE_WRITE)
    if is_prepared:
        writer.execute("PREPARE TRANSACTION 'sale'")
    creation = start_creation(cluster, connection)
    is_slot_first = has_ended(creation)
    writer.execute(
        "COMMIT PREPARED 'sale'" if is_prepared else "INSERT INTO sales VALUES (1); COMMIT"
    )
    creation.result()
    connection.execute("INSERT INTO sales VALUES (2)")
    with ChangeStream(cluster.uri) as stream:
        if is_slot_first and not is_prepared:
            assert stream.read_new_rows() == [("1", None)]
        assert stream.read_new_rows() in ([("1", None)], [("2", None)])


def test_creation_does_not_wait_for_its_own_undone_writes(connection):
    connection.execute(f"SET statement_timeout = '20s'; {UNDONE_WRITE}")
    connection.execute(CREATE_SLOT)


@pytest.mark.parametrize("has_written", [True, False])
def test_deadlock_with_a_creation_is_detected(cluster, connection, has_written):
    connection.execute("INSERT INTO sales VALUES (1); CREATE PUBLICATION feed FOR TABLE sales")
    writer = cluster.open_connection()
    connection.execute("BEGIN; SET LOCAL statement_timeout = '20s'; SELECT * FROM sales")
    writer.execute("BEGIN; INSERT INTO other DEFAULT VALUES" if has_written else "BEGIN")
    update = start_call(writer.execute, "UPDATE sales SET price = 1")
    cluster.wait_for_lock_waiters(1)
    assert get_sqlstate(connection.execute, CREATE_SLOT) == "40P01"
    connection.execute("ROLLBACK")
    update.result()
    assert query_value(connection, "SELECT count(*) FROM pg_replication_slots") == 0


def test_each_call_of_a_statement_counts(connection):
    drop_slot = "SELECT pg_drop_replication_slot('feed')"
    for call, sqlstate in (CREATE_SLOT, "42710"), (drop_slot, "42704"):
        assert get_sqlstate(connection.execute, f"{call} FROM generate_series(1, 2)") == sqlstate


def test_creation_obeys_lock_timeout(cluster, connection):
    writer = cluster.open_connection()
    writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    connection.execute("SET lock_timeout = '50ms'; SET statement_timeout = '20s'")
    assert get_sqlstate(connection.execute, CREATE_SLOT) == "55P03"


def test_each_operation_has_the_filters_of_its_publications(cluster, postgres_uri):
    def read_changes(uri):
        connection = psycopg.connect(uri, autocommit=True)
        connection.execute(
            """CREATE TABLE seats (id int PRIMARY KEY);
               CREATE PUBLICATION low FOR TABLE seats WHERE (id < 5)
                   WITH (publish = 'insert, update');
               CREATE PUBLICATION high FOR TABLE seats WHERE (id > 5)
                   WITH (publish = 'insert, delete');
               CREATE PUBLICATION every FOR TABLE seats WITH (publish = 'truncate')"""
        )
        connection.execute(CREATE_SLOT)
        connection.execute(
            """INSERT INTO seats VALUES (1), (2), (5), (9); UPDATE seats SET id = 8 WHERE id = 1;
               UPDATE seats SET id = 7 WHERE id = 9; DELETE FROM seats WHERE id IN (2, 7);
               TRUNCATE seats"""
        )
        with ChangeStream(uri, publications="low,high,every") as stream:
            return stream.read_transaction()

    assert read_changes(cluster.uri) == read_changes(postgres_uri)


@pytest.mark.parametrize("first_table", ["sales", "refunds"])
def test_first_write_that_a_takeover_restarts_is_streamed(cluster, connection, first_table):
    # Row 1 polls, because a statement that has released an advisory lock cannot restart.
    connection.execute(
        """CREATE TABLE refunds (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE sales;
           CREATE FUNCTION wait_for_lock(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             WHILE key = 1
               AND EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 1)
             LOOP PERFORM pg_sleep(0.01); END LOOP;
             IF key = 2 THEN PERFORM pg_advisory_xact_lock(2); END IF;
             RETURN key;
           END $$"""
    )
    connection.execute("SELECT pg_advisory_lock(2)")
    writer = cluster.open_connection()
    writer.execute("BEGIN")
    insertion = start_call(
        writer.execute,
        f"INSERT INTO {first_table} SELECT wait_for_lock(n) FROM generate_series(1, 2) n",
    )
    wait_until(lambda: query_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    # The restarted statement waits before its first row, so it has only reserved write sets.
    connection.execute("SELECT pg_advisory_lock(1)")
    kill_and_restart(cluster, "primary")
    creation = start_creation(cluster, connection)
    if first_table == "refunds":
        creation.result(timeout=60)
    connection.execute("SELECT pg_advisory_unlock_all()")
    insertion.result()
    writer.execute("INSERT INTO sales VALUES (3)")
    assert has_ended(creation) == (first_table == "refunds")
    writer.execute("COMMIT")
    creation.result()
    connection.execute("INSERT INTO sales VALUES (4)")
    with ChangeStream(cluster.uri) as stream:
        if first_table == "refunds":
            assert stream.read_new_rows() == [("3", None)]
        assert stream.read_new_rows() == [("4", None)]
