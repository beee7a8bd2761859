"""A session that is lost after a commit never reports a rollback, however its reply is split."""

import os
import socket

from node_tools import kill_nodes
from postgres_messages import encode_message
from postgres_tools import query_value, start_call

SCHEMA = """
CREATE TABLE refunds (id int);
CREATE PROCEDURE refund(is_committed bool, round_count int) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO refunds VALUES (1);
    IF is_committed THEN COMMIT; ELSE ROLLBACK; END IF;
    -- Each round fills a partial reply.
    FOR round IN 1..round_count LOOP
        FOR line IN 1..300 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
        ROLLBACK;
    END LOOP;
    PERFORM pg_advisory_xact_lock(round_count);
END $$"""


def restart_nodes(cluster):
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()


def open_socket(connection):
    duplicate = socket.socket(fileno=os.dup(connection.fileno()))
    duplicate.settimeout(30)
    return duplicate


def read_until_type(stream, message_type):
    """Return the body of the next message of `message_type`."""
    while header := stream.read(5):
        body = stream.read(int.from_bytes(header[1:]) - 4)
        if header.startswith(message_type):
            return body
    raise EOFError


def read_sqlstate(stream):
    fields = read_until_type(stream, b"E").decode().split("\0")
    return next(field[1:] for field in fields if field.startswith("C"))


def test_commit_before_a_partial_reply(cluster):
    test_cases = [
        ("CALL refund(true, 1)", "08007"),
        ("CALL refund(true, 3)", "08007"),
        ("DO 'BEGIN CALL refund(true, 1); END'", "08007"),
        ("CALL refund(false, 3)", "40P02"),
    ]
    holder = cluster.open_connection()
    holder.execute(SCHEMA)
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(3)")
    connections = [cluster.open_connection() for _ in test_cases]
    calls = []
    for connection, (statement, _) in zip(connections, test_cases):
        # The commit of an earlier request must not count.
        connection.execute("INSERT INTO refunds VALUES (0)")
        with open_socket(connection) as duplicate:
            duplicate.sendall(encode_message(b"Q", statement))
            calls.append(start_call(read_sqlstate, duplicate.makefile("rb")))
    cluster.wait_for_lock_waiters(len(test_cases))
    restart_nodes(cluster)

    sqlstates = [call.result(timeout=30) for call in calls]
    assert sqlstates == [expected_sqlstate for _, expected_sqlstate in test_cases]
    assert query_value(cluster.open_connection(), "SELECT sum(id) FROM refunds") == 3


def test_commit_of_a_call_before_its_sync(cluster):
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    with open_socket(connection) as duplicate:
        stream = duplicate.makefile("rb")
        duplicate.sendall(
            encode_message(b"P", "", "CALL refund(true, 0)", suffix=bytes(2))
            + encode_message(b"B", "", "", suffix=bytes(6))
            + encode_message(b"E", "", suffix=bytes(4))
            + encode_message(b"H")
        )
        read_until_type(stream, b"C")
        restart_nodes(cluster)
        duplicate.sendall(encode_message(b"S"))
        assert read_sqlstate(stream) == "08007"


def test_commit_of_a_call_without_its_tag(cluster):
    # The first statement, the divisor, the last message before the Sync, and the expected SQLSTATE.
    test_cases = [
        ("SELECT", 1, b"s", "08007"),
        ("SELECT", 0, b"E", "08007"),
        ("BEGIN", 1, b"E", "40P02"),
    ]
    cluster.open_connection().execute(
        """CREATE PROCEDURE divide(INOUT divisor int) LANGUAGE plpgsql
        AS 'BEGIN COMMIT; divisor := 1 / divisor; END'"""
    )
    connections = [cluster.open_connection() for _ in test_cases]
    streams = []
    for connection, (statement, divisor, last_type, _) in zip(connections, test_cases):
        connection.execute(statement)
        with open_socket(connection) as duplicate:
            stream = duplicate.makefile("rwb")
        stream.write(
            encode_message(b"P", "", f"CALL divide({divisor})", suffix=bytes(2))
            + encode_message(b"B", "", "", suffix=bytes(6))
            + encode_message(b"E", "", suffix=(1).to_bytes(4))
            + encode_message(b"H")
        )
        stream.flush()
        read_until_type(stream, last_type)
        streams.append(stream)
    restart_nodes(cluster)
    for stream, (*_, expected_sqlstate) in zip(streams, test_cases):
        stream.write(encode_message(b"S"))
        stream.flush()
        assert read_sqlstate(stream) == expected_sqlstate
