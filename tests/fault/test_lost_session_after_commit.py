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
