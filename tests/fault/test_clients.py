"""Ordinary clients work, and a misbehaving one gets a clear error and disturbs no other."""

import socket
import struct
import subprocess
import sys

import psycopg
import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT
from holdfast_tools.ports import HOST
from postgres_tools import query_value, run_tool, start_call

PROTOCOL_VERSION = 3 << 16


@pytest.fixture
def open_transaction(cluster):
    """A transaction that is open during the test, and must commit after it."""
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (seat int PRIMARY KEY)")
        connection.execute("BEGIN")
        connection.execute("INSERT INTO seats VALUES (7)")
        epoch = cluster.fetch_pair().epoch
        yield connection
        connection.execute("COMMIT")
        assert query_value(connection, "SELECT seat FROM seats") == 7
        assert cluster.fetch_pair().epoch == epoch


def read_until_closed(client_socket):
    client_socket.settimeout(10)
    with client_socket.makefile("rb") as stream:
        return stream.read()


def test_demo_verifies_a_takeover():
    result = subprocess.run(
        [sys.executable, "-m", "holdfast_tools.demo"],
        cwd=REPOSITORY_ROOT / "python",
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "measured stall" in result.stdout


def test_pgbench_runs_its_built_in_scripts_in_every_query_mode(cluster):
    run_tool("pgbench", "--initialize", "--scale=2", cluster.uri)
    connection = cluster.open_connection()
    assert query_value(connection, "SELECT count(*) FROM pgbench_accounts") == 200_000
    for mode in ["simple", "extended", "prepared"]:
        for script in ["tpcb-like", "simple-update", "select-only"]:
            balance = "SELECT sum(abalance) FROM pgbench_accounts"
            initial_balance = query_value(connection, balance)
            output = run_tool("pgbench", "-c4", "-t100", f"-M{mode}", f"-b{script}", cluster.uri)
            assert "actually processed: 400/400" in output
            # Each run starts by truncating pgbench_history.
            delta = query_value(connection, "SELECT coalesce(sum(delta), 0) FROM pgbench_history")
            assert query_value(connection, balance) == initial_balance + delta


def test_cancel_works_through_any_gateway(create_cluster):
    cluster = create_cluster(gateways=4)
    holder, waiter = cluster.open_connection(), cluster.open_connection()
    holder.execute("CREATE TABLE seats (seat int PRIMARY KEY)")
    holder.execute("INSERT INTO seats VALUES (1)")
    holder.execute("BEGIN")
    holder.execute("DELETE FROM seats")
    # The kernel gives each cancel connection to a random gateway.
    for attempt_index in range(20):
        statement = start_call(waiter.execute, "DELETE FROM seats")
        cluster.wait_for_lock_waiters(1)
        if attempt_index == 10:
            cluster.kill_node("primary")
        waiter.cancel()
        assert statement.exception(timeout=10).sqlstate == "57014"
        cluster.wait_for_lock_waiters(0)


def test_invalid_sql_gets_its_sqlstate(cluster, open_transaction):
    connection = cluster.open_connection()
    for statement, expected_sqlstate, expected_text in [
        ("SELEC 1", "42601", "SELEC"),
        ("SELECT * FROM absent_table", "42P01", "absent_table"),
        ("SELECT absent_column FROM seats", "42703", "absent_column"),
        ("SELECT 1 / 0", "22012", "division by zero"),
        ("INSERT INTO seats VALUES ('aisle')", "22P02", "aisle"),
        ("CREATE EXTENSION postgis", "0A000", "not supported"),
    ]:
        with pytest.raises(psycopg.Error, match=expected_text) as failure:
            connection.execute(statement)
        assert failure.value.sqlstate == expected_sqlstate
        assert query_value(connection, "SELECT 1") == 1


def test_wrong_credentials_are_refused(cluster, open_transaction):
    for parameters, expected_text in [
        ({"password": "wrong"}, "password authentication failed"),
        ({"user": "absent_user"}, "password authentication failed"),
        ({"dbname": "absent_database"}, '"absent_database" does not exist'),
    ]:
        with pytest.raises(psycopg.OperationalError, match=expected_text):
            cluster.open_connection(**parameters)


def test_malformed_postgres_message_gets_a_protocol_error(cluster, open_transaction):
    for startup_message in [
        b"GET / HTTP/1.1\r\n\r\n",
        struct.pack(">II", 3, PROTOCOL_VERSION),
        struct.pack(">II", 12, PROTOCOL_VERSION) + b"user",
    ]:
        with socket.create_connection((HOST, cluster.port)) as client_socket:
            client_socket.sendall(startup_message)
            assert b"C08P01\0" in read_until_closed(client_socket)

    for message in [b"?" + struct.pack(">I", 4), b"Q" + struct.pack(">I", 2)]:
        connection = cluster.open_connection()
        with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.sendall(message)
            assert b"C08P01\0" in read_until_closed(duplicate)
        connection.close()


def test_node_closes_a_connection_with_a_malformed_message(cluster, open_transaction):
    host, client_port = cluster.find_node("primary").client_address.split(":")
    peer_port = int(client_port) + 1
    for port in [int(client_port), peer_port]:
        for message in [b"\xff" * 4, struct.pack(">I", 3) + b"\xff" * 3]:
            with socket.create_connection((host, port)) as client_socket:
                client_socket.sendall(message)
                read_until_closed(client_socket)
    assert cluster.fetch_pair().in_sync
