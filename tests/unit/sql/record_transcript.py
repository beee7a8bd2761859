#!/usr/bin/python3
"""Rewrites the expected output in transcripts with that of a PostgreSQL 15 server.

Usage: record_transcript.py URI scripts/NAME.txt...

Each transcript runs in a temporary database. script_test.cpp describes the format.
"""

import re
import select
import sys
import uuid
from pathlib import Path

import psycopg
from psycopg import pq
from psycopg.pq.abc import PGresult

PROMPT = re.compile(r"([a-z]*)> (.*)")
POLL_INTERVAL_SECONDS = 0.05
Connection = psycopg.Connection[tuple[object, ...]]


def get_error_field(result: PGresult, field: pq.DiagnosticField) -> str:
    return (result.error_field(field) or b"").decode()


def format_result(result: PGresult) -> list[str]:
    if result.status != pq.ExecStatus.FATAL_ERROR:
        lines = []
        for row in range(result.ntuples):
            values = [result.get_value(row, column) for column in range(result.nfields)]
            texts = ["NULL" if value is None else value.decode() for value in values]
            lines.append(f"  [{'|'.join(texts)}]")
        return lines + [f"  {(result.command_status or b'').decode()}"]

    fields = {field.name: get_error_field(result, field) for field in pq.DiagnosticField}
    lines = ["  ERROR {SQLSTATE}: {MESSAGE_PRIMARY}".format(**fields)]
    if fields["SQLSTATE"].startswith("23"):
        lines.append(
            "  {MESSAGE_DETAIL} (table={TABLE_NAME} column={COLUMN_NAME} "
            "constraint={CONSTRAINT_NAME})".format(**fields)
        )
    return lines


def read_output(session: Connection, monitor: Connection) -> list[str] | None:
    """Returns the output of the session's last statement, or None if it waits for a lock."""
    lines: list[str] = []
    while True:
        session.pgconn.consume_input()
        while not session.pgconn.is_busy():
            result = session.pgconn.get_result()
            if result is None:
                return lines
            lines = format_result(result)
        if select.select([session.pgconn.socket], [], [], POLL_INTERVAL_SECONDS)[0]:
            continue
        query = "SELECT 1 WHERE cardinality(pg_blocking_pids(%s)) > 0"
        if monitor.execute(query, [session.pgconn.backend_pid]).fetchone():
            return None


def record_transcript(uri: str, database: str, monitor: Connection, path: Path) -> None:
    sessions: dict[str, Connection] = {}
    waiting_names: set[str] = set()
    lines = []
    for line in path.read_text().splitlines():
        if not line.startswith("  "):
            lines.append(line)
        match = PROMPT.match(line)
        if not match:
            continue
        name, sql = match.groups()
        if name not in sessions:
            sessions[name] = psycopg.connect(uri, dbname=database, options="-c TimeZone=UTC")
        sessions[name].pgconn.send_query(sql.encode())
        output = read_output(sessions[name], monitor)
        lines += output or ["  waiting"]
        for waiting_name in sorted(waiting_names):
            if late_output := read_output(sessions[waiting_name], monitor):
                lines += [f"  {waiting_name} continues:"] + late_output
                waiting_names.remove(waiting_name)
        if output is None:
            waiting_names.add(name)
    path.write_text("\n".join(lines) + "\n")


def main() -> None:
    uri, *paths = sys.argv[1:]
    with psycopg.connect(uri, autocommit=True) as monitor:
        for path in paths:
            database = f"transcript_{uuid.uuid4().hex}"
            monitor.execute(f"CREATE DATABASE {database} TEMPLATE template0 LOCALE 'C'")
            try:
                record_transcript(uri, database, monitor, Path(path))
            finally:
                monitor.execute(f"DROP DATABASE {database} WITH (FORCE)")


if __name__ == "__main__":
    main()
