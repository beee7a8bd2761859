"""A serializable lookup that waits for a row holds no lock on the row's index entry."""

import pytest
from postgres_tools import start_call

LOOKUPS = [
    "SELECT fare FROM seats WHERE code = 1",
    "SELECT fare FROM seats WHERE code BETWEEN 1 AND 2",
]


def begin_transaction(cluster):
    connection = cluster.open_connection()
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    return connection


@pytest.fixture
def holder(cluster):
    cluster.open_connection().execute(
        "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, coach int, fare int);"
        "CREATE INDEX ON seats (coach);"
        "INSERT INTO seats SELECT n, n * 2 - 1, n, 0 FROM generate_series(1, 1000) n;"
        "DELETE FROM seats WHERE id = 2"
    )
    connection = begin_transaction(cluster)
    connection.execute("UPDATE seats SET fare = 1 WHERE id = 1")
    return connection


@pytest.mark.parametrize("lookup", LOOKUPS)
def test_lookup_does_not_deadlock_with_an_update_of_its_key(cluster, holder, lookup):
    call = start_call(begin_transaction(cluster).execute, lookup)
    cluster.wait_for_lock_waiters(1)
    holder.execute("UPDATE seats SET code = 0, coach = 0 WHERE id = 1; COMMIT")
    assert call.result(timeout=5).fetchall() == []
