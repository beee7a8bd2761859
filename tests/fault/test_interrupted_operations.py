"""A takeover in the middle of an operation does not change its result."""

from contextlib import contextmanager

import psycopg
import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from holdfast_tools.cluster import wait_until
from large_table import LargeTable, make_payload
from node_tools import FULL_SUITE_ONLY, make_case
from postgres_tools import query_column, query_value, start_call
from recorded_workload import run_recorded_workload

# The table has 3,000 pages and the buffer pool 1,024. One read loads at most 12 pages, so a pass
# over the table needs more than 160 reads.
TABLE_SIZE_MIB = 24
COMPLETED_READ_COUNT = 100
RESULT_TIMEOUT_S = 60
INCREMENT_VERSIONS = "UPDATE large SET version = version + 1"


@pytest.fixture
def table(create_cluster, monkeypatch):
    """A LargeTable beside the recorded workload. Its whole content is checked after the test."""
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="8MB")
    large_table = LargeTable(cluster, TABLE_SIZE_MIB)
    with run_recorded_workload(cluster.open_connection):
        yield large_table
    large_table.check_content()


@pytest.fixture
def connection(table):
    with table.cluster.open_connection() as new_connection:
        yield new_connection


@contextmanager
def kill_primary_during_scan(cluster):
    """The block starts a pass over the table. The primary is then killed part-way through it.

    The primary completes COMPLETED_READ_COUNT reads and no more, so the pass is in progress at the
    kill however fast the machine is.
    """
    primary = cluster.find_node("primary")
    with inject_disk_fault(
        primary, Operation.READ, STALL, COMPLETED_READ_COUNT
    ) as wait_until_triggered:
        yield
        wait_until_triggered()
        assert cluster.kill_node("primary") == primary


def run_with_takeover(cluster, function, *arguments):
    """Return the result of a call that passes over the table."""
    epoch = cluster.fetch_pair().epoch
    with kill_primary_during_scan(cluster):
        call = start_call(lambda: (function(*arguments), cluster.fetch_pair().epoch))
    result, completion_epoch = call.result(RESULT_TIMEOUT_S)
    assert completion_epoch > epoch, "the call completed before the takeover"
    return result


@pytest.mark.parametrize(
    "isolation_level", ["SERIALIZABLE", make_case("READ COMMITTED", is_default=False)]
)
def test_update(table, connection, isolation_level):
    connection.execute(f"SET default_transaction_isolation = '{isolation_level}'")
    cursor = run_with_takeover(
        table.cluster, connection.execute, f"{INCREMENT_VERSIONS} RETURNING key, version"
    )
    assert sorted(cursor.fetchall()) == [(key, 1) for key in table.keys]
    table.increment_expected_versions()


def test_copy_from_client(table, connection):
    new_rows = [(key + 1, 7, make_payload(key + 1)) for key in table.keys[::4]]

    def copy_rows():
        cursor = connection.cursor()
        with cursor.copy("COPY large FROM STDIN") as copy:
            for row in new_rows:
                copy.write_row(row)
        return cursor.rowcount

    assert run_with_takeover(table.cluster, copy_rows) == len(new_rows)
    table.expected_rows = sorted(table.expected_rows + new_rows)


@FULL_SUITE_ONLY
def test_copy_to_client(table, connection):
    def copy_rows():
        with connection.cursor().copy("COPY large TO STDOUT") as copy:
            copy.set_types(["int4", "int4", "text"])
            return list(copy.rows())

    table.check_rows(run_with_takeover(table.cluster, copy_rows))


def test_create_index(table, connection):
    run_with_takeover(table.cluster, connection.execute, "CREATE UNIQUE INDEX ON large (payload)")
    statement = "SELECT key FROM large WHERE payload >= 'row' ORDER BY payload"
    assert "large_payload_idx" in "".join(query_column(connection, f"EXPLAIN {statement}"))
    assert query_column(connection, statement) == sorted(table.keys, key=make_payload)
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO large VALUES (1, 0, %s)", [make_payload(0)])


@pytest.mark.parametrize(
    "rollback", ["ROLLBACK", make_case("ROLLBACK TO before_update; COMMIT", is_default=False)]
)
def test_rollback(table, connection, rollback):
    connection.execute("BEGIN")
    connection.execute("INSERT INTO large VALUES (-1, 0, '')")
    connection.execute("SAVEPOINT before_update")
    connection.execute(INCREMENT_VERSIONS)
    # A rollback is answered at once, and the rows are restored in the background.
    with kill_primary_during_scan(table.cluster):
        connection.execute(rollback)
    if "COMMIT" in rollback:
        table.expected_rows.insert(0, (-1, 0, ""))


def test_fetch(table, connection):
    connection.execute("BEGIN READ ONLY")
    connection.execute("DECLARE scan CURSOR FOR SELECT * FROM large ORDER BY key")
    rows = connection.execute("FETCH 10 FROM scan").fetchall()
    table.cluster.open_connection().execute(INCREMENT_VERSIONS)
    fetch = f"FETCH {len(table.keys) - 20} FROM scan"
    rows += run_with_takeover(table.cluster, connection.execute, fetch).fetchall()
    rows += connection.execute("FETCH ALL FROM scan").fetchall()
    table.check_rows(rows)
    table.increment_expected_versions()


def list_slice_updates(table, slice_size=600):
    """Return statements that together increment every version once, and their results."""
    statement = INCREMENT_VERSIONS + " WHERE key >= {} AND key < {} RETURNING key, version"
    starts = table.keys[:: slice_size // 2]
    return (
        [statement.format(start, start + slice_size) for start in starts],
        [[(key, 1) for key in range(start, start + slice_size, 2)] for start in starts],
    )


def test_pipeline(table, connection):
    statements, expected_results = list_slice_updates(table)

    def run_pipeline():
        with connection.pipeline():
            cursors = [connection.execute(statement) for statement in statements]
        return [cursor.fetchall() for cursor in cursors]

    assert run_with_takeover(table.cluster, run_pipeline) == expected_results
    table.increment_expected_versions()


@pytest.mark.parametrize("separator", ["; COMMIT;", make_case(";", is_default=False)])
def test_multi_statement_query(table, connection, separator):
    statements, expected_results = list_slice_updates(table)
    cursor = run_with_takeover(table.cluster, connection.execute, separator.join(statements))
    results = [cursor.fetchall()]
    while cursor.nextset():
        if cursor.description:
            results.append(cursor.fetchall())
    assert results == expected_results
    table.increment_expected_versions()


@contextmanager
def prepare_deadlock(table, victim):
    """Yield a function with which `victim` closes a cycle. The other transaction then commits."""
    survivor, observer = table.cluster.open_connection(), table.cluster.open_connection()
    survivor.execute("SELECT pg_advisory_lock(-1)")
    victim.execute(f"BEGIN; {INCREMENT_VERSIONS}")
    update = start_call(survivor.execute, "UPDATE large SET version = version + 5 WHERE key = 0")
    list_blockers = f"SELECT pg_blocking_pids({survivor.info.backend_pid})"
    wait_until(lambda: query_value(observer, list_blockers))

    def close_cycle():
        with pytest.raises(psycopg.errors.DeadlockDetected):
            victim.execute("SELECT pg_advisory_lock(-1)")
        victim.execute("ROLLBACK")

    yield close_cycle
    assert update.result(RESULT_TIMEOUT_S).rowcount == 1
    table.expected_rows[0] = (0, 5, make_payload(0))


def test_rollback_of_a_deadlock_victim(table, connection):
    with prepare_deadlock(table, connection) as close_cycle:
        with kill_primary_during_scan(table.cluster):
            close_cycle()


@FULL_SUITE_ONLY
def test_request_that_closes_a_deadlock(table, connection):
    with prepare_deadlock(table, connection) as close_cycle, table.cluster.pause_node("primary"):
        close_cycle()
