"""No statement of a routine replaces the snapshot of its transaction."""

import pytest
from postgres_tools import start_call
from psycopg import errors

STATEMENTS = (
    "LOCK TABLE rates",
    "TRUNCATE rates",
    "CREATE INDEX ON rates (id)",
    "CREATE TEMPORARY TABLE copied ON COMMIT DROP AS TABLE rates",
    "ALTER TABLE rates ADD COLUMN note text",
)
CALLS = (
    "SELECT add_interest()",
    "DO 'BEGIN PERFORM add_interest(); END'",
    "DO 'BEGIN COMMIT; PERFORM add_interest(); END'",
)


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.open_connection().execute(
        """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 0);
        CREATE TABLE rates (id int)"""
    )
    return cluster


def run_beside_deposit(cluster, caller, statement):
    """Commit a deposit while `statement` waits for advisory lock 1. Return its Future."""
    with cluster.open_connection() as depositor:
        depositor.execute("SELECT pg_advisory_lock(1)")
        call = start_call(caller.execute, statement)
        cluster.wait_for_lock_waiters(1)
        depositor.execute("UPDATE accounts SET balance = balance + 50")
    return call


def test_repeatable_read_routine_loses_no_update(cluster):
    caller = cluster.open_connection()
    caller.execute("SET default_transaction_isolation = 'repeatable read'")
    for statement in STATEMENTS:
        caller.execute(
            f"""CREATE OR REPLACE FUNCTION add_interest() RETURNS void LANGUAGE plpgsql AS $$
            DECLARE old_balance int := balance FROM accounts;
            BEGIN
                PERFORM pg_advisory_xact_lock(1);
                {statement};
                UPDATE accounts SET balance = old_balance + 1;
            END $$"""
        )
        for call in CALLS:
            failure = run_beside_deposit(cluster, caller, call).exception(timeout=30)
            assert isinstance(failure, errors.SerializationFailure), (statement, call)


@pytest.mark.parametrize(
    "first_statement",
    [
        "ALTER TABLE rates ADD base int DEFAULT read_balance(), ADD payer int REFERENCES accounts",
        "EXECUTE echo(read_balance())",
    ],
)
def test_first_statement_keeps_the_snapshot_that_its_function_has_read(cluster, first_statement):
    caller = cluster.open_connection()
    caller.execute(
        """INSERT INTO rates VALUES (1);
        PREPARE echo (int) AS SELECT $1;
        CREATE FUNCTION read_balance() RETURNS int LANGUAGE sql STABLE
            AS 'SELECT pg_advisory_xact_lock(1); SELECT balance FROM accounts'"""
    )
    caller.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    with pytest.raises(errors.SerializationFailure):
        run_beside_deposit(cluster, caller, first_statement).result(timeout=30)
        caller.execute("UPDATE accounts SET balance = 1")
