"""One interface to sessions through the gateway and through the session protocol."""

from abc import ABC, abstractmethod

import psycopg

from promise_checker import wire
from promise_checker.history import NO_ANSWER, ReplyStatus, Request
from promise_checker.pair_client import PairClient


class Session(ABC):
    is_open = False

    @abstractmethod
    async def open_session(self) -> None:
        """Logs in, or raises ConnectionError."""

    @abstractmethod
    async def close_session(self) -> None:
        """Ends the session if it is open."""

    @abstractmethod
    async def execute_request(self, request: Request, template: str) -> None:
        """Runs `request` and stores its result in it. `template` is its SQL with placeholders."""

    @abstractmethod
    async def repeat_last_request(self) -> None:
        """Sends the last answered request again, if the transport has sequence numbers."""


class GatewaySession(Session):
    """Uses psycopg, which binds parameters and prepares the statements that it sees often."""

    _connection: psycopg.AsyncConnection[tuple[object, ...]]

    def __init__(self, uri: str) -> None:
        self._uri = uri

    async def open_session(self) -> None:
        try:
            self._connection = await psycopg.AsyncConnection.connect(self._uri, autocommit=True)
        except psycopg.OperationalError as error:
            raise ConnectionError(str(error)) from error
        self.is_open = True

    async def close_session(self) -> None:
        if self.is_open:
            self.is_open = False
            await self._connection.close()

    async def execute_request(self, request: Request, template: str) -> None:
        try:
            if request.arguments and not template.startswith(("DECLARE", "FETCH")):
                cursor = await self._connection.execute(template.encode(), request.arguments)
            else:
                cursor = await self._connection.execute(request.sql.encode())
            request.command_tag = cursor.statusmessage or ""
            if cursor.description:
                request.rows = [list(map(str, row)) for row in await cursor.fetchall()]
        except psycopg.Error as error:
            request.sqlstate, request.error_message = error.sqlstate or NO_ANSWER, str(error)
            if error.sqlstate in (None, "40P02") or error.diag.severity == "FATAL":
                await self.close_session()

    async def repeat_last_request(self) -> None:
        """Does nothing: the gateway owns the sequence numbers."""


class ProtocolSession(Session):
    def __init__(self, client: PairClient) -> None:
        self._client = client
        self._token = b""
        self._sequence_number = 0
        self._last_request: Request | None = None

    async def open_session(self) -> None:
        self._token = await self._client.open_session()
        self._sequence_number, self._last_request, self.is_open = 0, None, True

    async def close_session(self) -> None:
        if self.is_open:
            self.is_open = False
            await self._client.close_session(self._token)

    async def execute_request(self, request: Request, template: str) -> None:
        self._sequence_number += 1
        self._last_request = request
        status, payload = await self._send_request(request)
        if status == ReplyStatus.PARTIAL:
            raise ValueError(f"the result of {request.sql!r} exceeds one reply")
        wire.decode_result(payload, request)
        if status != ReplyStatus.COMPLETE:
            await self.close_session()

    async def repeat_last_request(self) -> None:
        if self.is_open and self._last_request:
            await self._send_request(self._last_request)

    async def _send_request(self, request: Request) -> tuple[int, bytes]:
        payload = wire.encode_query(request.sql)
        return await self._client.send_request(self._token, self._sequence_number, payload, request)
