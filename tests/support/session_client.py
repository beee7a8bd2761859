"""A blocking session protocol client, written from docs/session-protocol.md.

The caller chooses the node and the sequence numbers, so a test can repeat any request anywhere.
"""

import hashlib
import hmac
import io
import itertools
import secrets
import socket
import ssl
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum

from holdfast_tools.cluster import load_tls_context
from psycopg.conninfo import conninfo_to_dict

from postgres_messages import encode_message

PROTOCOL_VERSION = 2
TIMEOUT_S = 20
HEARTBEAT_INTERVAL_S = 0.1
TLS_CLOSURE_ERRORS = ssl.SSLEOFError, ssl.SSLZeroReturnError
TOKEN_SIZE = 16
BACKEND_KEY_HEADER = b"K\0\0\0\x0c"
SERVING_STATE = 1
CLIENT_HELLO, CLIENT_HEARTBEAT, NODE_STATUS = b"\1", b"\2", b"\1"
REQUEST, SALT_REQUEST, OPEN_REQUEST = b"\0\0", b"\0\1", b"\0\2"
CANCEL_REQUEST = b"\0\3"
REPLY, SALT_REPLY, OPEN_REPLY, CALL_COMPLETION = b"\0", b"\1", b"\2", b"\3"


class ReplyStatus(IntEnum):
    COMPLETE = 0
    PARTIAL = 1
    SESSION_ENDED = 2
    REJECTED = 3


def encode_uint(value):
    return (
        bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_uint(value >> 7)
    )


def encode_bytes(value):
    return encode_uint(len(value)) + value


def read_uint(stream):
    [byte] = stream.read(1)
    return byte if byte < 0x80 else byte & 0x7F | read_uint(stream) << 7


def read_bytes(stream):
    return stream.read(read_uint(stream))


def compute_hmac(key, message):
    return hmac.digest(key, message, "sha256")


@dataclass(frozen=True)
class Reply:
    token: bytes
    sequence_number: int
    status: ReplyStatus
    payload: bytes

    def list_first_column(self):
        """Return the first value of each DataRow message, as text."""
        values = []
        stream = io.BytesIO(self.payload)
        while header := stream.read(5):
            message_type, size = struct.unpack(">cI", header)
            body = stream.read(size - 4)
            if message_type == b"D":
                _, value_size = struct.unpack_from(">HI", body)
                values.append(body[6 : 6 + value_size].decode())
        return values


class SessionClient:
    """One client identity, which is connected to at most one node."""

    def __init__(self, cluster):
        self.login = conninfo_to_dict(cluster.uri)
        self.secret = (cluster.directory / "secrets/cluster_secret").read_bytes().strip()
        self.client_id = secrets.randbits(64)
        self.connection_numbers = itertools.count(1)
        self.call_ids = itertools.count(1)
        self.keys_by_token = {}
        self.stream = None
        self.write_lock = threading.RLock()
        # The heartbeat thread also takes this lock, because TLS forbids a write during a read.
        self.read_lock = threading.Lock()
        self.closed_event = threading.Event()

    def connect_to_node(self, node):
        self.close_connection()
        host, port = node.client_address.split(":")
        node_socket = socket.create_connection((host, int(port)), TIMEOUT_S)
        if node.tls_directory:
            context = load_tls_context(node.tls_directory)
            node_socket = context.wrap_socket(node_socket, server_hostname=host)
        with node_socket:
            self.stream = node_socket.makefile("rwb")
        greeting = b"HOLDFAST" + encode_uint(PROTOCOL_VERSION) + b"\0"
        greeting += encode_bytes(self.login["dbname"].encode()) + secrets.token_bytes(32)
        self.send_message(greeting)
        greetings = greeting + self.read_message().read()
        self.send_message(compute_hmac(self.secret, b"\0" + greetings))
        if self.read_message().read() != compute_hmac(self.secret, b"\1" + greetings):
            raise PermissionError("the handshake failed")
        connection_number = next(self.connection_numbers)
        self.send_message(CLIENT_HELLO, encode_uint(self.client_id), encode_uint(connection_number))
        self.closed_event = threading.Event()
        threading.Thread(target=self.send_heartbeats, args=[self.closed_event], daemon=True).start()

    def send_heartbeats(self, closed_event):
        """Keep the connection open between calls. A call that reads sends its own heartbeats."""
        with suppress(OSError):
            while not closed_event.wait(HEARTBEAT_INTERVAL_S):
                with self.read_lock, self.write_lock:
                    if not closed_event.is_set():
                        self.send_message(CLIENT_HEARTBEAT)

    def close_connection(self):
        self.closed_event.set()
        if self.stream:
            # Closing repeats a write that has failed.
            with self.write_lock, suppress(ConnectionError, *TLS_CLOSURE_ERRORS):
                self.stream.close()

    def send_message(self, *fields):
        message = b"".join(fields)
        try:
            with self.write_lock:
                self.stream.write(struct.pack(">I", len(message)) + message)
                self.stream.flush()
        except TLS_CLOSURE_ERRORS as error:
            raise ConnectionResetError("the node closed the connection") from error

    def read_message(self):
        with self.read_lock:
            prefix = self.stream.read(4)
            if not prefix:
                raise ConnectionResetError("the node closed the connection")
            return io.BytesIO(self.stream.read(*struct.unpack(">I", prefix)))

    def wait_until_serving(self):
        while True:
            message = self.read_message()
            if message.read(1) == NODE_STATUS and read_uint(message) == SERVING_STATE:
                return
            self.send_message(CLIENT_HEARTBEAT)

    def read_answer(self, expected_tag, timeout_s=TIMEOUT_S):
        deadline = time.monotonic() + timeout_s
        while (message := self.read_message()).read(1) == NODE_STATUS:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no answer within {timeout_s} s")
            self.send_message(CLIENT_HEARTBEAT)
        read_uint(message)  # The epoch.
        assert message.read(1) == expected_tag
        return message

    def call_node(self, request_tag, fields, reply_tag):
        call_id = next(self.call_ids)
        self.send_message(request_tag, encode_uint(call_id), *fields)
        answer = self.read_answer(reply_tag)
        assert read_uint(answer) == call_id
        return answer

    def fetch_salt(self, user_name):
        """Return the salt and the iteration count of `user_name`."""
        answer = self.call_node(SALT_REQUEST, [encode_bytes(user_name.encode())], SALT_REPLY)
        return read_bytes(answer), read_uint(answer)

    def open_session(self, parameters=None):
        """Return the token of a new session with the startup `parameters`."""
        parameters = parameters or {}
        user = encode_bytes(self.login["user"].encode())
        salt, iteration_count = self.fetch_salt(self.login["user"])
        password = self.login["password"].encode()
        salted_password = hashlib.pbkdf2_hmac("sha256", password, salt, iteration_count)
        client_key = compute_hmac(salted_password, b"Client Key")
        auth_message = secrets.token_bytes(16)
        signature = compute_hmac(hashlib.sha256(client_key).digest(), auth_message)
        proof = bytes(left ^ right for left, right in zip(client_key, signature))

        fields = [user, encode_bytes(auth_message), encode_bytes(proof)]
        fields.append(encode_uint(len(parameters)))
        fields += [encode_bytes(text.encode()) for item in parameters.items() for text in item]
        answer = self.call_node(OPEN_REQUEST, fields, OPEN_REPLY)
        assert answer.read(1) == b"\1", answer.read()
        token = answer.read(TOKEN_SIZE)
        server_key = compute_hmac(salted_password, b"Server Key")
        assert read_bytes(answer) == compute_hmac(server_key, auth_message)
        payload = read_bytes(answer)
        key_offset = payload.index(BACKEND_KEY_HEADER) + len(BACKEND_KEY_HEADER)
        self.keys_by_token[token] = struct.unpack_from("!II", payload, key_offset)
        return token

    def cancel_request(self, token, sequence_number):
        """Cancel a request of the session, which may be in transit."""
        fields = [*map(encode_uint, self.keys_by_token[token]), encode_uint(sequence_number), b"\0"]
        self.call_node(CANCEL_REQUEST, fields, CALL_COMPLETION)

    def send_query(self, token, sequence_number, statement, age_us=0):
        payload = encode_message(b"Q", statement)
        acknowledged_number, zigzag_age, known_commit_lsn = sequence_number - 1, 2 * age_us, 0
        numbers = map(
            encode_uint, [sequence_number, acknowledged_number, zigzag_age, known_commit_lsn]
        )
        self.send_message(REQUEST, token, *numbers, encode_bytes(payload))

    def read_reply(self, timeout_s=TIMEOUT_S):
        answer = self.read_answer(REPLY, timeout_s)
        token, sequence_number = answer.read(TOKEN_SIZE), read_uint(answer)
        return Reply(token, sequence_number, ReplyStatus(read_uint(answer)), read_bytes(answer))

    def run_query(self, token, sequence_number, statement):
        self.send_query(token, sequence_number, statement)
        reply = self.read_reply()
        assert (reply.token, reply.sequence_number) == (token, sequence_number)
        return reply
