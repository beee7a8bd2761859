"""A statement of a routine that waits for DDL on its table runs again with the new definition."""

import pytest
from postgres_tools import query_value, start_call

DDL_STATEMENTS = (
    "ALTER TABLE seats ADD COLUMN note text",
    "CREATE INDEX ON seats (price)",
    "ALTER TABLE seats ALTER price TYPE bigint",
)
# Each body returns the price that seat 2 has after it.
BODIES = (
    ("INSERT INTO seats VALUES (2, 7) ON CONFLICT (id) DO UPDATE SET price = 7; RETURN 7", 7),
    ("UPDATE seats SET price = price + 1 WHERE id = 2 RETURNING price INTO total; RETURN total", 6),
    ("EXECUTE 'DELETE FROM seats WHERE id = 2'; RETURN NULL", None),
    ("SELECT price INTO total FROM seats WHERE id = 2 FOR UPDATE; RETURN total", 5),
    ("RETURN (SELECT price FROM seats WHERE id = 2)", 5),
    ("FOR total IN SELECT price FROM seats WHERE id = 2 LOOP RETURN total; END LOOP", 5),
)


@pytest.mark.parametrize("isolation", ["read committed", "serializable"])
def test_statement_runs_after_the_ddl(create_cluster, isolation):
    cluster = create_cluster(spares=0)
    caller, migration = cluster.open_connection(), cluster.open_connection()
    caller.execute(f"SET default_transaction_isolation = '{isolation}'")
    for ddl in DDL_STATEMENTS:
        for body, expected_price in BODIES:
            migration.execute(
                f"""DROP TABLE IF EXISTS seats;
                CREATE TABLE seats (id int PRIMARY KEY, price int);
                INSERT INTO seats VALUES (2, 5);
                CREATE OR REPLACE FUNCTION change_seat() RETURNS int LANGUAGE plpgsql
                AS $$ DECLARE total int; BEGIN {body}; END $$"""
            )
            # Caches the plan.
            caller.execute("BEGIN; SELECT change_seat(); ROLLBACK")
            migration.execute(f"BEGIN; LOCK seats; {ddl}")
            call = start_call(query_value, caller, "SELECT change_seat()")
            cluster.wait_for_lock_waiters(1)
            migration.execute("COMMIT")

            assert call.result(timeout=30) == expected_price, (ddl, body)
            stored_price = query_value(migration, "SELECT max(price) FROM seats")
            assert stored_price == expected_price, (ddl, body)
