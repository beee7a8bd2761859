"""An Execute with a row limit ends only after the other pairs have run their operations."""

import socket
import struct

import pytest
from distributed_database import SEAT_COUNT
from gateway_tools import read_messages
from postgres_messages import encode_message
from postgres_tools import query_value


def execute_with_limits(connection, statement, row_limits):
    """Return the types of the reply's messages, after those of Parse and Bind."""
    messages = [
        encode_message(b"P", "", statement, suffix=bytes(2)),
        encode_message(b"B", "", "", suffix=bytes(6)),
        *(encode_message(b"E", "", suffix=struct.pack("!i", limit)) for limit in row_limits),
        encode_message(b"S"),
    ]
    with socket.socket(fileno=socket.dup(connection.pgconn.socket)) as stream:
        stream.settimeout(60)
        stream.sendall(b"".join(messages))
        with stream.makefile("rb") as replies:
            return b"".join(message_type for message_type, _ in read_messages(replies))[2:]


@pytest.mark.parametrize(
    "last_seat, row_limits, expected_types",
    [
        (1, [2], b"DDEZ"),
        (1, [2, 2], b"DDEZ"),
        (6, [2], b"DDsZ"),
        (6, [1, 1, 0], b"DsDsDCZ"),
        (6, [3, 1], b"DDDsCZ"),
    ],
)
def test_execute_has_one_ending(database, last_seat, row_limits, expected_types):
    first_key, second_key, last_key = database.keys
    statement = f"""INSERT INTO seats
        VALUES ({first_key}, 6), ({second_key}, 6), ({last_key}, {last_seat}) RETURNING seat"""
    with database.open_connection(sslmode="disable") as connection:
        assert execute_with_limits(connection, statement, row_limits) == expected_types
        added_count = 0 if b"E" in expected_types else 3
        assert query_value(connection, "SELECT count(*) FROM seats") == SEAT_COUNT + added_count
