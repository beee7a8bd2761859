"""The schema, the SQL of each action, and a client that records what it sends and receives."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator

from promise_checker.history import (
    NO_ANSWER,
    Action,
    Request,
    Transaction,
    Transport,
    Workload,
    get_time,
)
from promise_checker.sessions import Session

REQUEST_TIMEOUT = 40.0
LOGIN_RETRY_DELAY = 0.1
REPEAT_PROBABILITY = 0.2
NUMBER_COUNT = 5000

# `tickets` has no unique constraint on its seats: only isolation prevents a second sale.
SCHEMA = f"""
CREATE TABLE lists (id bigint PRIMARY KEY, elements text NOT NULL);
CREATE TABLE numbers (number integer PRIMARY KEY);
INSERT INTO numbers SELECT generate_series(1, {NUMBER_COUNT});
CREATE TABLE tickets (ticket bigint PRIMARY KEY, service bigint NOT NULL, seat integer NOT NULL);
CREATE INDEX ON tickets (service);
"""
DROP_SCHEMA = "DROP TABLE IF EXISTS lists, numbers, tickets"

SELECT_LISTS = "SELECT id, elements FROM lists WHERE id BETWEEN %s AND %s ORDER BY id"
TEMPLATES = {
    Action.BEGIN: "BEGIN ISOLATION LEVEL SERIALIZABLE",
    Action.SET_READ_ONLY: "SET TRANSACTION READ ONLY",
    Action.COMMIT: "COMMIT",
    Action.ROLLBACK: "ROLLBACK",
    Action.SAVEPOINT: "SAVEPOINT latest",
    Action.ROLLBACK_TO_SAVEPOINT: "ROLLBACK TO latest",
    Action.APPEND: "INSERT INTO lists VALUES (%s, %s::bigint::text) ON CONFLICT (id) DO UPDATE"
    " SET elements = lists.elements || ' ' || excluded.elements RETURNING id, elements",
    Action.READ: SELECT_LISTS,
    Action.LOCK_NOWAIT: "SELECT id FROM lists WHERE id = %s FOR UPDATE NOWAIT",
    Action.DECLARE_LISTS: f"DECLARE list_cursor CURSOR FOR {SELECT_LISTS}",
    Action.FETCH_LISTS: "FETCH %s FROM list_cursor",
    Action.DECLARE_NUMBERS: "DECLARE number_cursor CURSOR FOR"
    " SELECT number FROM numbers WHERE number >= %s ORDER BY number",
    Action.FETCH_NUMBERS: "FETCH %s FROM number_cursor",
    Action.READ_TICKETS: "SELECT * FROM tickets WHERE service BETWEEN %s AND %s",
    Action.SELL: "INSERT INTO tickets VALUES (%s, %s, %s)",
    Action.COUNT_WAITERS: "SELECT count(*) FROM pg_lock_waits"
    " WHERE key = '(id) = (' || %s::bigint::text || ')'",
}


class RequestFailed(Exception):
    """Ends the body of `Recorder.record_transaction`."""


class Recorder:
    """Runs transactions on one session, which it reopens when needed, and keeps their record."""

    def __init__(self, index: int, seed: int, transport: Transport, session: Session) -> None:
        self.index = index
        self.random = random.Random(f"{seed}/{index}")
        self.session = session
        self.transactions: list[Transaction] = []
        self.transport = transport
        self._id_count = 0

    def create_unique_id(self) -> int:
        self._id_count += 1
        return self._id_count * 10_000 + self.index

    @contextlib.asynccontextmanager
    async def record_transaction(self, workload: Workload) -> AsyncIterator[Transaction]:
        """Records the requests of the body as one transaction, and rolls back if one fails."""
        await self._ensure_session()
        name = f"{self.index}/{len(self.transactions)}"
        transaction = Transaction(name, workload, self.transport)
        self.transactions.append(transaction)
        try:
            yield transaction
        except RequestFailed:
            first_action, last_action = (transaction.requests[index].action for index in (0, -1))
            if self.session.is_open and first_action == Action.BEGIN:
                if last_action != Action.COMMIT:
                    with contextlib.suppress(RequestFailed):
                        await self.run_action(Action.ROLLBACK)

    async def run_action(self, action: Action, *arguments: int) -> list[list[str]]:
        """Returns the rows of the result, or raises RequestFailed."""
        if self.random.random() < REPEAT_PROBABILITY:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.session.repeat_last_request(), REQUEST_TIMEOUT)
        template = TEMPLATES[action]
        request = Request(action, list(arguments), template % arguments, get_time())
        self.transactions[-1].requests.append(request)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT):
                await self.session.execute_request(request, template)
            request.end_time = get_time()
        except TimeoutError:
            request.sqlstate = NO_ANSWER
            await self.close_session()
        if request.sqlstate or not self.session.is_open:
            raise RequestFailed
        return request.rows

    async def append_element(self, key: int) -> None:
        await self.run_action(Action.APPEND, key, self.create_unique_id())

    async def close_session(self) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.session.close_session(), REQUEST_TIMEOUT)

    async def _ensure_session(self) -> None:
        async with asyncio.timeout(REQUEST_TIMEOUT):
            while not self.session.is_open:
                try:
                    await self.session.open_session()
                except ConnectionError:
                    await asyncio.sleep(LOGIN_RETRY_DELAY)
