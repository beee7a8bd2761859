"""What a driver is told when its session is lost in the middle of a request."""

import os
import socket

import psycopg
import pytest
from history import LOST_SESSION_SQLSTATE
from node_tools import kill_nodes
from postgres_messages import encode_message
from postgres_tools import query_value


@pytest.mark.parametrize(
    "script, expected_sqlstate, expected_row_count",
    [
        ("BEGIN; INSERT INTO seats VALUES (1); COMMIT", "08007", 1),
        ("BEGIN; INSERT INTO seats VALUES (1)", LOST_SESSION_SQLSTATE, 0),
    ],
)
def test_query_reports_a_rollback_only_without_a_commit(
    cluster, script, expected_sqlstate, expected_row_count
):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (seat int)")
    # The end of the COPY is a later request for the node, but the same query for the driver.
    driver = connection.pgconn
    driver.send_query(f"{script}; COPY seats FROM STDIN".encode())
    while driver.get_result().status != psycopg.pq.ExecStatus.COPY_IN:
        pass
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()
    driver.put_copy_end()
    sqlstate = driver.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    assert sqlstate.decode() == expected_sqlstate
    assert (
        query_value(cluster.open_connection(), "SELECT count(*) FROM seats") == expected_row_count
    )


def read_until_closure(connection):
    """Return the type of each message, or for an error its severity and SQLSTATE."""
    descriptions = []
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.settimeout(20)
        stream = duplicate.makefile("rb")
        while header := stream.read(5):
            body = stream.read(int.from_bytes(header[1:]) - 4)
            fields = {field[:1]: field[1:] for field in body.decode().split("\0")}
            is_error = header.startswith(b"E")
            descriptions.append(f"{fields['S']} {fields['C']}" if is_error else chr(header[0]))
    return descriptions


def test_rollback_is_an_error_with_ready_for_query_before_the_closure(create_cluster):
    query, parse = encode_message(b"Q", "COMMIT"), encode_message(
        b"P", "", "COMMIT", suffix=b"\0\0"
    )
    flush, sync = encode_message(b"H"), encode_message(b"S")
    copy_data, copy_done = encode_message(b"d", suffix=b"1\n" * 150_000), encode_message(b"c")
    report = ["ERROR 40P02", "Z"]
    insert, copy = "BEGIN; INSERT INTO seats VALUES (1)", "COPY seats FROM STDIN"
    test_cases = [
        (insert, query, report),
        (insert, parse + sync, report),
        (insert, parse + flush + parse + flush + sync, report),
        (insert, 4 * query, 3 * report),
        (insert, query + encode_message(b"X"), report),
        (copy, copy_done, report),
        (copy, 3 * copy_data + copy_done + query, 2 * report),
    ]
    cluster = create_cluster(has_tls=False)
    connections = [cluster.open_connection() for _ in test_cases]
    connections[0].execute("CREATE TABLE seats (seat int)")
    for connection, (statement, _, _) in zip(connections, test_cases):
        connection.pgconn.exec_(statement.encode())
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()
    for connection, (_, messages, _) in zip(connections, test_cases):
        with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
            duplicate.settimeout(20)
            duplicate.sendall(messages)
    assert list(map(read_until_closure, connections)) == [expected for *_, expected in test_cases]


def test_commit_fails_after_the_application_has_caught_the_rollback(cluster):
    connection = cluster.open_connection()
    connection.autocommit = False
    connection.execute("CREATE TABLE seats (seat int)")
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()
    with pytest.raises(psycopg.OperationalError):
        connection.execute("INSERT INTO seats VALUES (1)")
    with pytest.raises(psycopg.OperationalError):
        connection.commit()
