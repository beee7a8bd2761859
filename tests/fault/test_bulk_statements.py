"""Statements that sort their index entries before they write them."""

import pytest
from postgres_tools import query_value, start_call

ROW_COUNT = 12_000
INDEX_KEYS = ["(code)", "(grade, id)", "(lower(code)) WHERE grade > 2", "USING gin (tags)"]
COUNT_QUERIES = [
    "SELECT count(*) FROM parcels",
    "SELECT count(*) FROM (SELECT code FROM parcels ORDER BY code) codes",
    "SELECT count(*) FROM parcels WHERE tags @> '{-1}'",
]


def load_parcels(connection):
    connection.execute(
        f"""CREATE TABLE parcels (id int PRIMARY KEY, code text UNIQUE, grade int, tags int[]);
        INSERT INTO parcels SELECT n, md5(n::text), n % 7, ARRAY[-1, n % 5, n % 10, n]
        FROM generate_series(1, {ROW_COUNT}) n"""
    )
    for key in INDEX_KEYS:
        connection.execute(f"CREATE INDEX ON parcels {key}")


def check_parcels(connection, expected_count):
    connection.execute("SELECT holdfast_check_table('parcels')")
    for query in COUNT_QUERIES:
        assert query_value(connection, query) == expected_count, query


@pytest.mark.parametrize("temporary_file_limit", ["1MB", "1GB"])
def test_index_entries_may_exceed_the_memory_limit(cluster, temporary_file_limit):
    cluster.restart_with_node_options(
        statement_memory_limit="1MB", temporary_file_limit=temporary_file_limit
    )
    connection = cluster.open_connection()
    load_parcels(connection)
    spilled_size = int(cluster.find_node("primary").fetch_status()["engine"]["spilled_size"])
    assert (spilled_size > 0) == (temporary_file_limit == "1GB")
    check_parcels(connection, ROW_COUNT)
    connection.execute("BEGIN; DELETE FROM parcels WHERE id % 3 > 0")
    check_parcels(connection, ROW_COUNT // 3)
    connection.execute("ROLLBACK")
    check_parcels(connection, ROW_COUNT)


def test_statement_may_reuse_the_keys_that_it_has_deleted(cluster):
    connection = cluster.open_connection()
    load_parcels(connection)
    connection.execute(
        """WITH deleted AS (DELETE FROM parcels RETURNING *)
        INSERT INTO parcels SELECT -id, code, grade, tags FROM deleted"""
    )
    check_parcels(connection, ROW_COUNT)


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "SERIALIZABLE"])
def test_delete_that_waits_for_an_index_entry_survives_a_takeover(cluster, isolation):
    holder, writer, reader = (cluster.open_connection() for _ in range(3))
    load_parcels(holder)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    # This index-only scan locks no row.
    holder.execute("BEGIN; SELECT id FROM parcels WHERE grade = 6 AND id BETWEEN 9000 AND 9050")
    writer.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    delete = start_call(writer.execute, "DELETE FROM parcels WHERE id > 10")
    cluster.wait_for_lock_waiters(1)
    cluster.kill_node("primary")
    holder.execute("ROLLBACK")
    assert delete.result(timeout=60).rowcount == ROW_COUNT - 10
    cluster.wait_until_in_sync()
    writer.execute("COMMIT")
    check_parcels(writer, 10)
    for query in COUNT_QUERIES:
        assert query_value(reader, query) == ROW_COUNT, query
