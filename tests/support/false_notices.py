"""Tells a primary, with a gateway's credentials, of a commit or promotion that never happened."""

import time
from contextlib import closing
from dataclasses import replace

from holdfast_tools.cluster import wait_until
from session_client import SessionClient, encode_uint


def check_false_notice_is_ignored(cluster, is_promotion):
    primary = cluster.find_node("primary")
    status = wait_until(lambda: (status := primary.fetch_status())["log"]["record"] and status)
    client = SessionClient(cluster)
    tls_directory = cluster.get_tls_directory("gateway") if cluster.has_tls else None
    client.connect_to_node(replace(primary, tls_directory=tls_directory))
    data_id, epoch = int(status["log"]["data_id"]) % 2**64, status["epoch"]
    tag, *fields = (
        (b"\4", data_id, epoch + 1000) if is_promotion else (b"\3", data_id, epoch, 10**9)
    )
    with closing(cluster.open_connection()) as connection:
        connection.execute("BEGIN; CREATE TABLE notices (body text)")
        client.send_message(tag, *map(encode_uint, fields))
        time.sleep(1)
        client.close_connection()
        assert primary.fetch_status()["role"] == "primary"
        connection.execute("ROLLBACK")
    assert primary.fetch_status()["role"] == "primary"
