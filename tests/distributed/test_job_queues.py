"""SKIP LOCKED with LIMIT and without a shard key locks only the rows that it returns."""

from contextlib import ExitStack

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value, start_call

CLAIM = """SELECT 10 * service_id + seat FROM seats WHERE owner IS NULL {}
           LIMIT {} FOR UPDATE SKIP LOCKED"""
FREE_COUNT = "SELECT count(*) FROM (SELECT FROM seats FOR UPDATE SKIP LOCKED) free"


LOCK = "FOR UPDATE OF s SKIP LOCKED"
JOB_TYPES = """
    DROP TABLE IF EXISTS job_types, day_jobs CASCADE;
    CREATE TABLE job_types (id int PRIMARY KEY);
    SELECT create_distributed_table('job_types', 'id');
    INSERT INTO job_types SELECT generate_series(1, 5);
    CREATE VIEW open_seats AS SELECT * FROM seats WHERE owner IS NULL"""
ID = "10 * s.service_id + s.seat"
ORDER = "ORDER BY s.seat DESC, s.service_id"
# The rows of none of these can be limited by each pair alone.
INDIRECT_CLAIMS = {
    "subquery": f"SELECT {ID} FROM seats s WHERE seat IN (SELECT id FROM job_types) {{}} {LOCK}",
    "join": f"SELECT {ID} FROM seats s JOIN job_types ON id = s.seat {{}} {LOCK}",
    "left_join": f"SELECT {ID} FROM seats s LEFT JOIN job_types ON id = s.seat {{}} {LOCK}",
    "view": f"SELECT {ID} FROM open_seats s {{}} {LOCK}",
    "cte": f"WITH job AS (SELECT {ID} FROM seats s {{}} {LOCK}) SELECT * FROM job",
    "derived": f"SELECT * FROM (SELECT {ID} FROM seats s {{}} {LOCK}) job",
    "array": f"SELECT unnest(ARRAY(SELECT {ID} FROM seats s {{}} {LOCK}))",
}


@pytest.mark.parametrize("claim", INDIRECT_CLAIMS.values(), ids=INDIRECT_CLAIMS)
@pytest.mark.parametrize(
    "order", ["", ORDER, "ORDER BY random()"], ids=["any", "ordered", "random"]
)
def test_indirect_claim_locks_only_its_rows(database, claim, order):
    with ExitStack() as stack:
        observer, *workers = (stack.enter_context(database.open_connection()) for _ in range(4))
        observer.execute(JOB_TYPES)
        expected_ids = query_column(observer, f"SELECT {ID} FROM seats s {ORDER} LIMIT 12")
        claimed_ids = []
        for worker in workers:
            worker.execute("BEGIN")
            claimed_ids += query_column(worker, claim.format(f"{order} LIMIT 4"))
        assert len(set(claimed_ids)) == len(claimed_ids) == 12
        assert order != ORDER or claimed_ids == expected_ids
        free_ids = query_column(observer, f"SELECT {ID} FROM seats s {LOCK}")
        assert len(set(free_ids) - set(claimed_ids)) == len(free_ids) == SEAT_COUNT - 12


@pytest.mark.parametrize("source", ["seats", "open_seats"])
@pytest.mark.parametrize(
    "limit, offset", [(2, 3), (2, None), (None, 290), (2**63 - 1, 290), (2, 299), (2, 400)]
)
def test_offset_locks_the_rows_that_it_skips(database, connection, source, limit, offset):
    with database.open_connection() as observer, connection.transaction():
        observer.execute(JOB_TYPES)
        query = f"SELECT {ID} FROM {source} s {ORDER} LIMIT %s OFFSET %s"
        expected_rows = observer.execute(query, [limit, offset]).fetchall()
        assert connection.execute(f"{query} {LOCK}", [limit, offset]).fetchall() == expected_rows
        locked_count = min((limit or SEAT_COUNT) + (offset or 0), SEAT_COUNT)
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - locked_count


def test_join_off_the_shard_key_locks_one_row_of_each_table(database, connection):
    with database.open_connection() as observer, connection.transaction():
        observer.execute(JOB_TYPES)
        query = f"SELECT {ID} FROM seats s JOIN job_types ON id = seat {ORDER} LIMIT 1"
        assert query_column(connection, f"{query} FOR UPDATE SKIP LOCKED") == [15]
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - 1
        assert query_value(observer, FREE_COUNT.replace("seats", "job_types")) == 4


def test_claim_of_a_partitioned_table_locks_only_its_rows(database, connection):
    with database.open_connection() as observer, connection.transaction():
        observer.execute(
            f"""{JOB_TYPES}; CREATE TABLE day_jobs
                (id int NOT NULL, day int) PARTITION BY LIST (day);
            SELECT create_distributed_table('day_jobs', 'id');
            CREATE TABLE day_jobs_1 PARTITION OF day_jobs FOR VALUES IN (1);
            CREATE TABLE day_jobs_2 PARTITION OF day_jobs DEFAULT;
            INSERT INTO day_jobs SELECT id, 1 + id % 2 FROM generate_series(1, 40) id"""
        )
        claim = "SELECT id FROM day_jobs ORDER BY random() LIMIT 5 FOR UPDATE SKIP LOCKED"
        claimed_ids = query_column(connection, claim)
        free_ids = query_column(observer, "SELECT id FROM day_jobs FOR UPDATE SKIP LOCKED")
        assert len(claimed_ids) == 5 and sorted(claimed_ids + free_ids) == list(range(1, 41))


@pytest.mark.xfail(raises=AssertionError, reason="a volatile condition cannot run in two rounds")
def test_claim_with_a_volatile_condition_locks_only_its_rows(database):
    with database.open_connection() as worker, database.open_connection() as observer:
        worker.execute(f"BEGIN; SELECT FROM seats s WHERE random() < 2 LIMIT 1 {LOCK}")
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - 1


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
