"""The encodings of docs/session-protocol.md, and the PostgreSQL messages inside its payloads."""

import io
from collections.abc import Iterator

from promise_checker.history import Request


def encode_uint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_bytes(value: bytes) -> bytes:
    return encode_uint(len(value)) + value


def encode_frame(message: bytes) -> bytes:
    return len(message).to_bytes(4) + message


def encode_greeting(pair_name: str, nonce: bytes) -> bytes:
    return b"HOLDFAST\x02\x00" + encode_bytes(pair_name.encode()) + nonce


def encode_request(token: bytes, sequence_number: int, age: float, payload: bytes) -> bytes:
    known_commit_lsn = 0
    numbers = (sequence_number, sequence_number - 1, int(age * 1e6) << 1, known_commit_lsn)
    return b"\x00\x00" + token + b"".join(map(encode_uint, numbers)) + encode_bytes(payload)


def encode_query(sql: str) -> bytes:
    body = sql.encode() + b"\x00"
    return b"Q" + (len(body) + 4).to_bytes(4) + body


class Decoder(io.BytesIO):
    def read_u8(self) -> int:
        return self.read(1)[0]

    def read_uint(self) -> int:
        value = shift = 0
        while (byte := self.read_u8()) >= 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def read_bytes(self) -> bytes:
        return self.read(self.read_uint())


def split_backend_messages(payload: bytes) -> Iterator[bytes]:
    offset = 0
    while offset < len(payload):
        end_offset = offset + 1 + int.from_bytes(payload[offset + 1 : offset + 5])
        yield payload[offset:end_offset]
        offset = end_offset


def find_session_id(payload: bytes) -> int:
    """Returns the process id of the BackendKeyData in `payload`."""
    [message] = (item for item in split_backend_messages(payload) if item.startswith(b"K"))
    return int.from_bytes(message[5:9])


def remove_last_message(payload: bytes) -> bytes:
    return b"".join(list(split_backend_messages(payload))[:-1])


def decode_result(payload: bytes, request: Request) -> None:
    """Stores the rows, command tag and error of `payload`, up to ReadyForQuery, in `request`."""
    for message in split_backend_messages(payload):
        message_type, body = message[:1], message[5:]
        if message_type == b"D":
            columns = Decoder(body)
            column_count = int.from_bytes(columns.read(2))
            request.rows.append(
                [
                    columns.read(int.from_bytes(columns.read(4))).decode()
                    for _ in range(column_count)
                ]
            )
        elif message_type == b"C":
            request.command_tag = body[:-1].decode()
        elif message_type == b"E":
            fields = {item[:1]: item[1:] for item in body.decode().split("\x00")}
            request.sqlstate, request.error_message = fields["C"], fields["M"]
        elif message_type == b"Z":
            return
