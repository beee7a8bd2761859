"""A transaction's notifications follow those of the transactions whose rows it has seen."""

import pytest
from distributed_database import fetch_owners, sell_seat
from postgres_tools import receive_payloads, start_call
from psycopg import errors

TRIGGER = """
    CREATE OR REPLACE FUNCTION lock_neighbour() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM seats WHERE service_id = NEW.service_id AND seat = 2 FOR UPDATE;
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER sale AFTER UPDATE ON seats INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.owner = 'Ada') EXECUTE FUNCTION lock_neighbour()"""


@pytest.mark.parametrize("last_pair_index", [1, 2], ids=["on_coordinator", "on_participant"])
def test_commit_that_waits_in_a_deferred_trigger_notifies_later(database, last_pair_index):
    with (
        database.open_connection() as listener,
        database.open_connection() as early_sender,
        database.open_connection() as late_sender,
    ):
        listener.execute(TRIGGER)
        listener.execute("LISTEN sales")
        early_sender.execute("BEGIN")
        sell_seat(early_sender, database.keys[1], "Bob", seat=2)
        late_sender.execute("BEGIN")
        sell_seat(late_sender, database.keys[0], "Cy")
        late_sender.execute("NOTIFY sales, 'late'")
        sell_seat(late_sender, database.keys[1], "Ada")
        sell_seat(late_sender, database.keys[last_pair_index], "Cy", seat=3)
        commit = start_call(late_sender.execute, "COMMIT")
        database.wait_for_waiters(1, 1)
        early_sender.execute("NOTIFY sales, 'early'; COMMIT")
        commit.result(timeout=30)
        late_sender.execute("NOTIFY sales, 'last'")
        assert receive_payloads(listener, "last") == ["early", "late", "last"]


def test_branch_that_has_postponed_its_vote_rolls_back(database):
    with database.open_connection() as listener, database.open_connection() as sender:
        listener.execute(TRIGGER)
        listener.execute("BEGIN")
        sell_seat(listener, database.keys[1], "Bob", seat=2)
        sender.execute("BEGIN; SET LOCAL lock_timeout = 50; NOTIFY sales, 'undone'")
        sell_seat(sender, database.keys[0], "Cy")
        sell_seat(sender, database.keys[1], "Ada")
        with pytest.raises(errors.LockNotAvailable):
            sender.execute("COMMIT")
        listener.execute("ROLLBACK")
        assert fetch_owners(sender, database.keys) == [None] * 3
