"""Writers whose commits are numbered, so that a copy of their data can be checked as a prefix."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime, timezone

import psycopg
from history import REFUSAL_SQLSTATE
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column

WRITER_COUNT = 3
LIST_ENTRIES = "SELECT token FROM entries ORDER BY number"


def get_time():
    return datetime.now(timezone.utc)


@dataclass
class Commits:
    intervals_by_token: dict = field(default_factory=dict)
    refused_tokens: set = field(default_factory=set)

    def wait_for_more(self):
        min_count = len(self.intervals_by_token) + 50
        wait_until(lambda: len(self.intervals_by_token) >= min_count)

    def check_restore(self, cluster, min_time, max_time):
        """Return the tokens in `cluster`, which must be the commits up to a time in that range."""
        with cluster.open_connection() as connection:
            tokens = query_column(connection, LIST_ENTRIES)
            [entry_count] = query_column(connection, "SELECT entry_count FROM total")
            numbers = query_column(connection, "SELECT number FROM entries ORDER BY number")
        assert numbers == list(range(1, entry_count + 1))
        intervals = self.intervals_by_token.items()
        assert set(tokens) >= {token for token, (_, end) in intervals if end <= min_time}
        assert set(tokens) <= {token for token, (start, _) in intervals if start <= max_time}
        return tokens


@contextmanager
def run_writers(cluster, final_sqlstates=()):
    """Each transaction appends an entry with the next number. Yields their Commits.

    An error in `final_sqlstates` ends a writer.
    """
    with cluster.open_connection() as connection:
        connection.execute(
            """CREATE TABLE IF NOT EXISTS entries (number int PRIMARY KEY, token uuid);
               CREATE TABLE IF NOT EXISTS total AS SELECT 0 AS entry_count"""
        )
    commits = Commits()
    stop_event = threading.Event()

    def write_entries():
        with cluster.open_connection() as connection:
            while not stop_event.is_set():
                token = uuid.uuid4()
                connection.execute("BEGIN; UPDATE total SET entry_count = entry_count + 1")
                connection.execute("INSERT INTO entries SELECT entry_count, %s FROM total", [token])
                start_time = get_time()
                try:
                    connection.execute("COMMIT")
                    commits.intervals_by_token[token] = start_time, get_time()
                except psycopg.Error as error:
                    assert error.sqlstate == REFUSAL_SQLSTATE
                    commits.refused_tokens.add(token)

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        futures = [pool.submit(write_entries) for _ in range(WRITER_COUNT)]
        try:
            commits.wait_for_more()
            yield commits
        finally:
            stop_event.set()
    for future in futures:
        if (error := future.exception()) and getattr(error, "sqlstate", "") not in final_sqlstates:
            raise error
