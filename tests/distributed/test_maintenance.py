"""Shard moves and drains fail no application, and leave the constraints true."""

from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call
from psycopg import errors

MOVE_KEY = "SELECT holdfast_move_shards(holdfast_key_shard({0}), holdfast_key_shard({0}), {1})"


def test_move_is_the_victim_in_its_first_step(create_database):
    database = create_database(2, spares=0)
    other_key, moved_key = database.keys
    mover, searcher, buyer = (database.open_connection() for _ in range(3))
    with mover, searcher, buyer:
        sell_seat(mover, moved_key, "Ada")
        mover.execute("CREATE INDEX ON seats (owner)")
        searcher.execute("BEGIN; SELECT * FROM seats WHERE owner = 'Ada'")
        buyer.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {other_key} FOR UPDATE")
        move = start_call(mover.execute, MOVE_KEY.format(moved_key, 1))
        database.wait_for_waiters(1, 1)
        read = start_call(fetch_owners, buyer, [moved_key])
        database.wait_for_waiters(1, 2)
        search = start_call(fetch_owners, searcher, [other_key])
        assert read.result(timeout=20) == ["Ada"]
        buyer.execute("COMMIT")
        search.result(timeout=20)
        assert isinstance(move.exception(timeout=20), errors.DeadlockDetected)


def test_moved_row_does_not_escape_a_validation(create_database):
    database = create_database(2, spares=0)
    moved_key = database.keys[1]
    mover, validator, blocker = (database.open_connection() for _ in range(3))
    with mover, validator, blocker:
        sell_seat(mover, moved_key, "Ada")
        mover.execute(
            """CREATE FUNCTION is_free(key int, owner text) RETURNS bool LANGUAGE plpgsql
                AS 'BEGIN PERFORM FROM stations WHERE code = key::text; RETURN owner IS NULL; END';
            ALTER TABLE seats ADD CONSTRAINT free CHECK (is_free(service_id, owner)) NOT VALID"""
        )
        # The scan of the first pair then waits after it has passed the key of the moved row.
        last_key = database.query_pair(0, "SELECT max(service_id) FROM seats")
        blocker.execute(f"BEGIN; INSERT INTO stations VALUES ('{last_key}')")
        validation = start_call(validator.execute, "ALTER TABLE seats VALIDATE CONSTRAINT free")
        database.wait_for_waiters(0, 1)
        move = start_call(mover.execute, MOVE_KEY.format(moved_key, 1))
        waiter_count = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: move.done() or database.query_pair(0, waiter_count) == 2)
        blocker.execute("ROLLBACK")
        assert isinstance(validation.exception(timeout=20), errors.CheckViolation)
        move.result(timeout=20)


def test_open_transaction_leaves_a_removed_pair(create_database):
    database = create_database(2, spares=0)
    key = database.keys[1]
    loader, notifier, migrator = (database.open_connection() for _ in range(3))
    with database.open_connection() as connection, loader, notifier, migrator:
        for client in (loader, notifier, migrator):
            fetch_owners(client, [key])
            client.execute("BEGIN; SELECT now()")
        connection.execute("SELECT holdfast_move_shards(8192, 16383, 1)")
        connection.execute("SELECT holdfast_remove_pair(2)")
        connection.execute("CREATE TYPE mode AS ENUM ('rail'); CREATE TABLE imports (mode mode)")
        with loader.cursor().copy("COPY imports FROM STDIN") as copy:
            copy.write_row(["rail"])
        notifier.execute("NOTIFY changes")
        migrator.execute("DO $$ DECLARE value mode = 'rail'; BEGIN END $$")
        for client in (loader, notifier, migrator):
            client.execute("COMMIT")
        assert query_value(connection, "SELECT count(*) FROM imports") == 1
