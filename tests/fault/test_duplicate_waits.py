"""For whom an insert waits that meets its key."""

from concurrent.futures import wait

import pytest
from postgres_tools import start_call

QUEUES_FOR_KEY = pytest.mark.xfail(
    raises=AssertionError, reason="the insert queues for a key that its writer may remove"
)


@pytest.mark.parametrize(
    "write", ["UPDATE seats SET id = id", pytest.param("DELETE FROM seats", marks=QUEUES_FOR_KEY)]
)
def test_do_nothing_does_not_wait_for_a_row_locker(cluster, write):
    writer, locker, inserter = (cluster.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    for connection in (writer, locker, inserter):
        connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    writer.execute(write)
    lock = start_call(locker.execute, "SELECT FROM seats FOR UPDATE")
    cluster.wait_for_lock_waiters(1)
    insert = start_call(inserter.execute, "INSERT INTO seats VALUES (1) ON CONFLICT DO NOTHING")
    cluster.wait_for_lock_waiters(2)
    writer.execute("ROLLBACK")
    lock.result()
    assert wait([insert], timeout=5).done
