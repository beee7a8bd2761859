"""An abandoned pair stops answering queries, even for a gateway that has no etcd."""

import os
import signal

import pytest
from distributed_database import sell_seat
from holdfast_tools.cluster import wait_until


@pytest.mark.xfail(raises=TimeoutError, reason="the pair's new map waits for the open transaction")
def test_idle_transaction_does_not_prolong_stale_reads(create_database):
    database = create_database(2, spares=0)
    administrator, buyer, reader = (database.open_connection() for _ in range(3))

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
        finally:
            buyer.close()
