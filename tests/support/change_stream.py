"""A client of logical replication, on psycopg2."""

import select
import struct
import time
from io import BytesIO

import psycopg
import psycopg2
import psycopg2.extras
import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT, SLOWDOWN_FACTOR

RECEIVE_TIMEOUT_S = 30 * SLOWDOWN_FACTOR
FIRST_USER_OID = 16384


def run_lines(connection, file_name):
    """Return the lines that fail, each with its SQLSTATE."""
    failures = []
    for line in (REPOSITORY_ROOT / "tests/logical" / file_name).read_text().splitlines():
        try:
            connection.execute(line)
        except psycopg.Error as error:
            failures.append((line, error.sqlstate))
    return failures


def get_sqlstate(function, *arguments, **options):
    with pytest.raises((psycopg.Error, psycopg2.Error)) as failure:
        function(*arguments, **options)
    return failure.value.diag.sqlstate


def parse_lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def open_replication_connection(uri, **parameters):
    factory = psycopg2.extras.LogicalReplicationConnection
    return psycopg2.connect(uri, connection_factory=factory, **parameters)


class MessageReader(BytesIO):
    def read_fields(self, layout):
        return struct.unpack(f"!{layout}", self.read(struct.calcsize(f"!{layout}")))

    def read_string(self):
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def read_value(self):
        kind = self.read(1)
        if kind == b"n":
            return None
        value = self.read(*self.read_fields("I"))
        return value.decode() if kind == b"t" else value

    def read_tuples(self):
        tuples = {}
        while kind := self.read(1).decode():
            tuples[kind] = tuple(self.read_value() for _ in range(*self.read_fields("H")))
        return tuples

    def read_column(self):
        flags, name = *self.read_fields("B"), self.read_string()
        type_oid, modifier = self.read_fields("Ii")
        return flags, name, min(type_oid, FIRST_USER_OID), modifier


class ChangeStream:
    """Decodes pgoutput into tuples that have no position, time or OID of a user object."""

    def __init__(self, uri, slot_name="feed", publications="feed", start_lsn=0, **options):
        self.connection = open_replication_connection(uri)
        self.cursor = self.connection.cursor()
        options = {"proto_version": "1", "publication_names": publications, **options}
        self.cursor.start_replication(slot_name, start_lsn=start_lsn, options=options)
        self.relations_by_oid = {}
        self.position = None  # Of the last message.

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def read_message(self):
        deadline = time.monotonic() + RECEIVE_TIMEOUT_S
        while not (message := self.cursor.read_message()):
            assert time.monotonic() < deadline
            select.select([self.cursor], [], [], 0.01)
        self.position = message.data_start
        return self.decode_message(MessageReader(message.payload))

    def decode_message(self, reader):
        kind = reader.read(1).decode()
        if kind in "BC":
            return (kind,)
        if kind == "T":
            count, flags = reader.read_fields("IB")
            oids = reader.read_fields(f"{count}I")
            return kind, sorted(self.relations_by_oid[oid] for oid in oids), flags
        (oid,) = reader.read_fields("I")
        if kind in "IUD":
            return kind, self.relations_by_oid[oid], reader.read_tuples()
        name = reader.read_string(), reader.read_string()
        if kind == "R":
            identity, count = reader.read_fields("cH")
            self.relations_by_oid[oid] = (
                name,
                identity,
                [reader.read_column() for _ in range(count)],
            )
        return kind, name

    def read_transaction(self):
        """Return its changes, each with the Relation message that was valid for it."""
        assert self.read_message() == ("B",)
        return [message for message in iter(self.read_message, ("C",)) if message[0] not in "RY"]

    def read_new_rows(self):
        return [tuples["N"] for _, _, tuples in self.read_transaction()]

    def confirm_position(self):
        self.cursor.send_feedback(flush_lsn=self.position, force=True)
