"""The interface of a workload, and the session through which it sends statements."""

import asyncio
import contextlib
import itertools
import random
from collections import Counter
from collections.abc import AsyncIterator
from typing import Any

import psycopg

Rows = list[tuple[Any, ...]]

SERIALIZABLE = "SERIALIZABLE"
SNAPSHOT_LEVELS = ("REPEATABLE READ", SERIALIZABLE)
ISOLATION_LEVELS = ("READ COMMITTED", *SNAPSHOT_LEVELS)
# A serialization failure, a deadlock and a refused commit. Each is a definite rollback.
RETRY_SQLSTATES = ("40001", "40P01", "40000")


class RollbackRequest(Exception):
    """The session has rolled back a transaction instead of committing it."""


class Session:
    def __init__(self, connection: psycopg.AsyncConnection[Any], seed: str) -> None:
        self.connection = connection
        self.random = random.Random(seed)

    async def run_sql(self, text: str, *parameters: Any) -> Rows:
        """Returns the statement's rows, or else its row count as the only value."""
        cursor = await self.connection.execute(text.encode(), parameters or None)
        return await cursor.fetchall() if cursor.description else [(cursor.rowcount,)]

    async def run_with_delay(self, text: str, *parameters: Any) -> Rows:
        """Like run_sql, but at times spends about 1 ms on each row that the statement returns.

        Other sessions can then commit between its reads and its end. The column's name makes the
        plan a new one, which the server has not yet found to be contended.
        """
        is_query = text.startswith("SELECT")
        if not (is_query or "RETURNING" in text) or self.random.random() > 0.15:
            return await self.run_sql(text, *parameters)
        column = f"md5(repeat(random()::text, 30000)) AS delay_{self.random.getrandbits(32)}"
        text = f"SELECT *, {column} FROM ({text}) query" if is_query else f"{text}, {column}"
        return [row[:-1] for row in await self.run_sql(text, *parameters)]

    async def query_value(self, text: str, *parameters: Any) -> Any:
        [(value,)] = await self.run_sql(text, *parameters)
        return value

    async def sleep_at_times(self) -> None:
        if self.random.random() < 0.2:
            await asyncio.sleep(self.random.uniform(0, 0.01))

    @contextlib.asynccontextmanager
    async def run_block(self, mode: str | None) -> AsyncIterator[None]:
        """Commits the body at the isolation level `mode`, or raises. None means autocommit."""
        if mode is None:
            yield
            return
        await self.run_sql(f"BEGIN ISOLATION LEVEL {mode}")
        try:
            yield
            await self.sleep_at_times()
            if self.random.random() < 0.1:
                raise RollbackRequest
        except (psycopg.Error, RollbackRequest):
            if not self.connection.closed:
                await self.run_sql("ROLLBACK")
            raise
        await self.run_sql("COMMIT")


class Workload:
    """All sessions of a workload share one instance and one event loop."""

    schema: str
    is_distributed = False
    session_count = 8
    expected_sqlstates: tuple[str, ...] = ()

    def __init__(self) -> None:
        self.violations: list[str] = []
        self.figures: Counter[str] = Counter()
        self.unique_ids = itertools.count(1)

    def check_equal(self, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.violations.append(f"{subject}: got {actual}, expected {expected}")

    def check_same_rows(self, subject: str, actual: Rows, expected: Rows) -> None:
        actual_counts, expected_counts = Counter(map(str, actual)), Counter(map(str, expected))
        self.check_equal(f"surplus {subject}", list(actual_counts - expected_counts)[:5], [])
        self.check_equal(f"missing {subject}", list(expected_counts - actual_counts)[:5], [])

    async def prepare_observer(self, session: Session) -> None:
        """Runs before the load, in the session that later runs check_final_state."""

    async def run_transaction(self, session: Session) -> None:
        raise NotImplementedError

    async def check_final_state(self, session: Session) -> None:
        raise NotImplementedError
