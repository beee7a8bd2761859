#!/usr/bin/python3
"""Rewrites the expected output in transcripts with that of a PostgreSQL 15 server.

Usage: record_transcript.py URI scripts/NAME.txt...

Each transcript runs in a temporary database. tests/support/transcript.h describes the
format.
"""

import re
import select
import socket
import struct
import sys
import uuid
from pathlib import Path

import psycopg

PROMPT = re.compile(r"([a-z]*)> (.*)")
POLL_INTERVAL_SECONDS = 0.05
Connection = psycopg.Connection[tuple[object, ...]]


def encode_message(message_type: bytes, *texts: str, suffix: bytes = b"") -> bytes:
    body = b"".join(text.encode() + b"\0" for text in texts) + suffix
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_input(text: str) -> tuple[bytes, bytes]:
    """Returns the messages of a step, and the types of the messages that can end its reply."""
    command, *words = text.split(" ")
    flush = encode_message(b"H")
    if command == "\\parse":
        return encode_message(b"P", words[0], " ".join(words[1:]), suffix=bytes(2)) + flush, b"1E"
    if command == "\\bind":
        values = [struct.pack("!i", len(word.encode())) + word.encode() for word in words[2:]]
        suffix = struct.pack("!hh", 0, len(values)) + b"".join(values) + bytes(2)
        return encode_message(b"B", *words[:2], suffix=suffix) + flush, b"2E"
    if command == "\\execute":
        row_count = struct.pack("!i", int(words[1]))
        return encode_message(b"E", words[0], suffix=row_count) + flush, b"CsE"
    if command == "\\copydata":
        return encode_message(b"d", suffix=" ".join(words).replace("|", "\n").encode()), b""
    messages = {
        "\\sync": encode_message(b"S"),
        "\\copydone": encode_message(b"c"),
        "\\copyfail": encode_message(b"f", "aborted"),
    }
    return messages.get(command, encode_message(b"Q", text)), b"ZG"


def format_row(body: bytes) -> str:
    texts = []
    offset = 2
    while offset < len(body):
        (size,) = struct.unpack_from("!i", body, offset)
        start, offset = offset + 4, offset + 4 + max(size, 0)
        texts.append("NULL" if size < 0 else body[start:offset].decode())
    return f"  [{'|'.join(texts)}]"


def format_error(body: bytes) -> list[str]:
    fields = dict.fromkeys("Dtcn", "") | {item[:1]: item[1:] for item in body.decode().split("\0")}
    lines = ["  ERROR {C}: {M}".format(**fields)]
    if fields["C"].startswith("23"):
        lines.append("  {D} (table={t} column={c} constraint={n})".format(**fields))
    return lines


class Session:
    """Logs in with libpq, which cannot send single messages, and then uses the socket directly."""

    def __init__(self, uri: str, database: str) -> None:
        options = r"-c TimeZone=UTC -c default_transaction_isolation=read\ committed"
        self.connection = psycopg.connect(uri, dbname=database, options=options, sslmode="disable")
        self.socket = socket.fromfd(self.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        self.socket.setblocking(True)
        self.final_types = b""
        self.rows: list[str] = []
        self.lines: list[str] = []

    def start_step(self, text: str) -> None:
        messages, self.final_types = encode_input(text)
        self.rows, self.lines = [], []
        self.socket.sendall(messages)

    def read_output(self, monitor: Connection) -> list[str] | None:
        """Returns the last result of the step, or None if it waits for a lock."""
        query = "SELECT 1 WHERE cardinality(pg_blocking_pids(%s)) > 0"
        while self.final_types:
            if select.select([self.socket], [], [], POLL_INTERVAL_SECONDS)[0]:
                self.read_message()
            elif monitor.execute(query, [self.connection.info.backend_pid]).fetchone():
                return None
        return self.lines

    def read_message(self) -> None:
        message_type, size = struct.unpack("!ci", self.socket.recv(5, socket.MSG_WAITALL))
        body = self.socket.recv(size - 4, socket.MSG_WAITALL)
        if message_type == b"D":
            self.rows.append(format_row(body))
        elif message_type == b"d":
            self.rows.append(f"  [{body[:-1].decode()}]")
        elif message_type == b"E":
            self.lines = format_error(body)
        elif message_type in b"CsG":
            tag = {b"s": "suspended", b"G": "copying"}.get(message_type, body[:-1].decode())
            self.lines, self.rows = self.rows + [f"  {tag}"], []
        if message_type in self.final_types:
            self.final_types = b""


def record_transcript(uri: str, database: str, monitor: Connection, path: Path) -> None:
    sessions: dict[str, Session] = {}
    waiting_names: set[str] = set()
    lines = []
    for line in path.read_text().splitlines():
        if not line.startswith("  "):
            lines.append(line)
        match = PROMPT.match(line)
        if not match:
            continue
        name, text = match.groups()
        if name not in sessions:
            sessions[name] = Session(uri, database)
        sessions[name].start_step(text)
        output = sessions[name].read_output(monitor)
        lines += ["  waiting"] if output is None else output
        for waiting_name in sorted(waiting_names):
            if (late_output := sessions[waiting_name].read_output(monitor)) is not None:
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
            monitor.execute(f"CREATE DATABASE {database} TEMPLATE template0 LOCALE 'C.UTF-8'")
            try:
                record_transcript(uri, database, monitor, Path(path))
            finally:
                monitor.execute(f"DROP DATABASE {database} WITH (FORCE)")


if __name__ == "__main__":
    main()
