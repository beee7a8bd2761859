"""No pair gives one tree to two objects, whatever happens to the DDL that chose its id."""

import pytest
from distributed_database import SEAT_COUNT
from node_tools import kill_nodes
from postgres_tools import query_value, start_call

# read_gate() waits while another transaction has written the row of its key.
GATES = """
    CREATE TABLE gates (service_id int PRIMARY KEY, version int);
    SELECT create_distributed_table('gates', 'service_id');
    INSERT INTO gates SELECT generate_series(1, 60);
    CREATE FUNCTION read_gate(key int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM gates WHERE service_id = key; RETURN key; END'"""
LAST_KEY = "SELECT max(key) FROM generate_series(1, 60) key WHERE holdfast_key_pair(key) = 2"


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE seats ALTER owner TYPE int USING read_gate(service_id)",
        "ALTER TABLE seats ADD number serial, ALTER owner TYPE int USING read_gate(service_id)",
        "CREATE INDEX ON seats (read_gate(service_id))",
    ],
    ids=["rewrite", "sequence", "index"],
)
def test_repeated_statement_keeps_its_trees_after_a_takeover(create_database, statement):
    database = create_database(2)
    with database.open_connection() as connection, database.open_connection() as blocker:
        connection.execute(GATES)
        key = query_value(connection, LAST_KEY)
        blocker.execute(f"BEGIN; UPDATE gates SET version = 1 WHERE service_id = {key}")
        migration = start_call(connection.execute, statement)
        database.wait_for_waiters(1, 1)
        database.cluster.kill_node("primary", 1)
        blocker.execute("COMMIT")
        migration.result(timeout=30)
        connection.execute(f"INSERT INTO seats (service_id, seat) VALUES ({key}, 6)")
        assert query_value(connection, "SELECT count(*) FROM seats") == SEAT_COUNT + 1
    assert sum(database.query_each_pair("SELECT holdfast_check_table('seats')")) == SEAT_COUNT + 1


def test_rollback_from_before_a_restart_drops_no_later_tree(create_database):
    database = create_database(2, spares=0)
    nodes = database.cluster.fetch_pair(0).nodes
    with database.open_connection() as loader:
        # The first pair writes its WAL only later, and so loses the allocation.
        loader.execute("BEGIN; TRUNCATE stations")
        kill_nodes(database.cluster, nodes)
        database.cluster.start_processes()
        with database.open_connection() as connection:
            connection.execute("ALTER TABLE seats ALTER seat TYPE bigint")
        loader.close()
    database.wait_until_unlocked()
    assert sum(database.query_each_pair("SELECT holdfast_check_table('seats')")) == SEAT_COUNT


def test_first_ddl_after_a_restart_may_be_of_any_form(create_database):
    database = create_database(2, spares=0)
    statements = [
        "CREATE TABLE counts AS SELECT count(*) seat_count FROM seats",
        """DO 'BEGIN INSERT INTO counts VALUES (1); CREATE TABLE notes (id serial);
               EXCEPTION WHEN OTHERS THEN NULL; END'""",
    ]
    for statement in statements:
        kill_nodes(database.cluster, database.cluster.fetch_pair(0).nodes)
        database.cluster.start_processes()
        with database.open_connection() as connection:
            connection.execute(statement)
    assert database.query_each_pair("SELECT sum(seat_count) FROM counts") == [SEAT_COUNT + 1] * 2
    assert database.query_each_pair("SELECT count(*) FROM notes") == [0, 0]
