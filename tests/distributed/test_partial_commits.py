"""A forced promotion never leaves a partly committed transaction without an error."""

import signal
import time
from concurrent.futures import wait
from contextlib import suppress

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import SEAT_COUNT, fetch_owners, sell_seat
from forced_promotion import SEAT_QUERY, lose_commits, read_refusal, repair_database
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import query_column, query_value, start_call
from psycopg import errors
from recovery_tools import run_command

ACCEPTANCE = "SELECT holdfast_accept_lost_rows()"
COMPACTION_INTERVAL_S = 10


def sell_journey(connection, keys, owner, seat=1):
    """The pair of the last key coordinates the commit."""
    with connection.transaction():
        for key in keys:
            sell_seat(connection, key, owner, seat)


@pytest.mark.parametrize("pair_index", [0, 1], ids=["participant", "coordinator"])
def test_lost_part_is_refused_until_it_is_accepted(create_database, pair_index):
    database = create_database(2)
    create_scans(database)
    with lose_commits(database, pair_index) as connection:
        sell_journey(connection, database.keys, "Ada")
    assert read_refusal(database).endswith("partly committed in: public.seats.")
    assert database.query_pair(1 - pair_index, "SELECT count(owner) FROM seats") == 1
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute(f"SELECT holdfast_repair_pair({pair_index + 1}, {2 - pair_index})")
    database.cluster.stop_processes()
    database.cluster.start_processes()
    assert "public.seats" in read_refusal(database)
    completion = f"UPDATE seats SET owner = 'Ada' WHERE service_id = {database.keys[pair_index]}"
    repair_database(database, f"{completion} AND seat = 1", ACCEPTANCE)

    # The accepted loss is not reported again, but a new one is.
    with lose_commits(database, 1 - pair_index):
        pass
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys) == ["Ada", "Ada"]
    with lose_commits(database, pair_index) as connection:
        sell_journey(connection, database.keys, "Bob")
    assert "public.seats" in read_refusal(database)


def test_loss_is_found_after_a_compaction_of_the_ledger(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection:
        sell_journey(connection, database.keys, "Ada")
        time.sleep(COMPACTION_INTERVAL_S + 1)
    assert "public.seats" in read_refusal(database)
    repair_database(database, ACCEPTANCE)


def test_whole_transactions_need_no_repair(create_database):
    database = create_database(2)
    first_key, second_key = database.keys
    with database.open_connection() as connection:
        sell_journey(connection, database.keys, "Ada")
    with lose_commits(database, 1) as connection:
        with connection.transaction(force_rollback=True):
            sell_journey(connection, database.keys, "Bob")
        for written_key, read_key in (first_key, second_key), (second_key, first_key):
            with connection.transaction():
                sell_seat(connection, written_key, "Eve", seat=2)
                fetch_owners(connection, [read_key])
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys) == ["Ada", "Ada"]
        assert fetch_owners(connection, database.keys, seat=2) == ["Eve", None]


def test_move_does_not_hide_the_other_writes_of_its_transaction(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection, connection.transaction():
        connection.execute("SELECT holdfast_move_shards(16383, 16383, 1)")
        for key in database.keys:
            sell_seat(connection, key, "Ada")
    detail = read_refusal(database)
    assert "public.seats" in detail and "the shard map" in detail


def test_participant_is_refused_if_its_coordinator_has_lost_the_transaction_too(create_database):
    database = create_database(3)
    with lose_commits(database, 1, 2) as connection:
        sell_journey(connection, database.keys, "Ada")
    with database.open_connection() as connection:
        for key in database.keys[1:]:
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="public.seats"):
                fetch_owners(connection, [key])
    repair_database(database, "UPDATE seats SET owner = NULL", ACCEPTANCE)
    with lose_commits(database, 0):
        pass
    with database.open_connection() as connection:
        assert query_value(connection, SEAT_QUERY) == SEAT_COUNT


def test_lost_removal_of_a_pair_is_refused_until_it_is_accepted(create_database):
    database = create_database(3)
    cluster = database.cluster
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    with lose_commits(database, 1) as connection:
        sell_journey(connection, database.keys[1:], "Ada")
        connection.execute("SELECT holdfast_move_shards(10923, 16383, 1)")
        run_command(cluster, "database", "drain-pair", "rail", "--pair=pair3", password_option)
    assert "lost the removal of a pair" in read_refusal(database)
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute("SELECT holdfast_repair_pair(2, 1)")
    wait_until(lambda: "the shard map" not in read_refusal(database))
    assert "lost the removal of a pair" in read_refusal(database)
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        sell_seat(connection, database.keys[1], "Ada")
        connection.execute(ACCEPTANCE)

    def fetch_journey():
        with database.open_connection() as connection:
            with suppress(errors.ObjectNotInPrerequisiteState):
                return fetch_owners(connection, database.keys[1:])

    wait_until(lambda: fetch_journey() == ["Ada", "Ada"])


def test_commit_in_progress_does_not_delay_statements_after_a_takeover(create_database):
    database = create_database(2)
    create_scans(database)
    connection, blocker, observer = (database.open_connection() for _ in range(3))
    commit = start_blocked_commit(database, connection, blocker)
    fetch_owners(observer, database.keys[:1], seat=2)
    time.sleep(4)  # The age from which a branch can be overdue.
    database.cluster.kill_node("primary", 0)
    owners = start_call(fetch_owners, observer, database.keys[:1], 2)
    # The timeout below starts once the pair serves again.
    database.query_pair(0, "SELECT 1")
    assert owners.result(timeout=1.8) == [None]
    blocker.execute("COMMIT")
    commit.result(timeout=30)


def test_commit_is_visible_on_a_participant_that_returns_without_a_standby(create_database):
    database = create_database(2, spares=0)
    create_scans(database)
    cluster, key = database.cluster, database.keys[0]
    connection, blocker, observer = (database.open_connection() for _ in range(3))
    commit = start_blocked_commit(database, connection, blocker)
    fetch_owners(observer, [key], seat=2)
    primary, standby = (cluster.find_node(role, 0) for role in ("primary", "standby"))
    kill_nodes(cluster, [standby])
    primary.send_signal(signal.SIGSTOP)
    try:
        blocker.execute("COMMIT")
        commit.result(timeout=30)
    finally:
        primary.send_signal(signal.SIGCONT)
    query = f"SELECT owner FROM seats WHERE service_id = {key} AND seat = 1 FOR UPDATE SKIP LOCKED"
    owners = start_call(query_column, observer, query)
    wait([owners], timeout=15)
    cluster.start_processes()
    assert owners.result(timeout=30) == ["Ada"]


def test_commit_that_has_a_lost_vote_is_awaited(create_database):
    database = create_database(2)
    create_scans(database)
    blocker = database.open_connection()
    connection = database.open_connection()
    with lose_commits(database, 0):
        commit = start_blocked_commit(database, connection, blocker)
    with database.open_connection() as observer:
        owners = start_call(fetch_owners, observer, database.keys[:1])
        time.sleep(1)
        blocker.execute("COMMIT")
        commit.exception(timeout=30)
        assert isinstance(owners.exception(timeout=30), errors.ObjectNotInPrerequisiteState)
    assert "public.scans, public.seats" in read_refusal(database)


def test_branches_of_a_lost_coordinator_are_rolled_back(create_database):
    database = create_database(3)
    create_scans(database)
    connection, blocker = database.open_connection(), database.open_connection()
    with lose_commits(database, 2):
        commit = start_blocked_commit(database, connection, blocker)
    assert commit.exception(timeout=30)
    database.wait_until_unlocked()
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys) == [None, None, None]


def test_branch_commits_if_another_participant_has(create_database):
    database = create_database(3)
    create_scans(database)
    cluster = database.cluster
    connection, blocker = database.open_connection(), database.open_connection()
    with lose_commits(database, 2):
        commit = start_blocked_commit(database, connection, blocker)
        kill_nodes(cluster, cluster.fetch_pair(1).nodes)
        blocker.execute("COMMIT")
        commit.result(timeout=30)
        cluster.kill_gateway()
    wait_until(lambda: database.query_pair(1, "SELECT count(owner) FROM seats") == 1)
    assert "public.scans, public.seats" in read_refusal(database)
