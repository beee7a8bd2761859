"""An abandoned pair stops answering queries, even for a gateway that has no etcd."""

import os
import signal

import pytest
from distributed_database import sell_seat
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import query_value, start_call
from psycopg import errors
from recovery_tools import run_command


@pytest.mark.parametrize("next_step", ["commit", "write", "takeover"])
def test_idle_transaction_does_not_prolong_stale_reads(create_database, next_step):
    database = create_database(2, spares=int(next_step == "takeover"))
    administrator, buyer, reader = (database.open_connection() for _ in range(3))
    primary = database.cluster.find_node("primary", 1)

    def count_seats():
        query = "SELECT count(*) FROM seats WHERE service_id = %s"
        return reader.execute(query, [database.keys[1]], prepare=True).fetchone()[0]

    with administrator, buyer, reader:
        assert count_seats() == 5
        sell_seat(administrator, database.keys[0], "Bob")
        administrator.execute("SET holdfast.compare_catalogs = off")
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[1], "Ada")
        os.kill(database.cluster.fetch_status()["etcd"]["pid"], signal.SIGKILL)
        administrator.execute("SELECT holdfast_abandon_pair(2)")
        try:
            wait_until(lambda: count_seats() == 0, timeout_s=10)
            if next_step == "takeover":
                primary.send_signal(signal.SIGKILL)
            with pytest.raises(errors.TransactionRollback, match="abandoned"):
                if next_step == "write":
                    buyer.execute("INSERT INTO seats VALUES (%s, 99)", [database.keys[1]])
                buyer.execute("COMMIT")
            assert count_seats() == 0
        finally:
            buyer.close()


def test_open_transaction_commits_no_later_write_on_the_first_pair(create_database):
    database = create_database(3, spares=0)
    administrator, buyer = database.open_connection(), database.open_connection()
    administrator.execute("SET holdfast.compare_catalogs = off")
    buyer.execute("BEGIN")
    sell_seat(buyer, database.keys[1], "Ada")
    administrator.execute("SELECT holdfast_abandon_pair(2)")
    wait_until(lambda: database.query_pair(1, f"SELECT holdfast_key_pair({database.keys[1]})") == 1)
    password_option = f"--password-file={database.cluster.directory / 'secrets/password'}"
    run_command(database.cluster, "database", "drain-pair", "rail", "--pair=pair2", password_option)
    with pytest.raises(errors.OperationalError):
        buyer.execute("INSERT INTO seats SELECT generate_series(1, 60), 99")
        buyer.execute("COMMIT")
    assert query_value(administrator, "SELECT count(*) FROM seats WHERE seat = 99") == 0


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="a request waits 30 s for the pair that it was sent to"
)
def test_prepared_statement_avoids_a_killed_and_abandoned_pair(create_database):
    database = create_database(2, spares=0)
    cluster = database.cluster
    administrator, reader = database.open_connection(), database.open_connection()

    def count_seats(key):
        query = "SELECT count(*) FROM seats WHERE service_id = %s"
        return reader.execute(query, [key], prepare=True).fetchone()[0]

    sell_seat(administrator, database.keys[0], "Bob")
    administrator.execute("SET holdfast.compare_catalogs = off")
    for key in database.keys[1], database.keys[1], database.keys[0]:
        assert count_seats(key) == 5
    kill_nodes(cluster, cluster.fetch_pair(1).nodes)
    os.kill(cluster.fetch_status()["etcd"]["pid"], signal.SIGKILL)
    administrator.execute("SELECT holdfast_abandon_pair(2)")
    assert start_call(count_seats, database.keys[1]).result(timeout=10) == 0
