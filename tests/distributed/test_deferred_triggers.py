"""The deferred work of every branch runs, and the client hears of it."""

import pytest
from distributed_database import fetch_owners, sell_seat
from psycopg import errors

TRIGGER = """
    CREATE OR REPLACE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM random(); RAISE {} 'sold %', NEW.service_id; RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER sale AFTER UPDATE ON seats INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION check_sale()"""


def test_step_that_restarts_with_locks_still_fires_the_triggers(database):
    key = database.keys[1]
    with database.open_connection() as connection:
        connection.execute(TRIGGER.format("EXCEPTION"))
        connection.execute(
            f"""CREATE OR REPLACE FUNCTION sell_first_seat() RETURNS int LANGUAGE sql
                AS $$ UPDATE seats SET owner = 'Ada' WHERE service_id = {key} RETURNING 1 $$;
            SET default_transaction_isolation = 'read committed';
            PREPARE show_value(int) AS SELECT $1"""
        )
        fetch_owners(connection, [key])
        with pytest.raises(errors.RaiseException):
            connection.execute("EXECUTE show_value(sell_first_seat())")
        assert fetch_owners(connection, [key]) == [None]


def test_notices_of_every_pair_reach_the_client(database):
    messages = []
    with database.open_connection() as connection:
        connection.execute(TRIGGER.format("WARNING"))
        connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
        with connection.transaction():
            for key in database.keys:
                sell_seat(connection, key, "Ada")
    assert sorted(messages) == sorted(f"sold {key}" for key in database.keys)
