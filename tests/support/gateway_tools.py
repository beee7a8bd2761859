"""Replaces a gateway's serving process, and talks to a gateway without a driver."""

import hashlib
import hmac
import os
import signal
import socket
import struct
import subprocess
from base64 import b64decode, b64encode
from contextlib import contextmanager

from holdfast_tools.cluster import HOLDFAST_PROGRAM, kill_serving_process, wait_until
from postgres_messages import encode_message
from psycopg.conninfo import conninfo_to_dict

CLIENT_FIRST_MESSAGE = b"n=,r=nonce"
SYNC, FLUSH, TERMINATE = (encode_message(kind) for kind in (b"S", b"H", b"X"))


def get_supervisor(cluster):
    return cluster.fetch_status()["gateways"][0]["pid"]


def read_gateway_log(cluster):
    return (cluster.directory / "logs/gateway1.log").read_text()


@contextmanager
def expect_log_line(cluster, text):
    """After the block, wait until the gateway has logged `text` once more."""
    line_count = read_gateway_log(cluster).count(text)
    yield
    wait_until(lambda: read_gateway_log(cluster).count(text) > line_count)


def upgrade_gateway(cluster, supervisor=None):
    with expect_log_line(cluster, "gateway listens"):
        os.kill(supervisor or get_supervisor(cluster), signal.SIGUSR2)


def crash_gateway(cluster, supervisor=None):
    with expect_log_line(cluster, "gateway listens"):
        kill_serving_process(supervisor or get_supervisor(cluster))


def set_gateway_options(cluster, **options):
    """Change the configuration file. Each value is TOML text."""
    path = cluster.directory / "config/gateway1.toml"
    lines = [line for line in path.read_text().splitlines() if line.split(" ")[0] not in options]
    lines += [f"{name} = {value}" for name, value in options.items()]
    path.write_text("\n".join(lines) + "\n")


@contextmanager
def run_further_gateway(cluster, *options, program=HOLDFAST_PROGRAM):
    """Yield the supervisor of a gateway that has the configuration and the log of the first."""
    config_path = cluster.directory / "config/gateway1.toml"
    with (cluster.directory / "logs/gateway1.log").open("a") as log:
        with expect_log_line(cluster, "gateway listens"):
            command = [program, "gateway", f"--config={config_path}", *options]
            process = subprocess.Popen(command, stderr=log)
    try:
        yield process.pid
    finally:
        process.kill()
        process.wait()


def encode_statement(text):
    """Return the Parse, Bind and Execute of `text`."""
    return (
        encode_message(b"P", "", text, suffix=bytes(2))
        + encode_message(b"B", "", "", suffix=bytes(6))
        + encode_message(b"E", "", suffix=bytes(4))
    )


def take_socket(connection):
    """Return the socket of a psycopg connection, and close that without a Terminate."""
    duplicate = socket.socket(fileno=os.dup(connection.fileno()))
    with socket.socket() as unconnected:
        os.dup2(unconnected.fileno(), connection.fileno())
    connection.close()
    duplicate.settimeout(30)
    return duplicate


def read_messages(stream):
    """Yield the type and the body of each message, up to a ReadyForQuery."""
    message_type = None
    while message_type != b"Z":
        message_type, size = struct.unpack("!cI", stream.read(5))
        yield message_type, stream.read(size - 4)


def start_login(application, user, database):
    """Return the stream of the socket, and the server-first-message of SCRAM."""
    parameters = f"user\0{user}\0database\0{database}\0\0".encode()
    application.sendall(struct.pack("!IHH", len(parameters) + 8, 3, 0) + parameters)
    stream = application.makefile("rb")
    messages = read_messages(stream)
    next(messages)
    response = b"n,," + CLIENT_FIRST_MESSAGE
    suffix = struct.pack("!I", len(response)) + response
    application.sendall(encode_message(b"p", "SCRAM-SHA-256", suffix=suffix))
    return stream, next(messages)[1][4:]


def log_in(application, uri):
    """Return the stream of the socket, and the body of its BackendKeyData."""
    login = conninfo_to_dict(uri)
    stream, challenge = start_login(application, login["user"], login["dbname"])
    nonce, salt, iteration_count = (field[2:] for field in challenge.split(b","))
    password = login["password"].encode()
    secret = hashlib.pbkdf2_hmac("sha256", password, b64decode(salt), int(iteration_count))
    key, response = hmac.digest(secret, b"Client Key", "sha256"), b"c=biws,r=" + nonce
    transcript = b",".join([CLIENT_FIRST_MESSAGE, challenge, response])
    signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
    proof = int.from_bytes(key) ^ int.from_bytes(signature)
    suffix = response + b",p=" + b64encode(proof.to_bytes(len(key)))
    application.sendall(encode_message(b"p", suffix=suffix))
    return stream, dict(read_messages(stream))[b"K"]


def read_error_codes(stream):
    """Return the SQLSTATE of each error before the next ReadyForQuery."""
    bodies = [body for message_type, body in read_messages(stream) if message_type == b"E"]
    return [body.partition(b"\0C")[2][:5].decode() for body in bodies]
