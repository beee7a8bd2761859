"""Opens the data directories, etcd records and backups that released versions wrote."""

import json
import time

import psycopg
import pytest
from node_tools import kill_and_restart
from dump_tools import DumpTools, read_contents
from postgres_server import BINARY_DIRECTORY, run_postgres
from released_cluster import RELEASE_DIRECTORIES, has_record_in_etcd
from released_data import COMPATIBILITY_DIRECTORY, fetch_probe_results, fetch_query_results
from session_client import SessionClient
from stored_cluster import open_data_directories, restore_archive, restore_backup

INDEXED_EXPRESSIONS = [
    ("customers", "lower(email)"),
    ("customers", "upper(name)"),
    ("subscribers", "lower(email)"),
    ("stations", "lower(name)"),
]
SQLSTATES_BY_STATEMENT = {
    "INSERT INTO customers (email) VALUES ('MÜLLER@EXAMPLE.COM')": "23505",
    "INSERT INTO customers (email) VALUES ('ÉMILE@EXAMPLE.COM')": "23505",
    "INSERT INTO subscribers VALUES (3, 'MÜLLER@example.com')": "23505",
    "INSERT INTO customers (email) VALUES ('invalid')": "23514",
    "INSERT INTO customers (email) VALUES (NULL)": "23502",
    "INSERT INTO tickets (train, seat) VALUES (1, 1)": "23505",
    "INSERT INTO tickets (customer_id) VALUES (999)": "23503",
    "ALTER TABLE tickets VALIDATE CONSTRAINT tickets_price_check": "23514",
    "DROP VIEW sales": "2BP01",
    "SELECT * FROM uncommitted": "42P01",
    "SELECT * FROM dropped": "42P01",
}


def check_expression_indexes(connection):
    """A lookup that can use an index finds the same rows as a scan of the table."""
    for table, expression in INDEXED_EXPRESSIONS:
        keys = [key for (key,) in connection.execute(f"SELECT {expression} FROM {table}")]
        query = f"SELECT count(*) FROM {table} WHERE {expression} = %s"
        for key in keys:
            assert connection.execute(query, [key]).fetchone() == (keys.count(key),), (table, key)
    rows = connection.execute("SELECT id, name ILIKE 'ö%' FROM customers ORDER BY id").fetchall()
    query = "SELECT id FROM customers WHERE name ILIKE 'ö%' ORDER BY id"
    assert connection.execute(query).fetchall() == [row[:1] for row in rows if row[1]]


def check_constraints(connection):
    for statement, expected_sqlstate in SQLSTATES_BY_STATEMENT.items():
        with pytest.raises(psycopg.Error) as error:
            connection.execute(statement)
        assert error.value.sqlstate == expected_sqlstate, statement


def check_writes(connection):
    def fetch_row(statement):
        return connection.execute(statement).fetchone()

    assert fetch_row("SELECT nextval('descending_sequence')") == (1,)
    assert fetch_row("SELECT nextval('pending_sequence'), nextval('unused_sequence')") == (77, 42)
    assert fetch_row("INSERT INTO events (body) VALUES ('new') RETURNING number") == (4,)
    assert fetch_row("SELECT count(*) FROM events") == (4,)
    connection.execute("UPDATE tickets SET price = abs(price)")
    connection.execute("ALTER TABLE tickets VALIDATE CONSTRAINT tickets_price_check")
    # The transactions that were open hold no locks.
    assert connection.execute("UPDATE seats SET train = train + 10").rowcount == 1760
    assert fetch_row("SELECT min(train) FROM tickets") == (11,)
    # A delete finds each stored index entry, so that the key becomes free.
    connection.execute("DELETE FROM all_types; DELETE FROM customers; DELETE FROM subscribers")
    connection.execute("INSERT INTO customers (email) VALUES ('MÜLLER@example.com')")
    connection.execute("INSERT INTO subscribers VALUES (3, 'MÜLLER@example.com')")
    assert fetch_row("SELECT count(customer_id) FROM tickets") == (0,)


def check_erased_outcome_is_unknown(cluster):
    """Releases up to 0.2.0 erased the outcomes of commits without storing up to which LSN."""
    client = SessionClient(cluster)
    client.connect_to_node(cluster.find_node("primary"))
    client.wait_until_serving()
    assert b"C08007" in client.run_query(bytes(16), 1, "COMMIT").payload
    client.close_connection()


def check_roles(cluster):
    with cluster.open_connection(user="app", password="app-password") as connection:
        assert connection.execute("SELECT ticket_count FROM sales_total").fetchone() == (2,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT * FROM customers")
    with cluster.open_connection(user="migrations", password="migrations-password") as connection:
        connection.execute("CREATE TABLE uncommitted (id int)")


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
@pytest.mark.parametrize("open_cluster", [open_data_directories, restore_backup])
def test_released_data_is_complete(create_cluster, tmp_path, open_cluster, release_directory):
    expected_results = json.loads((release_directory / "expected.json").read_text())
    cluster = open_cluster(create_cluster, release_directory, tmp_path)

    def check_content():
        with cluster.open_connection() as connection:
            assert fetch_query_results(connection, expected_results) == expected_results
            check_expression_indexes(connection)
            check_constraints(connection)

    check_content()
    kill_and_restart(cluster, "primary")
    check_content()
    cluster.stop_processes()
    cluster.start_processes()
    check_content()
    check_roles(cluster)
    if has_record_in_etcd(release_directory):
        check_erased_outcome_is_unknown(cluster)
    with cluster.open_connection() as connection:
        check_writes(connection)
        check_expression_indexes(connection)


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
def test_released_data_moves_to_postgres(create_cluster, tmp_path, release_directory):
    cluster = restore_backup(create_cluster, release_directory, tmp_path)
    with run_postgres() as server_uri:
        tools = DumpTools(BINARY_DIRECTORY, server_uri)
        # The upgrade step that rebuilds expression indexes.
        tools.run_psql(
            cluster.uri, "-cDELETE FROM customers WHERE false; DELETE FROM subscribers WHERE false"
        )
        tools.run_psql(server_uri, "-cCREATE ROLE app; CREATE ROLE migrations")
        copy_uri = tools.copy_database(cluster.uri, tools.create_database(), tmp_path / "dump.sql")
        assert read_contents(copy_uri) == read_contents(cluster.uri)


def check_clerk_privileges(cluster, schema):
    with cluster.open_connection(user=f"{schema}_clerk", password="clerk-password") as connection:
        assert connection.execute("SELECT * FROM dependent").fetchall() == [(1,)]
        for statement in ("SELECT FROM replaced", "DELETE FROM bookings"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(statement)


@pytest.mark.parametrize(
    "release, open_cluster",
    [
        ("13ff551", open_data_directories),
        ("13ff551", restore_backup),
        ("0.3.0", open_data_directories),
        ("0.3.0", restore_backup),
        ("0.3.0", restore_archive),
        ("38efb546", open_data_directories),
        ("38efb546", restore_backup),
        ("38efb546", restore_archive),
    ],
)
def test_released_catalog_keeps_its_behaviour(create_cluster, tmp_path, release, open_cluster):
    """One copy of sql/catalog.sql is in the data file, and one only in the WAL."""
    fixture_directory = COMPATIBILITY_DIRECTORY / "catalogs" / release
    expected_results = json.loads((fixture_directory / "expected.json").read_text())
    cluster = open_cluster(create_cluster, fixture_directory, tmp_path)

    def check_schemas():
        for schema in ("checkpointed", "logged"):
            with cluster.open_connection() as connection:
                assert fetch_probe_results(connection, schema, expected_results) == expected_results
            check_clerk_privileges(cluster, schema)

    check_schemas()
    kill_and_restart(cluster, "primary")
    check_schemas()
    cluster.stop_processes()
    cluster.start_processes()
    check_schemas()


def test_planner_estimates_a_tall_tree_that_is_almost_empty(create_cluster, tmp_path):
    """The purge leaves chains of inner nodes with one child each."""
    fixture_directory = COMPATIBILITY_DIRECTORY / "damaged/tall_tree"
    cluster = open_data_directories(create_cluster, fixture_directory, tmp_path)
    with cluster.open_connection() as connection:
        connection.execute(
            "INSERT INTO paths SELECT repeat('x', 2680) || n, '' "
            "FROM generate_series(9840, 7000, -1) n"
        )
        connection.execute("DELETE FROM paths WHERE right(path, 4)::int NOT IN (7000, 9999)")
        for index in range(20):
            time.sleep(0.1)
            query = f"SELECT length(body) AS size_{index} FROM paths ORDER BY path"
            assert connection.execute(query).fetchall() == [(0,), (0,)]


def test_tree_of_the_former_maximum_height_opens_and_grows(create_cluster, tmp_path):
    """The WAL ends with a rollback that splits the root, at which the release aborted."""
    fixture_directory = COMPATIBILITY_DIRECTORY / "damaged/tall_tree"
    cluster = open_data_directories(create_cluster, fixture_directory, tmp_path)
    query = "SELECT right(path, 4)::int, length(body) FROM paths ORDER BY path"
    expected_rows = [(number, 1000 if number == 9842 else 0) for number in range(9841, 10000)]
    with cluster.open_connection() as connection:
        assert connection.execute("SELECT count(*) FROM bookings").fetchone() == (100,)
        assert connection.execute(query).fetchall() == expected_rows
        connection.execute(
            "INSERT INTO paths SELECT repeat('x', 2680) || n, '' "
            "FROM generate_series(9840, 7000, -1) n"
        )
        connection.execute("DELETE FROM paths WHERE right(path, 4)::int < 9841")
    kill_and_restart(cluster, "primary")
    with cluster.open_connection() as connection:
        assert connection.execute(query).fetchall() == expected_rows
