"""Encodes PostgreSQL frontend messages for tests that bypass the driver."""

import os
import socket
import struct


def encode_message(message_type, *texts, suffix=b""):
    """The body is each of `texts` with a terminator, and then `suffix`."""
    body = b"".join(text.encode() + b"\0" for text in texts) + suffix
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_execution(statement, portal_name=""):
    """Return Parse, Bind and Execute of `statement`, which has no parameters."""
    return (
        encode_message(b"P", "", statement, suffix=bytes(2))
        + encode_message(b"B", portal_name, "", suffix=bytes(6))
        + encode_message(b"E", portal_name, suffix=bytes(4))
    )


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
