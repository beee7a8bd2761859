"""A request that is resent with its token and sequence number has one effect and one reply."""

import signal
import time

import pytest
from node_tools import expect_log_text
from postgres_tools import query_value
from session_client import ReplyStatus, SessionClient

INCREMENT = "UPDATE counter SET total = total + 1 RETURNING total, now()"
READ_TOTAL = "SELECT total FROM counter"
SILENCE_TIMEOUT_S = 1


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE counter (total int); INSERT INTO counter VALUES (0)")
        yield connection


@pytest.fixture
def client(cluster):
    client = SessionClient(cluster)
    connect_to_primary(client, cluster)
    yield client
    client.close_connection()


def connect_to_primary(client, cluster):
    client.connect_to_node(cluster.find_node("primary"))
    client.wait_until_serving()


def kill_primary_and_reconnect(client, cluster):
    cluster.kill_node("primary")
    connect_to_primary(client, cluster)


def test_completed_request_gets_the_same_reply_before_and_after_a_takeover(
    cluster, connection, client
):
    token = client.open_session()
    statements = [INCREMENT, "BEGIN", INCREMENT, "SELECT total, now() FROM counter", "COMMIT"]
    for sequence_number, statement in enumerate(statements, start=1):
        reply = client.run_query(token, sequence_number, statement)
        assert reply.status == ReplyStatus.COMPLETE
        assert client.run_query(token, sequence_number, statement) == reply
        kill_primary_and_reconnect(client, cluster)
        assert client.run_query(token, sequence_number, statement) == reply
        cluster.start_processes()
    assert query_value(connection, READ_TOTAL) == 2


def test_node_closes_a_connection_only_if_its_heartbeats_stop(cluster, connection, client):
    token = client.open_session()
    time.sleep(2 * SILENCE_TIMEOUT_S)
    assert client.run_query(token, 1, READ_TOTAL).list_first_column() == ["0"]
    with client.write_lock, expect_log_text(cluster, cluster.find_node("primary"), "no heartbeat"):
        pass
    with pytest.raises(ConnectionError):
        client.run_query(token, 2, INCREMENT)
    connect_to_primary(client, cluster)
    assert client.run_query(token, 2, INCREMENT).list_first_column() == ["1"]


def test_request_that_waits_for_a_lock_during_a_takeover_runs_once(cluster, connection, client):
    token = client.open_session()
    connection.execute("BEGIN")
    connection.execute("UPDATE counter SET total = 10")
    client.send_query(token, 1, INCREMENT)
    cluster.wait_for_lock_waiters(1)
    client.send_query(token, 1, INCREMENT)

    kill_primary_and_reconnect(client, cluster)
    client.send_query(token, 1, INCREMENT)
    connection.execute("COMMIT")
    reply = client.read_reply()
    assert reply.list_first_column() == ["11"]
    assert client.run_query(token, 1, INCREMENT) == reply
    assert query_value(connection, READ_TOTAL) == 11


def test_request_that_races_with_the_death_of_the_primary_runs_once(cluster, connection, client):
    token = client.open_session()
    for sequence_number in range(1, 6):
        primary = cluster.find_node("primary")
        client.send_query(token, sequence_number, INCREMENT)
        primary.send_signal(signal.SIGKILL)
        connect_to_primary(client, cluster)
        reply = client.run_query(token, sequence_number, INCREMENT)
        assert reply.list_first_column() == [str(sequence_number)]
        cluster.start_processes()
    assert query_value(connection, READ_TOTAL) == 5


def test_paused_primary_does_not_answer_a_request_that_its_successor_ran(
    cluster, connection, client
):
    token = client.open_session()
    second_client = SessionClient(cluster)
    with cluster.pause_node("primary"):
        client.send_query(token, 1, INCREMENT)
        connect_to_primary(second_client, cluster)
        assert second_client.run_query(token, 1, INCREMENT).list_first_column() == ["1"]
    with pytest.raises((ConnectionError, TimeoutError)):
        client.read_reply(timeout_s=2)
    assert query_value(connection, READ_TOTAL) == 1
    second_client.close_connection()


def test_old_number_gap_and_unknown_token_run_nothing(connection, client):
    token = client.open_session()
    for sequence_number in [1, 2]:
        client.run_query(token, sequence_number, INCREMENT)
    assert client.run_query(token, 1, INCREMENT).status == ReplyStatus.REJECTED
    assert client.run_query(token, 4, INCREMENT).status == ReplyStatus.REJECTED
    assert client.run_query(bytes(16), 1, INCREMENT).status == ReplyStatus.SESSION_ENDED
    assert query_value(connection, READ_TOTAL) == 2


def test_age_of_a_request_does_not_decide_its_outcome(client):
    for age_s in [1, 20 * 60]:
        client.send_query(bytes(16), 1, INCREMENT, age_us=age_s * 1_000_000)
        assert b"C40P02" in client.read_reply().payload


@pytest.mark.parametrize("has_takeover", [False, True])
def test_cancel_hits_a_request_that_was_in_transit(cluster, client, has_takeover):
    token = client.open_session()
    client.cancel_request(token, 1)
    if has_takeover:
        cluster.kill_node("primary")
        connect_to_primary(client, cluster)
    client.send_query(token, 1, "SELECT pg_sleep(1)")
    assert b"C57014" in client.read_reply().payload


def test_cancel_of_a_request_in_transit_outlasts_the_replacement_of_both_members(cluster, client):
    token = client.open_session()
    client.cancel_request(token, 1)
    cluster.kill_node("standby")
    cluster.wait_until_in_sync()
    cluster.kill_node("primary")
    connect_to_primary(client, cluster)
    client.send_query(token, 1, "SELECT pg_sleep(1)")
    assert b"C57014" in client.read_reply().payload


def test_client_with_a_wrong_cluster_secret_is_refused(cluster, client):
    client.secret = b"not the cluster secret"
    with pytest.raises(PermissionError):
        client.connect_to_node(cluster.find_node("primary"))
