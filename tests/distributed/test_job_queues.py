"""SKIP LOCKED with LIMIT and without a shard key locks only the rows that it returns."""

from contextlib import ExitStack

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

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


def test_claim_with_a_volatile_condition_locks_only_its_rows(database):
    with database.open_connection() as worker, database.open_connection() as observer:
        worker.execute(f"BEGIN; SELECT FROM seats s WHERE random() < 2 LIMIT 1 {LOCK}")
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - 1


def test_claim_in_an_unreached_branch_does_not_run(database):
    with database.open_connection() as connection:
        query = """SELECT CASE WHEN EXISTS (SELECT FROM stations) THEN (
            SELECT seat FROM seats WHERE seat % (SELECT count(*) FROM stations) = 0
            ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED) END"""
        assert connection.execute(query).fetchall() == [(None,)]


@pytest.mark.parametrize("order", ["", "ORDER BY seat"], ids=["any", "ordered"])
@pytest.mark.parametrize("failing_index", [0, 1, 2])
def test_only_the_claim_of_the_taken_branch_fails_or_locks(database, order, failing_index):
    claim = f"(SELECT seat FROM seats s WHERE {{}} {order} LIMIT 300 {LOCK})"
    failing_claim = claim.format(f"1 / (service_id - {database.keys[failing_index]}) < 9")
    query = f"""SELECT cardinality(CASE WHEN {{}} EXISTS (TABLE stations) THEN ARRAY{failing_claim}
        ELSE ARRAY{claim.format("seat = 1")} END)"""
    with database.open_connection() as worker, database.open_connection() as observer:
        with worker.transaction():
            assert query_value(worker, query.format("")) == 60
            assert query_value(observer, FREE_COUNT) == SEAT_COUNT - 60
        with pytest.raises(errors.DivisionByZero):
            worker.execute(query.format("NOT"))


FUNCTIONS = """
    DROP TABLE IF EXISTS checks, claims; CREATE TABLE checks (id int); CREATE TABLE claims (id int);
    CREATE OR REPLACE FUNCTION is_due(seat int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN RETURN seat > 2; END';
    CREATE OR REPLACE FUNCTION is_drawn(seat int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN RETURN random() < 0.5; END';
    CREATE OR REPLACE FUNCTION log_check(id int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO checks VALUES (id); RETURN false; END'"""
SEATS = f"SELECT {ID} AS id FROM seats s"
KEYS = f"SELECT service_id, seat FROM seats s {ORDER} LIMIT 4 {LOCK}"
# Each returns and locks four rows.
NESTED_CLAIMS = {
    "random": f"{SEATS} WHERE random() < 0.5 LIMIT 4 {LOCK}",
    "random_of_row": f"{SEATS} WHERE random() * 6 < seat {ORDER} LIMIT 4 {LOCK}",
    "clock": f"{SEATS} WHERE now() - seat * interval '1 s' < clock_timestamp() LIMIT 4 {LOCK}",
    "routine": f"{SEATS} WHERE is_due(seat) {ORDER} LIMIT 4 {LOCK}",
    "advisory_lock": f"{SEATS} WHERE pg_try_advisory_xact_lock({ID}) LIMIT 4 {LOCK}",
    "random_input": f"SELECT {ID} FROM (TABLE seats ORDER BY random()) s LIMIT 4 {LOCK}",
    "correlated": f"""SELECT ({SEATS} WHERE seat = n {ORDER} LIMIT 1 {LOCK})
        FROM generate_series(1, 4) n""",
    "lateral": f"""SELECT job.id FROM job_types t,
        LATERAL ({SEATS} WHERE seat = t.id LIMIT 2 {LOCK}) job WHERE t.id < 3""",
    "reads_cte": f"""WITH ready AS MATERIALIZED (SELECT id FROM job_types WHERE id > 2)
        SELECT * FROM ({SEATS} WHERE seat IN (TABLE ready) {ORDER} LIMIT 4 {LOCK}) job""",
    "two_ctes": f"""WITH a AS ({SEATS} WHERE seat = 1 LIMIT 1 {LOCK}),
        b AS ({SEATS} WHERE seat = 2 {ORDER} LIMIT 3 {LOCK}) TABLE a UNION ALL TABLE b""",
    "case": f"""SELECT unnest(CASE WHEN EXISTS (TABLE stations) THEN ARRAY({SEATS} LIMIT 9 {LOCK})
        ELSE ARRAY({SEATS} {ORDER} LIMIT 4 {LOCK}) END)""",
    "outer_limit": f"SELECT * FROM ({SEATS} {ORDER} {LOCK}) job LIMIT 4",
    "second_table": f"""SELECT {ID} FROM job_types t JOIN seats s ON service_id = t.id
        {ORDER} LIMIT 4 {LOCK}""",
    "insert": f"INSERT INTO claims {SEATS} WHERE is_due(seat) LIMIT 4 {LOCK} RETURNING id",
    "in": f"{SEATS} WHERE (service_id, seat) IN ({KEYS})",
    "in_with_lock": f"{SEATS} WHERE (service_id, seat) IN ({KEYS}) LIMIT 9 FOR UPDATE",
    "in_cte": f"WITH job AS ({KEYS}) {SEATS} WHERE (service_id, seat) IN (TABLE job)",
    "joined_cte": f"WITH job AS ({KEYS}) {SEATS} JOIN job USING (service_id, seat)",
}


@pytest.mark.parametrize("claim", NESTED_CLAIMS.values(), ids=NESTED_CLAIMS)
def test_nested_claim_locks_only_its_rows(database, claim):
    with ExitStack() as stack:
        observer, *workers = (stack.enter_context(database.open_connection()) for _ in range(4))
        observer.execute(f"{JOB_TYPES}; {FUNCTIONS}")
        claimed_ids = []
        for worker in workers:
            worker.execute("BEGIN; SET LOCAL lock_timeout = '5s'")
            claimed_ids += query_column(worker, claim)
        assert len(set(claimed_ids)) == len(claimed_ids) == 12
        free_ids = query_column(observer, f"{SEATS} {LOCK}")
        assert len(set(free_ids) - set(claimed_ids)) == len(free_ids) == SEAT_COUNT - 12


@pytest.mark.parametrize("test", ["IN ({})", "= ({})", "= ANY (ARRAY({}))"])
def test_row_of_a_claimed_key_is_read_without_a_wait(database, connection, test):
    claim = test.format("SELECT id FROM job_types ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
    with database.open_connection() as rival:
        rival.execute(JOB_TYPES)
        with rival.transaction(), connection.transaction():
            connection.execute("SET LOCAL lock_timeout = '5s'")
            assert query_column(rival, f"SELECT id FROM job_types WHERE id {claim}") == [1]
            assert query_column(connection, f"SELECT id FROM job_types WHERE id {claim}") == [2]
            assert query_value(connection, f"SELECT sum(id) FROM job_types WHERE id {claim}") == 2
            assert query_value(rival, FREE_COUNT.replace("seats", "job_types")) == 4


def test_condition_of_a_claim_has_its_usual_results_and_effects(database):
    with database.open_connection() as connection:
        connection.execute(FUNCTIONS)
        claim = f"{SEATS} WHERE is_drawn(seat) LIMIT 40 {LOCK}"
        assert len(query_column(connection, claim)) == 40
        with connection.transaction():
            connection.execute(f"DECLARE jobs CURSOR FOR {claim}")
            assert len(query_column(connection, "FETCH ALL jobs")) == 40
        assert query_column(connection, f"{SEATS} WHERE log_check({ID}) LIMIT 1 {LOCK}") == []
        assert query_value(connection, "SELECT count(*) FROM checks") == SEAT_COUNT


@pytest.mark.xfail(raises=AssertionError, reason="a second evaluation may reject the locked rows")
def test_claim_with_a_random_routine_locks_only_its_rows(database):
    with database.open_connection() as worker, database.open_connection() as observer:
        worker.execute(FUNCTIONS)
        worker.execute(f"BEGIN; {SEATS} WHERE is_drawn(seat) LIMIT 40 {LOCK}")
        assert query_value(observer, FREE_COUNT) == SEAT_COUNT - 40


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


@pytest.mark.parametrize("clauses", ["", "AND random() < 2"], ids=["alone", "traced"])
def test_concurrent_workers_take_each_row_once(database, clauses):
    claim = CLAIM.format(f"{clauses} ORDER BY seat", "%s")

    def take_rows():
        ids = []
        with database.open_connection() as worker:
            while True:
                with worker.transaction():
                    batch = worker.execute(claim, [3]).fetchall()
                    for (number,) in batch:
                        statement = "DELETE FROM seats WHERE service_id = %s AND seat = %s"
                        worker.execute(statement, divmod(number, 10))
                if not batch:
                    return ids
                ids += batch

    calls = [start_call(take_rows) for _ in range(4)]
    ids = [number for call in calls for number in call.result(timeout=60)]
    assert len(set(ids)) == len(ids) == SEAT_COUNT
