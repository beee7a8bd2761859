"""setval sets every pair, also if its block, its statement or another pair fails afterwards."""

import pytest
from distributed_database import sell_seat
from postgres_tools import query_value, start_call
from psycopg import errors

SETVAL = "PERFORM setval('setval_ids', 1000)"
FAILURE = "PERFORM 1 / 0"
HANDLER = "EXCEPTION WHEN division_by_zero THEN NULL"


@pytest.fixture(autouse=True)
def create_sequence(database):
    with database.open_connection() as connection:
        connection.execute(
            "DROP SEQUENCE IF EXISTS setval_ids, undone_ids; CREATE SEQUENCE setval_ids"
        )


def draw_values(database):
    with database.open_connection() as connection:
        statement = "SELECT nextval('setval_ids') FROM seats WHERE service_id = {} AND seat = 1"
        return sorted(query_value(connection, statement.format(key)) for key in database.keys)


def test_exception_block_keeps_setval(database, connection):
    connection.execute(f"DO $$ BEGIN {SETVAL}; {FAILURE}; {HANDLER}; END $$")
    assert draw_values(database) == [1001, 1002, 1003]


@pytest.mark.parametrize("prefix", [None, "BEGIN", "BEGIN; SAVEPOINT attempt"])
@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
def test_failed_statement_keeps_setval(database, prefix, is_simple):
    with database.open_connection() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        if prefix:
            connection.execute(prefix)
        body = f"INSERT INTO stations VALUES ('WIL'); {SETVAL}; RAISE NOTICE 'set'; {FAILURE}"
        with pytest.raises(errors.DivisionByZero):
            connection.execute(f"DO $$ BEGIN {body}; END $$", prepare=not is_simple)
        assert notices == ["set"]
        if prefix:
            connection.execute("ROLLBACK TO attempt; COMMIT" if "SAVE" in prefix else "ROLLBACK")
        assert query_value(connection, "SELECT count(*) FROM stations") == 0
    assert draw_values(database) == [1001, 1002, 1003]


def test_cancelled_statement_keeps_setval(database, connection):
    with database.open_connection() as blocker:
        blocker.execute("SELECT pg_advisory_lock(1)")
        statement = f"DO $$ BEGIN {SETVAL}; PERFORM pg_advisory_xact_lock(1); END $$"
        call = start_call(connection.execute, statement)
        database.wait_for_waiters(0, 1)
        connection.cancel()
        with pytest.raises(errors.QueryCanceled):
            call.result(timeout=30)
    assert query_value(connection, "SELECT 1") == 1
    assert draw_values(database) == [1001, 1002, 1003]


def test_pair_that_fails_the_statement_runs_setval(database, connection):
    insertion = f"INSERT INTO seats VALUES ({database.keys[0]}, 9), ({database.keys[1]}, 1)"
    with pytest.raises(errors.UniqueViolation), connection.transaction():
        sell_seat(connection, database.keys[0], "Ada")
        connection.execute(f"DO $$ BEGIN {insertion}; {SETVAL}; END $$")
    assert draw_values(database) == [1001, 1002, 1003]


@pytest.mark.parametrize(
    "body",
    [
        "CREATE SEQUENCE undone_ids; PERFORM setval('undone_ids', 1000)",
        f"ALTER SEQUENCE setval_ids RESTART 500; {SETVAL}",
    ],
    ids=["create", "restart"],
)
def test_setval_is_undone_with_its_counter(database, connection, body):
    connection.execute(f"DO $$ BEGIN {body}; {FAILURE}; {HANDLER}; END $$")
    with pytest.raises(errors.DivisionByZero):
        connection.execute(f"DO $$ BEGIN {body}; {FAILURE}; END $$")
    assert draw_values(database) == [1, 2, 3]


def test_routine_reads_the_position_that_it_has_set(connection):
    connection.execute("SELECT setval('setval_ids', 5000)")
    connection.execute(
        f"DO $$ BEGIN {SETVAL}; ASSERT (SELECT last_value FROM setval_ids) = 1000; END $$"
    )
