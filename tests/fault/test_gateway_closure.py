"""The gateway drops no work of an application that closes its socket or stops reading."""

import socket
import time

import pytest
from change_stream import open_replication_connection
from gateway_tools import (
    TERMINATE,
    read_gateway_log,
    set_gateway_options,
    take_socket,
    upgrade_gateway,
)
from holdfast_tools.cluster import wait_until
from postgres_messages import encode_message
from postgres_tools import query_value

TRANSACTION_COUNT = 30


@pytest.mark.parametrize("transport", ["tcp", "unix"])
def test_commit_before_terminate_runs_despite_an_unread_reply(cluster, transport):
    host = str(cluster.directory / "run/gateway1") if transport == "unix" else "127.0.0.1"
    observer = cluster.open_connection()
    observer.execute("CREATE TABLE sales (id int)")
    for _ in range(TRANSACTION_COUNT):
        with take_socket(cluster.open_connection(host=host)) as application:
            application.sendall(encode_message(b"Q", "BEGIN; INSERT INTO sales VALUES (1)"))
            application.recv(1, socket.MSG_PEEK)
            application.sendall(encode_message(b"Q", "COMMIT") + TERMINATE)
    wait_until(lambda: query_value(observer, "SELECT count(*) FROM pg_stat_activity") == 1)
    assert query_value(observer, "SELECT count(*) FROM sales") == TRANSACTION_COUNT


def test_paused_subscriber_is_not_closed_for_the_memory_limit(cluster):
    set_gateway_options(cluster, memory_limit='"16MB"')
    upgrade_gateway(cluster)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (body text); CREATE PUBLICATION feed FOR TABLE notes")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    for _ in range(TRANSACTION_COUNT):
        connection.execute(
            "INSERT INTO notes SELECT repeat(md5(n::text), 40) FROM generate_series(1, 1000) n"
        )
    cursor = open_replication_connection(cluster.uri).cursor()
    cursor.start_replication("feed", options={"proto_version": 1, "publication_names": "feed"})
    time.sleep(5)
    for _ in range(TRANSACTION_COUNT):
        while not wait_until(cursor.read_message).payload.startswith(b"C"):
            pass
    assert "exceed memory_limit" not in read_gateway_log(cluster)
