"""Random sequences of protocol messages get the replies that PostgreSQL gives."""

import os
import random
import re
import socket
import struct

import psycopg
import pytest
from postgres_messages import encode_message
from postgres_server import install_postgres_18, run_postgres

SEEDS = range(*map(int, os.environ.get("MESSAGE_SEEDS", "0:4").split(":")))
BATCH_COUNT = 400

# PostgreSQL keeps the portal of a failed or a utility statement, only to refuse to run it.
NOT_RUNNABLE_SQLSTATES = {b"34000", b"55000", b"25P02"}
DATA_STATEMENTS = [
    "SELECT id, n FROM t ORDER BY id",
    "SELECT id, n FROM t ORDER BY n, id",
    "SELECT sum(n) FROM t",
    "SELECT nope FROM t",
    "SELEC",
    "UPDATE t SET n = n + 1",
    "UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n",
    "INSERT INTO t VALUES (1, 0)",
]
STATEMENTS = DATA_STATEMENTS + [
    "",
    "BEGIN",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "ROLLBACK",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "SET TRANSACTION READ ONLY",
    "SHOW transaction_read_only",
    "DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY id",
    "DECLARE c CURSOR WITH HOLD FOR SELECT id, n FROM t ORDER BY id",
    "FETCH 2 c",
    "MOVE c",
    "CLOSE c",
]


def generate_command(generator):
    text = generator.choice(STATEMENTS)
    statement, portal = generator.choices(
        ["", "a", "b"] if text in DATA_STATEMENTS else ["", "u"], k=2
    )
    # PostgreSQL also keeps a finished unnamed portal after Sync, so none is executed then.
    later_execute = encode_message(b"E", generator.choice("ab"), suffix=struct.pack("!i", 2))
    close = encode_message(b"C", "S" + statement) if statement else b""
    parse = close + encode_message(b"P", statement, text, suffix=bytes(2))
    bind = encode_message(b"C", "P" + portal) if portal else b""
    bind += encode_message(b"B", portal, statement, suffix=bytes(6))
    describe = encode_message(b"D", "P" + portal)
    execute = encode_message(b"E", portal, suffix=struct.pack("!i", generator.choice([0, 0, 3])))
    return generator.choice(
        [parse + bind + describe + execute] * 3
        + [parse + bind + execute, parse, later_execute, later_execute]
        + ([bind + execute] if portal == "" else [])
        + ([parse + bind] * 4 + [parse + bind + execute * 2] if text in DATA_STATEMENTS else [])
        + [encode_message(b"C", "P" + portal)]
    )


def generate_batch(generator):
    if generator.random() < 0.4:
        statements = generator.choices(STATEMENTS, k=generator.choice([1, 1, 2]))
        return encode_message(b"Q", ";".join(statements))
    commands = [generate_command(generator) for _ in range(generator.randint(1, 3))]
    return b"".join(commands) + encode_message(b"S")


def render_bytes(data):
    return re.sub(rb"[^ -~]+", b" ", data).decode()


def exchange_batch(stream, batch):
    """Return the messages up to ReadyForQuery, without what may differ from PostgreSQL."""
    stream.write(batch)
    stream.flush()
    messages = []
    while not messages or messages[-1][0] != b"Z":
        message_type, size = struct.unpack("!ci", stream.read(5))
        body = stream.read(size - 4)
        if message_type == b"E":
            # A statement may fail before or after its Bind and its description.
            while messages and messages[-1][0] in b"2Tn":
                messages.pop()
            body = next(field for field in body.split(b"\0") if field.startswith(b"C"))
            body = b"not runnable" if body[1:] in NOT_RUNNABLE_SQLSTATES else body
        if message_type != b"N":
            messages.append(
                (message_type, body[2:].split(b"\0")[0] if message_type == b"T" else body)
            )
    return "|".join(render_bytes(b":".join(message)) for message in messages)


def open_stream(connection, isolation_level):
    connection.execute("DROP TABLE IF EXISTS t")
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
    connection.execute("INSERT INTO t SELECT i, 9 - i FROM generate_series(1, 5) i")
    connection.execute(f"SET default_transaction_isolation = '{isolation_level}'")
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.settimeout(60)
        return duplicate.makefile("rwb")


@pytest.mark.parametrize("isolation_level", ["read committed", "serializable"])
def test_replies_equal_those_of_postgres(create_cluster, isolation_level):
    cluster = create_cluster(buffer_pool="16MB")
    options = {"autocommit": True, "sslmode": "disable"}
    with run_postgres(binary_directory=install_postgres_18()) as reference_uri:
        for seed in SEEDS:
            with (
                psycopg.connect(reference_uri, **options) as reference,
                psycopg.connect(cluster.uri, **options) as connection,
                open_stream(reference, isolation_level) as reference_stream,
                open_stream(connection, isolation_level) as stream,
            ):
                generator = random.Random(seed)
                history = []
                for _ in range(BATCH_COUNT):
                    batch = generate_batch(generator)
                    expected = exchange_batch(reference_stream, batch)
                    actual = exchange_batch(stream, batch)
                    history.append(f"{render_bytes(batch)} => {expected}")
                    assert actual == expected, "\n".join([f"seed {seed}", *history[-8:], actual])
