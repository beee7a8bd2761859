"""A statement that ends its transaction's snapshot phase can start again on another primary."""

import time

from postgres_tools import query_value, start_call

ROW_COUNT = 40000


def test_waiting_statement_keeps_the_snapshot_for_its_restart(cluster):
    reader, holder, writer = (cluster.open_connection() for _ in range(3))
    writer.execute(
        f"""CREATE TABLE fares AS SELECT generate_series(1, {ROW_COUNT}) AS id;
        CREATE TABLE seats (id int PRIMARY KEY, sales int);
        INSERT INTO seats VALUES (1, 0), (2, 0)"""
    )
    holder.execute("BEGIN; UPDATE seats SET sales = 1 WHERE id = 1")
    reader.execute("BEGIN; SELECT sum(id) FROM fares")
    call = start_call(reader.execute, "UPDATE seats SET sales = sales + 1 WHERE id = 1")
    cluster.wait_for_lock_waiters(1)
    # These commits let the primary purge every version that no snapshot pins.
    for _ in range(20):
        writer.execute("UPDATE seats SET sales = sales + 1 WHERE id = 2")
        time.sleep(0.02)
    cluster.kill_node("primary")
    holder.execute("COMMIT")
    call.result(timeout=30)
    reader.execute("COMMIT")
    assert query_value(writer, "SELECT sales FROM seats WHERE id = 1") == 2
