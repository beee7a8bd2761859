"""No audited action lacks its event, and no login or error reveals a secret."""

import json
import os
import socket

import psycopg
import pytest
from change_stream import open_replication_connection
from distributed_database import Database, make_cluster_options, sell_seat
from gateway_tools import start_login
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value


def list_events(cluster, name):
    texts = [path.read_text() for path in sorted(cluster.directory.glob("logs/*.log"))]
    lines = [line.partition(" audit: ")[2] for text in texts for line in text.split("\n")[:-1]]
    return [event for event in map(json.loads, filter(None, lines)) if event["event"] == name]


def list_statements(cluster):
    return [event["statement"] for event in list_events(cluster, "statement")]


def test_statement_has_a_class_for_each_thing_that_it_does(cluster):
    deletion = "WITH gone AS (DELETE FROM seats RETURNING id) SELECT id {}FROM gone"
    cases = [
        ("role", "GRANT staff TO app"),
        ("role", "REVOKE staff FROM app"),
        ("role", "CREATE POLICY own ON seats USING (id IS NULL)"),
        ("role", "ALTER SCHEMA public OWNER TO app"),
        ("write", f"CREATE TEMP TABLE first_copy AS {deletion.format('')}"),
        ("write", deletion.format("INTO second_copy ")),
        ("read", deletion.format("")),
        ("read", "CREATE TABLE third_copy AS TABLE seats"),
        ("read", "CREATE MATERIALIZED VIEW totals AS TABLE seats"),
        ("write", "REFRESH MATERIALIZED VIEW totals"),
    ]
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (id int); CREATE ROLE staff; CREATE ROLE app")
    for class_name, statement in cases:
        connection.execute(f"SET pgaudit.log = '{class_name}'")
        connection.execute(statement)
    events = list_events(cluster, "statement")
    assert [(event["class"], event["statement"]) for event in events] == cases


def test_session_commands_of_a_routine_are_audited(cluster):
    commands = ["SET ROLE staff", "NOTIFY sales", "COMMIT", "LISTEN sales", "ROLLBACK"]
    connection = cluster.open_connection()
    connection.execute("CREATE ROLE staff; SET pgaudit.log = 'misc'")
    connection.execute(f"DO $$ BEGIN {'; '.join(commands)}; EXECUTE 'RESET ROLE'; END $$")
    assert list_statements(cluster) == [*commands, "RESET ROLE"]


def test_replication_commands_are_audited(cluster):
    commands = ["CREATE_REPLICATION_SLOT feed LOGICAL pgoutput", "IDENTIFY_SYSTEM"]
    cursor = open_replication_connection(cluster.uri, options="-c pgaudit.log=misc").cursor()
    for command in commands:
        cursor.execute(command)
    cursor = open_replication_connection(cluster.uri, options="-c pgaudit.log=read").cursor()
    cursor.start_replication("feed", options={"proto_version": 1, "publication_names": "feed"})
    *statements, last_statement = list_statements(cluster)
    assert statements == commands
    assert last_statement.startswith("START_REPLICATION SLOT")


def test_statement_does_not_run_if_its_event_cannot_be_written(cluster):
    cluster.open_connection().execute("CREATE TABLE seats (id int)")
    cluster.stop_processes()
    paths = list(cluster.directory.glob("logs/pair1-node*.log"))
    for path in paths:
        path.unlink()
        os.mkfifo(path)
    try:
        readers = [os.open(path, os.O_RDONLY | os.O_NONBLOCK) for path in paths]
        cluster.start_processes()
        connection = cluster.open_connection(options="-c pgaudit.log=write")
        connection.execute("INSERT INTO seats VALUES (1)")
        for reader in readers:
            os.close(reader)
        for statement in ["DELETE FROM seats", "DO $$ BEGIN DELETE FROM seats; END $$"]:
            with pytest.raises(psycopg.errors.IoError):
                connection.execute(statement)
        assert query_value(connection, "SELECT count(*) FROM seats") == 1
    finally:
        for path in paths:
            path.unlink()


def test_logins_are_audited_at_every_log_level_and_by_the_gateway(cluster):
    with (cluster.directory / "config/gateway1.toml").open("a") as file:
        file.write('log_level = "error"\n')
    cluster.restart_with_node_options(log_level="error")
    cluster.open_connection(options="-c log_connections=on -c log_disconnections=on").close()
    for parameters in [{"password": "wrong"}, {"dbname": "unknown"}]:
        with pytest.raises(psycopg.OperationalError):
            cluster.open_connection(**parameters)
    wait_until(lambda: list_events(cluster, "login") and list_events(cluster, "logout"))
    wait_until(lambda: len(list_events(cluster, "failed_login")) == 2)
    assert {tuple(event.values())[1:] for event in list_events(cluster, "failed_login")} == {
        ("holdfast", "127.0.0.1", sqlstate) for sqlstate in ["28P01", "3D000"]
    }


def test_every_pair_names_the_client_and_hides_which_roles_exist(create_cluster):
    cluster = create_cluster(**make_cluster_options(3, spares=0))
    database = Database(cluster)
    for name, host in [("127.0.0.1", "127.0.0.1"), ("", str(cluster.directory / "run/gateway1"))]:
        options = {"host": host, "application_name": name, "options": "-c pgaudit.log=write"}
        for connection in [database.open_connection(**options) for _ in range(4)]:
            for key in database.keys:
                sell_seat(connection, key, "Ada")
    events = list_events(cluster, "statement")
    assert len(events) >= 24
    assert all(event["client"] == event["application"] for event in events)

    def fetch_salt():
        with socket.create_connection(("127.0.0.1", cluster.port)) as application:
            return start_login(application, "unknown", "rail")[1].split(b",")[1]

    assert len({fetch_salt() for _ in range(40)}) == 1


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE USER app PASSWORD 'private'",
        "ALTER ROLE unknown PASSWORD 'private'",
        "ALTER SUBSCRIPTION unknown CONNECTION 'postgresql://app:private@127.0.0.1/rail'",
        "DO $do$ DECLARE word text := 'private'; BEGIN RAISE 'no password'; END $do$",
    ],
)
def test_password_is_in_no_error_context_or_prepared_statement(cluster, statement):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE USER app;
        CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END'"""
    )
    with pytest.raises(psycopg.Error) as failure:
        connection.execute("SELECT run(%s)", [statement])
    assert "<hidden>" in failure.value.diag.context
    connection.pgconn.prepare(b"change", statement.encode())
    [text] = query_column(connection, "SELECT statement FROM pg_prepared_statements")
    assert "private" not in text + str(failure.value)
