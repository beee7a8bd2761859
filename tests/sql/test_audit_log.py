"""The events of docs/audit-log.md."""

import json

import psycopg
import pytest
from doc_examples import read_example
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(buffer_pool="32MB")
    with cluster.open_connection() as connection:
        connection.execute(read_example("audit-log.md", "sql"))
    return cluster


def list_events(cluster, name):
    texts = [path.read_text() for path in sorted(cluster.directory.glob("logs/pair1-node*.log"))]
    lines = [line for text in texts for line in text.split("\n")[:-1]]
    events = [json.loads(line.partition(" audit: ")[2]) for line in lines if " audit: " in line]
    return [event for event in events if event["event"] == name]


def test_statements_are_logged_by_class_without_values(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE seats (id int); INSERT INTO seats VALUES (1);
        CREATE USER app PASSWORD 'private';
        DO $$BEGIN EXECUTE 'ALTER ROLE app PASSWORD ''private'''; END$$;
        CREATE TABLE "a\nb" ();
        SET log_statement = 'mod';
        WITH gone AS (DELETE FROM seats) SELECT 1; SELECT * FROM seats FOR UPDATE;
        DO $$BEGIN INSERT INTO seats VALUES (2); END$$;
        SET pgaudit.log = 'all, -misc'; SHOW work_mem;
        SELECT repeat('x', 1000) FROM generate_series(1, 3000)"""
    )
    assert [
        (event["class"], event["statement"]) for event in list_events(cluster, "statement")
    ] == [
        ("ddl", "CREATE TABLE seats (id int)"),
        ("role", "CREATE USER app PASSWORD ?"),
        ("role", "ALTER ROLE app PASSWORD ?"),
        ("ddl", 'CREATE TABLE "a\nb" ()'),
        ("write", "WITH gone AS (DELETE FROM seats) SELECT ?"),
        ("write", "INSERT INTO seats VALUES (?)"),
        ("read", "SELECT repeat(?, ?) FROM generate_series(?, ?)"),
    ]
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute("SET pgaudit.log = 'ddl, unknown'")
    app = cluster.open_connection(user="app", password="private")
    for name in ["pgaudit.log", "log_statement"]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            app.execute(f"SET {name} = 'none'")


def test_logins_are_logged(cluster):
    cluster.open_connection(options="-c log_disconnections=on", application_name="shop").close()
    with pytest.raises(psycopg.OperationalError):
        cluster.open_connection(user='forged"\n', password="private")
    (failure,) = wait_until(lambda: list_events(cluster, "failed_login"))
    assert failure == {
        "event": "failed_login",
        "user": 'forged"\n',
        "client": "127.0.0.1",
        "sqlstate": "28P01",
    }
    for name in ["login", "logout"]:
        (event,) = wait_until(lambda name=name: list_events(cluster, name))
        assert (event["user"], event["application"]) == ("holdfast", "shop")


def test_each_committed_ddl_is_logged_despite_a_takeover(cluster):
    connection = cluster.open_connection()
    statements = []
    final_count = None

    def create_tables():
        while final_count is None or len(statements) < final_count:
            statement = f"CREATE TABLE table_{len(statements)} ()"
            connection.execute(statement)
            statements.append(statement)

    creation = start_call(create_tables)
    wait_until(lambda: len(statements) > 20)
    cluster.kill_node("primary")
    final_count = len(statements) + 20
    creation.result(timeout=30)
    assert {event["statement"] for event in list_events(cluster, "statement")} == set(statements)
