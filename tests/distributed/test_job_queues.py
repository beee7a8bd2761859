"""SKIP LOCKED with LIMIT and without a shard key locks only the rows that it returns."""

from contextlib import ExitStack

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value, start_call

CLAIM = """SELECT 10 * service_id + seat FROM seats WHERE owner IS NULL {}
           LIMIT {} FOR UPDATE SKIP LOCKED"""
FREE_COUNT = "SELECT count(*) FROM (SELECT FROM seats FOR UPDATE SKIP LOCKED) free"


@pytest.mark.parametrize("limit", [0, 1, 7, SEAT_COUNT])
@pytest.mark.parametrize("order", ["", "ORDER BY seat, service_id DESC"], ids=["any", "ordered"])
def test_workers_claim_successive_rows(database, order, limit):
    with ExitStack() as stack:
        observer, *workers = (stack.enter_context(database.open_connection()) for _ in range(4))
        expected_ids = query_column(observer, f"SELECT 10 * service_id + seat FROM seats {order}")
        claimed_ids = []
        for worker in workers:
            worker.execute("BEGIN")
            claimed_ids += query_column(worker, CLAIM.format(order, limit))
        assert len(set(claimed_ids)) == len(claimed_ids) == min(3 * limit, SEAT_COUNT)
        assert not order or claimed_ids == expected_ids[: 3 * limit]
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - len(claimed_ids)


def test_concurrent_workers_take_each_row_once(database):
    def take_rows():
        ids = []
        with database.open_connection() as worker:
            while True:
                with worker.transaction():
                    batch = worker.execute(CLAIM.format("ORDER BY seat", "%s"), [3]).fetchall()
                    for (number,) in batch:
                        statement = "DELETE FROM seats WHERE service_id = %s AND seat = %s"
                        worker.execute(statement, divmod(number, 10))
                if not batch:
                    return ids
                ids += batch

    calls = [start_call(take_rows) for _ in range(4)]
    ids = [number for call in calls for number in call.result(timeout=60)]
    assert len(set(ids)) == len(ids) == SEAT_COUNT
