"""Drivers with sslmode=verify-full, on a cluster that uses TLS on every connection."""

import asyncio
import subprocess

import asyncpg
import psycopg
import pytest
from postgres_tools import query_value, start_call

LOCK_SEAT = "SELECT seat FROM seats WHERE seat = 1 FOR UPDATE"
BOOK_SEAT = "UPDATE seats SET passenger = '{}' WHERE seat = {}"


@pytest.fixture
def cluster(create_cluster, cluster_options):
    cluster = create_cluster(has_tls=True, **cluster_options)
    assert "sslmode=verify-full" in cluster.uri
    return cluster


def test_psycopg_transaction_survives_takeover(cluster, takeover):
    with cluster.open_connection() as connection, connection.transaction():
        assert connection.pgconn.ssl_in_use
        connection.execute(LOCK_SEAT)
        connection.execute(BOOK_SEAT.format("Ada", 2))
        takeover.kill_primary()
        connection.execute(BOOK_SEAT.format("Grace", 1))
    takeover.check_commit()


def test_node_postgres_transaction_survives_takeover(node_directory, booking_uri, takeover):
    takeover.run_program(
        ["node", node_directory / "tests.js", booking_uri, "runTakeoverTransaction"]
    )


def test_asyncpg_transfers_a_large_value(cluster):
    async def echo_value(value):
        connection = await asyncpg.connect(cluster.uri)
        try:
            return await connection.fetchval("SELECT $1::bytea", value)
        finally:
            await connection.close()

    value = bytes(range(251)) * 40_000
    assert asyncio.run(echo_value(value)) == value


def test_psql_verifies_the_gateway(cluster):
    def run_psql(uri):
        return subprocess.run(["psql", "-Xc", r"\conninfo", uri], capture_output=True, text=True)

    assert "TLSv1.3" in run_psql(cluster.uri).stdout
    other_host_uri = cluster.uri + "&host=other.example&hostaddr=127.0.0.1"
    assert "does not match host name" in run_psql(other_host_uri).stderr
    other_authority_uri = cluster.uri.replace("gateway.crt", "cluster.crt")
    assert "certificate verify failed" in run_psql(other_authority_uri).stderr


def test_cancel_reaches_a_tls_session(cluster):
    with cluster.open_connection() as holder, cluster.open_connection() as waiter:
        holder.execute("SELECT pg_advisory_lock(1)")
        wait = start_call(waiter.execute, "SELECT pg_advisory_lock(1)")
        cluster.wait_for_lock_waiters(1)
        waiter.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            wait.result()
        assert query_value(waiter, "SELECT 1") == 1
