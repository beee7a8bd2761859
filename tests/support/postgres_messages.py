"""Encodes PostgreSQL frontend messages for tests that bypass the driver."""

import struct


def encode_message(message_type, *texts, suffix=b""):
    """The body is each of `texts` with a terminator, and then `suffix`."""
    body = b"".join(text.encode() + b"\0" for text in texts) + suffix
    return message_type + struct.pack("!i", len(body) + 4) + body
