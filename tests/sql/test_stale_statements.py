"""A prepared statement whose columns have changed fails before BindComplete."""

import os
import socket

import pytest
from postgres_messages import encode_message

BIND = encode_message(b"B", "", "stale", suffix=bytes(6))
DESCRIBE = encode_message(b"D", "P")
EXECUTE = encode_message(b"E", "", suffix=bytes(4))


def exchange_messages(connection, messages):
    """Send `messages` and Sync. Return the types of the answers before ReadyForQuery."""
    types = b""
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.settimeout(20)
        duplicate.sendall(messages + encode_message(b"S"))
        stream = duplicate.makefile("rb")
        while (header := stream.read(5))[:1] != b"Z":
            stream.read(int.from_bytes(header[1:]) - 4)
            types += header[:1]
    return types


@pytest.mark.parametrize("statement", ["TABLE seats", "INSERT INTO seats VALUES (1) RETURNING *"])
def test_error_replaces_bind_complete(create_cluster, statement):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE seats (id int)")
    parse = encode_message(b"P", "stale", statement, suffix=bytes(2))
    assert exchange_messages(connection, parse + encode_message(b"D", "Sstale")) == b"1tT"
    connection.execute("ALTER TABLE seats ADD note text")
    for messages in (BIND + EXECUTE, BIND + DESCRIBE + EXECUTE):
        assert exchange_messages(connection, messages) == b"E"
