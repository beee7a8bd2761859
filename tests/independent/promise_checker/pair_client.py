"""A session protocol client that records every reply of every node, superseded ones included."""

import asyncio
import contextlib
import hashlib
import hmac
import itertools
import secrets
from dataclasses import dataclass

from promise_checker import wire
from promise_checker.history import Reply, ReplyStatus, Request, get_time

HEARTBEAT_INTERVAL = 0.1
SILENCE_TIMEOUT = 1.0
# Longer than a pause or partition, so that a broadcasting client stays on the old primary.
BROADCAST_SILENCE_TIMEOUT = 6.0
RECONNECT_DELAY = 0.05

REPLY_TAG, SALT_TAG, OPEN_TAG, CLOSE_TAG = 0, 1, 2, 4
SESSION_END_NOTICE_TAG = 4


@dataclass(frozen=True)
class ClusterAddress:
    gateway_uri: str
    node_addresses: list[str]
    pair_name: str
    user: str
    password: str
    cluster_secret: str


@dataclass
class NodeConnection:
    writer: asyncio.StreamWriter
    primary_epoch: int | None = None  # The epoch in which the node claims to be the primary.

    def send_message(self, message: bytes) -> None:
        if not self.writer.is_closing():
            self.writer.write(wire.encode_frame(message))


@dataclass
class PendingRequest:
    payload: bytes
    start_time: float
    answer: asyncio.Future[tuple[int, bytes]]


def compute_hmac(key: bytes, message: bytes) -> bytes:
    return hmac.digest(key, message, "sha256")


async def read_frame(reader: asyncio.StreamReader, timeout: float) -> bytes:
    async with asyncio.timeout(timeout):
        return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))


class PairClient:
    """Follows the routing rules of docs/session-protocol.md.

    With `broadcast`, it also sends each request to every other node and accepts the first reply of
    any epoch. Whatever an old primary acknowledges then enters the history as acknowledged.
    """

    def __init__(self, address: ClusterAddress, broadcast: bool) -> None:
        self._address = address
        self._broadcast = broadcast
        self._client_id = secrets.randbits(64)
        self._counter = itertools.count(1)
        self._connections: dict[int, NodeConnection] = {}
        self._highest_epoch = 0
        self._primary: NodeConnection | None = None
        self._records: dict[tuple[bytes, int], Request] = {}
        self._pending_requests: dict[tuple[bytes, int], PendingRequest] = {}
        self._pending_calls: dict[int, tuple[bytes, asyncio.Future[wire.Decoder]]] = {}

    async def maintain_connections(self) -> None:
        """Runs until it is cancelled."""
        node_count = len(self._address.node_addresses)
        await asyncio.gather(self._send_heartbeats(), *map(self._maintain_node, range(node_count)))

    async def open_session(self) -> bytes:
        """Returns the session token."""
        user = wire.encode_bytes(self._address.user.encode())
        salt_reply = await self._send_call(SALT_TAG, user)
        salted_password = hashlib.pbkdf2_hmac(
            "sha256",
            self._address.password.encode(),
            salt_reply.read_bytes(),
            salt_reply.read_uint(),
        )
        auth_message = secrets.token_hex().encode()
        client_key = compute_hmac(salted_password, b"Client Key")
        signature = compute_hmac(hashlib.sha256(client_key).digest(), auth_message)
        proof = bytes(left ^ right for left, right in zip(client_key, signature))
        fields = user + wire.encode_bytes(auth_message) + wire.encode_bytes(proof) + b"\x00"
        open_reply = await self._send_call(OPEN_TAG, fields)
        if not open_reply.read_u8():
            raise ConnectionError(f"OpenRequest was refused: {open_reply.read()!r}")
        token = open_reply.read(16)
        server_key = compute_hmac(salted_password, b"Server Key")
        if open_reply.read_bytes() != compute_hmac(server_key, auth_message):
            raise ValueError("OpenReply has a wrong server_signature")
        return token

    async def close_session(self, token: bytes) -> None:
        await self._send_call(CLOSE_TAG, token)

    async def send_request(
        self, token: bytes, sequence_number: int, payload: bytes, record: Request
    ) -> tuple[int, bytes]:
        """Returns the status and payload of the first reply, and adds all replies to `record`."""
        key = (token, sequence_number)
        self._records[key] = record
        answer = asyncio.get_running_loop().create_future()
        self._pending_requests[key] = PendingRequest(payload, record.start_time, answer)
        message = self._encode_pending_request(key)
        for connection in self._connections.values():
            if connection is self._primary:
                connection.send_message(message)
            elif self._broadcast:
                connection.send_message(message)
                record.reached_old_primary |= connection.primary_epoch is not None
        try:
            return await self._pending_requests[key].answer
        finally:
            del self._pending_requests[key]

    def _encode_pending_request(self, key: tuple[bytes, int]) -> bytes:
        pending = self._pending_requests[key]
        return wire.encode_request(*key, get_time() - pending.start_time, pending.payload)

    async def _send_call(self, tag: int, fields: bytes) -> wire.Decoder:
        call_id = next(self._counter)
        message = bytes([0, tag]) + wire.encode_uint(call_id) + fields
        answer: asyncio.Future[wire.Decoder] = asyncio.get_running_loop().create_future()
        self._pending_calls[call_id] = (message, answer)
        if self._primary:
            self._primary.send_message(message)
        try:
            return await answer
        finally:
            del self._pending_calls[call_id]

    async def _send_heartbeats(self) -> None:
        while True:
            for connection in self._connections.values():
                connection.send_message(b"\x02")
            await asyncio.sleep(HEARTBEAT_INTERVAL)

    async def _maintain_node(self, node: int) -> None:
        while True:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                await self._run_connection(node)
            await asyncio.sleep(RECONNECT_DELAY)

    async def _run_connection(self, node: int) -> None:
        host, port = self._address.node_addresses[node].rsplit(":", 1)
        async with asyncio.timeout(SILENCE_TIMEOUT):
            reader, writer = await asyncio.open_connection(host, int(port))
        connection = NodeConnection(writer)
        timeout = BROADCAST_SILENCE_TIMEOUT if self._broadcast else SILENCE_TIMEOUT
        try:
            await self._run_handshake(reader, connection)
            self._connections[node] = connection
            while True:
                self._handle_message(node, wire.Decoder(await read_frame(reader, timeout)))
        finally:
            writer.transport.abort()
            self._connections.pop(node, None)
            if self._primary is connection:
                self._primary = None

    async def _run_handshake(
        self, reader: asyncio.StreamReader, connection: NodeConnection
    ) -> None:
        secret = self._address.cluster_secret.encode()
        greeting = wire.encode_greeting(self._address.pair_name, secrets.token_bytes(32))
        connection.send_message(greeting)
        greetings = greeting + await read_frame(reader, SILENCE_TIMEOUT)
        connection.send_message(compute_hmac(secret, b"\x00" + greetings))
        if await read_frame(reader, SILENCE_TIMEOUT) != compute_hmac(secret, b"\x01" + greetings):
            raise ValueError("the node's handshake proof does not match cluster_secret")
        connection_number = next(self._counter)
        connection.send_message(
            b"\x01" + wire.encode_uint(self._client_id) + wire.encode_uint(connection_number)
        )

    def _handle_message(self, node: int, message: wire.Decoder) -> None:
        if message.read_u8() == 1:
            self._handle_status(self._connections[node], message.read_u8(), message.read_uint())
            return
        epoch, tag = message.read_uint(), message.read_u8()
        if tag == REPLY_TAG:
            self._handle_reply(node, epoch, message)
        elif tag != SESSION_END_NOTICE_TAG and epoch >= self._highest_epoch:
            call = self._pending_calls.get(message.read_uint())
            if call and not call[1].done():
                call[1].set_result(message)

    def _handle_status(self, connection: NodeConnection, state: int, epoch: int) -> None:
        connection.primary_epoch = epoch if state else None
        if not state and self._primary is connection:
            self._primary = None
        if not state or epoch < self._highest_epoch:
            return
        if self._primary is not connection or epoch > self._highest_epoch:
            self._primary, self._highest_epoch = connection, epoch
            for key in self._pending_requests:
                connection.send_message(self._encode_pending_request(key))
            for call_message, _ in self._pending_calls.values():
                connection.send_message(call_message)

    def _handle_reply(self, node: int, epoch: int, message: wire.Decoder) -> None:
        key = (message.read(16), message.read_uint())
        status, payload = message.read_u8(), message.read_bytes()
        has_ended = status == ReplyStatus.SESSION_ENDED
        digest = hashlib.sha256(wire.remove_last_message(payload) if has_ended else payload)
        self._records[key].replies.append(
            Reply(node, epoch, status, digest.hexdigest()[:16], get_time())
        )
        accepts_old_epoch = self._broadcast and status != ReplyStatus.REJECTED
        pending = self._pending_requests.get(key)
        if pending and not pending.answer.done():
            if epoch >= self._highest_epoch or accepts_old_epoch:
                pending.answer.set_result((status, payload))
