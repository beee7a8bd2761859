"""Several gateways, and gateways that connect to a pair only while they use it."""

from pathlib import Path

import pytest
from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call
from psycopg import errors
from session_client import SessionClient


def test_any_gateway_takes_a_cancel_request(create_database):
    """The gateways share a port, so two thirds of the requests reach another one."""
    database = create_database(2, spares=0, gateways=3)
    with database.open_connection() as waiter, database.open_connection() as holder:
        holder.execute("BEGIN")
        sell_seat(holder, database.keys[1], "Ada")
        for _ in range(10):
            sale = start_call(sell_seat, waiter, database.keys[1], "Bob")
            database.wait_for_waiters(1, 1)
            waiter.cancel()
            assert isinstance(sale.exception(timeout=20), errors.QueryCanceled)
            database.wait_for_waiters(1, 0)


def test_gateway_disconnects_from_unused_pairs(create_database):
    database = create_database(3, spares=0)
    cluster = database.cluster
    cluster.stop_processes()
    path = cluster.directory / "config/gateway1.toml"
    path.write_text(path.read_text() + "max_idle_pairs = 0\n")
    cluster.start_processes()
    supervisor = cluster.fetch_status()["gateways"][0]["pid"]
    [server] = Path(f"/proc/{supervisor}/task/{supervisor}/children").read_text().split()

    def count_descriptors():
        return len(list(Path(f"/proc/{server}/fd").iterdir()))

    with database.open_connection() as connection, connection.transaction():
        for key in database.keys:
            sell_seat(connection, key, "Ada")
        connected_count = count_descriptors()
    # The application's socket and those of the last two pairs close, and one to etcd may open.
    wait_until(lambda: count_descriptors() <= connected_count - 4)
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys) == ["Ada"] * 3


@pytest.mark.parametrize("version_parameter", [{}, {"holdfast.routing_version": "1"}])
def test_pair_refuses_another_routing_version(database, version_parameter):
    client = SessionClient(database.cluster)
    client.login["dbname"] = database.cluster.fetch_status()["pairs"][0]["name"]
    client.connect_to_node(database.cluster.find_node("primary"))
    try:
        client.wait_until_serving()
        with pytest.raises(AssertionError, match="needs a gateway with routing version"):
            client.open_session({"holdfast.database": "rail"} | version_parameter)
        client.open_session()
    finally:
        client.close_connection()
