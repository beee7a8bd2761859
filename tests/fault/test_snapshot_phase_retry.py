"""The retry of a transaction that has failed in its snapshot phase takes locks on any primary."""

import pytest
from psycopg import errors


def test_retry_takes_locks_after_a_takeover(cluster):
    reader, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute(
        "CREATE TABLE fares AS SELECT n AS id, 1 AS price FROM generate_series(1, 40000) n"
    )
    reader.execute("BEGIN; SELECT sum(price) FROM fares")
    writer.execute("UPDATE fares SET price = 2 WHERE id = 1")
    with pytest.raises(errors.SerializationFailure):
        reader.execute("DELETE FROM fares WHERE id = 2")
    reader.execute("ROLLBACK")
    cluster.kill_node("primary")

    reader.execute("BEGIN; SELECT sum(price) FROM fares")
    with pytest.raises(errors.LockNotAvailable):
        writer.execute("SET lock_timeout = 50; UPDATE fares SET price = 3 WHERE id = 1")
    reader.execute("DELETE FROM fares WHERE id = 2; COMMIT")
