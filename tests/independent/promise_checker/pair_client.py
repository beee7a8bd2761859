"""A session protocol client that records every reply of every node, superseded ones included."""

import asyncio
import contextlib
import hashlib
import hmac
import itertools
import secrets
from collections.abc import Awaitable, Callable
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
WORKER_HELLO_TAG = 7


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
    worker: "WorkerConnection | None" = None  # For that epoch.

    def send_message(self, message: bytes) -> None:
        if not self.writer.is_closing():
            self.writer.write(wire.encode_frame(message))

    def close_worker(self) -> None:
        if self.worker:
            self.worker.connection.writer.transport.abort()
            self.worker = None


@dataclass
class WorkerConnection:
    connection: NodeConnection
    session_id: int
    slot_count: int
    worker_count: int

    def serves_session(self, session_id: int) -> bool:
        slot_distance = session_id % self.slot_count - self.session_id % self.slot_count
        return self.worker_count > 0 and slot_distance % self.worker_count == 0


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


async def repeat_connection(run_connection: Callable[[int], Awaitable[None]], node: int) -> None:
    while True:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await run_connection(node)
        await asyncio.sleep(RECONNECT_DELAY)


class PairClient:
    """Follows the routing rules of docs/session-protocol.md.

    It connects to one worker of each primary, so that both kinds of connection carry requests.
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
        self._session_ids: dict[bytes, int] = {}
        self._records: dict[tuple[bytes, int], Request] = {}
        self._pending_requests: dict[tuple[bytes, int], PendingRequest] = {}
        self._pending_calls: dict[int, tuple[bytes, asyncio.Future[wire.Decoder]]] = {}

    async def maintain_connections(self) -> None:
        """Runs until it is cancelled."""
        nodes = range(len(self._address.node_addresses))
        await asyncio.gather(
            self._send_heartbeats(),
            *(repeat_connection(self._run_connection, node) for node in nodes),
            *(repeat_connection(self._run_worker_connection, node) for node in nodes),
        )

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
        self._session_ids[token] = wire.find_session_id(open_reply.read_bytes())
        return token

    async def close_session(self, token: bytes) -> None:
        await self._send_call(CLOSE_TAG, token)

    async def send_request(
        self, token: bytes, sequence_number: int, payload: bytes, record: Request
    ) -> tuple[int, bytes]:
        """Returns the status and payload of the first reply, and adds all replies to `record`."""
        key = (token, sequence_number)
        is_first_transmission = key not in self._records
        self._records[key] = record
        answer = asyncio.get_running_loop().create_future()
        self._pending_requests[key] = PendingRequest(payload, record.start_time, answer)
        message = self._encode_pending_request(key)
        for connection in self._connections.values():
            if connection is not self._primary:
                if not self._broadcast:
                    continue
                record.reached_old_primary |= connection.primary_epoch is not None
            worker = connection.worker
            if is_first_transmission and worker and worker.serves_session(self._session_ids[token]):
                worker.connection.send_message(message)
                record.reached_worker = True
            else:
                connection.send_message(message)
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

    async def _connect_to_node(self, node: int) -> tuple[asyncio.StreamReader, NodeConnection]:
        host, port = self._address.node_addresses[node].rsplit(":", 1)
        async with asyncio.timeout(SILENCE_TIMEOUT):
            reader, writer = await asyncio.open_connection(host, int(port))
        return reader, NodeConnection(writer)

    async def _run_worker_connection(self, node: int) -> None:
        main_connection = self._connections.get(node)
        if not main_connection or main_connection.primary_epoch is None or not self._session_ids:
            return
        epoch, session_id = main_connection.primary_epoch, max(self._session_ids.values())
        reader, connection = await self._connect_to_node(node)
        try:
            await self._run_handshake(reader, connection)
            hello = (WORKER_HELLO_TAG, self._client_id, session_id, 0, 0, 0)
            connection.send_message(b"".join(map(wire.encode_uint, hello)))
            assignment = wire.Decoder((await read_frame(reader, SILENCE_TIMEOUT))[1:])
            if self._connections.get(node) is not main_connection:
                return
            if main_connection.primary_epoch != epoch:
                return
            main_connection.worker = WorkerConnection(
                connection, session_id, assignment.read_uint(), assignment.read_uint()
            )
            while True:
                message = await read_frame(reader, BROADCAST_SILENCE_TIMEOUT)
                if message.startswith(b"\x00"):
                    self._handle_message(node, wire.Decoder(message))
        finally:
            connection.writer.transport.abort()
            worker, main_connection.worker = main_connection.worker, None
            if worker and main_connection is self._primary:
                self._resend_requests(main_connection)

    def _resend_requests(self, connection: NodeConnection) -> None:
        for key in self._pending_requests:
            connection.send_message(self._encode_pending_request(key))

    async def _run_connection(self, node: int) -> None:
        reader, connection = await self._connect_to_node(node)
        timeout = BROADCAST_SILENCE_TIMEOUT if self._broadcast else SILENCE_TIMEOUT
        try:
            await self._run_handshake(reader, connection)
            connection.send_message(
                b"\x01" + wire.encode_uint(self._client_id) + wire.encode_uint(next(self._counter))
            )
            self._connections[node] = connection
            while True:
                self._handle_message(node, wire.Decoder(await read_frame(reader, timeout)))
        finally:
            connection.writer.transport.abort()
            connection.close_worker()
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
        if not state or epoch != connection.primary_epoch:
            connection.close_worker()
        connection.primary_epoch = epoch if state else None
        if not state and self._primary is connection:
            self._primary = None
        if not state or epoch < self._highest_epoch:
            return
        if self._primary is not connection or epoch > self._highest_epoch:
            self._primary, self._highest_epoch = connection, epoch
            self._resend_requests(connection)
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
