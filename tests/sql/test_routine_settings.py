"""The settings that a routine changes apply to the rest of its statement."""

import contextlib

import pytest
from postgres_tools import query_value, start_call
from psycopg import errors


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.open_connection().execute("CREATE TABLE seats AS SELECT 1 AS id")
    return cluster


def test_lock_timeout(cluster):
    caller, holder = cluster.open_connection(), cluster.open_connection()
    caller.execute(
        """CREATE FUNCTION free_seats() RETURNS void SET lock_timeout = 20 LANGUAGE sql
            AS 'DELETE FROM seats';
        CREATE FUNCTION wait_for_seats() RETURNS void SET lock_timeout = 0 LANGUAGE sql
            AS 'SELECT pg_sleep(0); DELETE FROM seats';
        SET statement_timeout = '5s'"""
    )
    holder.execute("BEGIN; UPDATE seats SET id = 2")
    for statement in (
        "SELECT free_seats()",
        "DO 'BEGIN SET LOCAL lock_timeout = 20; ALTER TABLE seats ADD note text; END'",
        "DO $$ BEGIN PERFORM set_config('lock_timeout', '20', true); DELETE FROM seats; END $$",
    ):
        with pytest.raises(errors.LockNotAvailable):
            caller.execute(statement)

    caller.execute("SET lock_timeout = 1; RESET statement_timeout")
    call = start_call(caller.execute, "SELECT wait_for_seats()")
    cluster.wait_for_lock_waiters(1)
    holder.execute("SELECT pg_sleep(0.05); COMMIT")
    call.result(timeout=30)


def test_client_min_messages(cluster):
    connection = cluster.open_connection()
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(
        """DO $$ BEGIN
            SET LOCAL client_min_messages = warning; RAISE NOTICE 'hidden';
            SET LOCAL client_min_messages = debug; RAISE DEBUG 'shown';
        END $$"""
    )
    assert notices == ["shown"]


@pytest.mark.parametrize("ending", ["NULL", "COMMIT", "RAISE 'failed'"])
def test_many_notices_arrive(cluster, ending):
    connection = cluster.open_connection()
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    with contextlib.suppress(errors.RaiseException):
        connection.execute(
            f"DO $$ BEGIN FOR n IN 1..30000 LOOP RAISE NOTICE '%', n; END LOOP; {ending}; END $$"
        )
    assert notices == [str(number) for number in range(1, 30001)]


def test_warning_replaces_the_notices_beyond_the_limit(cluster):
    connection = cluster.open_connection()
    severities = []
    connection.add_notice_handler(lambda notice: severities.append(notice.severity))
    connection.execute(
        "DO $$ BEGIN FOR n IN 1..70000 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP; END $$"
    )
    assert severities[-1] == "WARNING" and set(severities[:-1]) == {"NOTICE"}


@pytest.mark.parametrize(
    "statement", ["PERFORM pg_sleep(30)", "DELETE FROM seats", "LOOP END LOOP"]
)
def test_handler_for_a_statement_timeout(cluster, statement):
    caller, holder = cluster.open_connection(), cluster.open_connection()
    caller.execute(
        f"""CREATE FUNCTION handle_timeout() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN {statement}; EXCEPTION WHEN query_canceled THEN RETURN 7; END $$;
        CREATE TABLE results (code int)"""
    )
    holder.execute("BEGIN; UPDATE seats SET id = 2")
    caller.execute("SET statement_timeout = 500")
    assert query_value(caller, "SELECT handle_timeout()") == 7
    assert query_value(caller, "INSERT INTO results VALUES (handle_timeout()) RETURNING code") == 7
