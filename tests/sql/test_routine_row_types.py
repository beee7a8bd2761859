"""A routine's rows and names agree with its statements, whatever other sessions define."""

import pytest
from postgres_tools import query_value, start_call
from psycopg import errors

TABLE = """
DROP TABLE IF EXISTS tickets CASCADE;
CREATE TABLE tickets (code int, seat int, price numeric(6, 0));
INSERT INTO tickets VALUES (0, 14, 900), (0, 15, 900)"""
MIGRATIONS = (
    "ALTER TABLE tickets DROP code",
    "ALTER TABLE tickets DROP code, ADD note int",
    "ALTER TABLE tickets ADD note text",
)
WAIT = "PERFORM pg_advisory_xact_lock(1)"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


def run_beside_migration(cluster, caller, statement, ddl):
    """Return the value of `statement`, while whose wait for advisory lock 1 `ddl` commits."""
    with cluster.open_connection() as migration:
        migration.execute("SELECT pg_advisory_lock(1)")
        call = start_call(query_value, caller, statement)
        cluster.wait_for_lock_waiters(1)
        migration.execute(ddl)
    return call.result(timeout=30)


@pytest.mark.parametrize("isolation", ["read committed", "serializable"])
def test_migration_during_the_call(cluster, isolation):
    caller = cluster.open_connection()
    caller.execute(f"SET default_transaction_isolation = '{isolation}'")
    bodies = (
        f"{WAIT}; SELECT * INTO ticket FROM tickets; total := ticket.price",
        f"COMMIT; {WAIT}; COMMIT; SELECT * INTO ticket FROM tickets; total := ticket.price",
        f"ticket.price := 900; {WAIT}; SELECT price INTO total FROM (SELECT (ticket).*) copied",
        f"""FOR ticket IN SELECT * FROM tickets LOOP
            total := ticket.price; COMMIT; {WAIT}; END LOOP""",
    )
    for ddl in MIGRATIONS:
        for body in bodies:
            caller.execute(
                f"""{TABLE};
                CREATE OR REPLACE PROCEDURE read_price(INOUT total int) LANGUAGE plpgsql
                AS $$ DECLARE ticket tickets%ROWTYPE; BEGIN {body}; END $$"""
            )
            assert run_beside_migration(cluster, caller, "CALL read_price(0)", ddl) == 900, body


def test_result_has_the_columns_of_its_caller(cluster):
    caller = cluster.open_connection()
    caller.execute("SET default_transaction_isolation = 'read committed'")
    for ddl in MIGRATIONS:
        for body in (
            "RETURN QUERY SELECT * FROM tickets",
            "FOR ticket IN SELECT * FROM tickets LOOP RETURN NEXT ticket; END LOOP",
        ):
            caller.execute(
                f"""{TABLE};
                CREATE FUNCTION list_tickets() RETURNS SETOF tickets LANGUAGE plpgsql
                AS $$ DECLARE ticket tickets; BEGIN {WAIT}; {body}; END $$"""
            )
            query = "SELECT sum(price) FROM list_tickets()"
            assert run_beside_migration(cluster, caller, query, ddl) == 1800, (ddl, body)


@pytest.mark.parametrize("mode", ["READ ONLY", "ISOLATION LEVEL REPEATABLE READ"])
def test_migration_after_the_snapshot(cluster, mode):
    reader, migration = cluster.open_connection(), cluster.open_connection()
    for ddl in (*MIGRATIONS, "ALTER TABLE tickets RENAME price TO fare"):
        migration.execute(
            f"""{TABLE};
            CREATE FUNCTION get_price(ticket tickets) RETURNS int LANGUAGE plpgsql STABLE
                AS 'BEGIN RETURN ticket.price; END';
            CREATE FUNCTION list_tickets() RETURNS SETOF tickets STABLE
                BEGIN ATOMIC SELECT t FROM tickets t; END;
            CREATE FUNCTION sum_prices() RETURNS int STABLE
                RETURN (SELECT sum(price) FROM tickets)"""
        )
        reader.execute(f"BEGIN {mode}; SELECT 1")
        migration.execute(ddl)
        query = "SELECT sum(get_price(t)) + sum_prices() FROM list_tickets() t"
        assert query_value(reader, query) == 3600, ddl
        reader.execute("COMMIT")


def test_body_that_is_newer_than_the_snapshot(cluster):
    reader, migration = cluster.open_connection(), cluster.open_connection()
    replace = "CREATE OR REPLACE FUNCTION get_price() RETURNS int LANGUAGE sql STABLE AS '{}'"
    swap = "ALTER TABLE tickets RENAME seat TO old_seat; ALTER TABLE tickets RENAME price TO seat"
    for ddl, column, expected_result in [
        ("SELECT", "price + 1", 901),
        ("ALTER TABLE tickets RENAME price TO fare", "fare", None),
        (swap, "seat", None),
    ]:
        migration.execute(f"{TABLE}; {replace.format('SELECT max(price) FROM tickets')}")
        reader.execute("BEGIN READ ONLY; SELECT 1")
        migration.execute(f"{ddl}; {replace.format(f'SELECT max({column}) FROM tickets')}")
        if expected_result is None:
            with pytest.raises(errors.SerializationFailure):
                reader.execute("SELECT get_price()")
        else:
            assert query_value(reader, "SELECT get_price()") == expected_result
        reader.execute("ROLLBACK")


def test_temporary_type_of_another_session(cluster):
    admin = cluster.open_connection()
    admin.execute(
        """CREATE TABLE fares (price numeric(6, 2));
        CREATE FUNCTION round_fare() RETURNS text LANGUAGE plpgsql
        AS 'DECLARE price fares.price%TYPE := 1.255; BEGIN RETURN price; END'"""
    )
    # Sessions share a compiled routine only on one worker.
    scales = [0, 1, None] * 16
    connections = [cluster.open_connection() for _ in scales]
    for connection, scale in zip(connections, scales):
        if scale is not None:
            connection.execute(f"CREATE TEMPORARY TABLE fares (price numeric(6, {scale}))")
    results = [query_value(connection, "SELECT round_fare()") for connection in connections]
    assert results == ["1", "1.3", "1.26"] * 16
