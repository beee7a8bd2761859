"""Further changes that a promoted pair has lost hide no loss, and mislead no repair."""

import time

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import fetch_owners, sell_seat
from forced_promotion import lose_commits, read_refusal, repair_database
from node_tools import kill_nodes
from postgres_tools import query_column
from psycopg import errors

ACCEPTANCE = "SELECT holdfast_accept_lost_rows()"


def sell_journey(database, connection):
    with connection.transaction():
        for key in database.keys:
            sell_seat(connection, key, "Ada")


def read_refusal_after(database, statement):
    """Return the refusal that remains once a comparison has seen the repair by `statement`."""
    first_detail = read_refusal(database)
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute(statement)
    for _ in range(300):
        if (detail := read_refusal(database)) != first_detail:
            return detail
        time.sleep(0.1)
    raise AssertionError(f"no comparison has replaced the refusal: {first_detail}")


def test_rewritten_table_is_named_until_the_loss_is_accepted(create_database):
    database = create_database(2)
    rewrite = "ALTER TABLE seats ALTER owner TYPE text USING owner || ''"
    with lose_commits(database, 1) as connection:
        sell_journey(database, connection)
        connection.execute(rewrite)
    assert "partly committed in: public.seats." in read_refusal(database)
    assert read_refusal_after(database, rewrite).endswith("partly committed in: public.seats.")
    repair_database(database, ACCEPTANCE)


def test_transaction_with_rows_of_a_lost_table_is_reported(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection:
        connection.execute("CREATE TABLE refunds (service_id int PRIMARY KEY)")
        connection.execute("SELECT create_distributed_table('refunds', 'service_id')")
        with connection.transaction():
            sell_seat(connection, database.keys[0], "Ada")
            connection.execute("INSERT INTO refunds VALUES (%s)", [database.keys[1]])
    assert "partly committed in: public.refunds, public.seats." in read_refusal(database)
    detail = read_refusal_after(database, "DROP TABLE IF EXISTS refunds")
    assert detail.endswith("partly committed in: public.seats.")
    repair_database(database, ACCEPTANCE)


def test_shard_that_has_left_and_returned_is_reported(create_database):
    database = create_database(2)
    shard = f"holdfast_key_shard({database.keys[1]})"
    with lose_commits(database, 1) as connection:
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, 1)")
        sell_journey(database, connection)
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, 2)")
    assert "A shard that has returned" in read_refusal(database)
    detail = read_refusal_after(database, "SELECT holdfast_repair_pair(2, 1)")
    assert detail.startswith("It has lost moves of shards both from it and to it.")
    repair_database(database, ACCEPTANCE)
    with lose_commits(database, 1):
        pass
    repair_database(database)


def test_abandoned_coordinator_leaves_a_promoted_pair_refused(create_database):
    database = create_database(3)
    cluster = database.cluster
    with lose_commits(database, 1) as connection:
        sell_journey(database, connection)
    assert "public.seats" in read_refusal(database)
    kill_nodes(cluster, cluster.fetch_pair(2).nodes)
    detail = read_refusal_after(database, "SELECT holdfast_abandon_pair(3)")
    assert "could not be compared with that pair" in detail


@pytest.mark.parametrize("pair_index", [0, 1])
def test_abandonment_needs_equal_shard_maps(create_database, pair_index):
    database = create_database(3)
    cluster, key = database.cluster, database.keys[pair_index]
    shard, other_number = f"holdfast_key_shard({key})", 2 - pair_index
    with lose_commits(database, pair_index) as connection:
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, {other_number})")
        sell_seat(connection, key, "Ada")
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        kill_nodes(cluster, cluster.fetch_pair(2).nodes)
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="different versions"):
            connection.execute("SELECT holdfast_abandon_pair(3)")
        connection.execute(f"SELECT holdfast_repair_pair({pair_index + 1}, {other_number})")
        connection.execute("SELECT holdfast_abandon_pair(3)")
        query = f"SELECT owner FROM seats WHERE service_id + 0 = {key} AND seat = 1"
        assert query_column(connection, query) == ["Ada"]
        assert fetch_owners(connection, [key]) == ["Ada"]


def test_write_does_not_spread_an_outdated_copy(create_database):
    database = create_database(2)
    database.open_connection().execute("INSERT INTO stations VALUES ('AMS', '2000-01-01')")
    with lose_commits(database, 0) as connection:
        connection.execute("UPDATE stations SET opened = NULL")
    statement = "UPDATE stations SET code = 'BRU'"
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="different rows"):
        repair_database(database, statement)
    repair_database(database, "SELECT holdfast_repair_pair(1, 2)", statement)
    assert database.query_each_pair("SELECT opened IS NULL FROM stations") == [True, True]


def test_foreign_key_action_does_not_spread_an_outdated_copy(create_database):
    database = create_database(2)
    database.open_connection().execute(
        """CREATE TABLE regions (id int PRIMARY KEY);
           CREATE TABLE zones (
               id int PRIMARY KEY REFERENCES regions ON UPDATE CASCADE ON DELETE CASCADE,
               parent_id int REFERENCES zones ON DELETE CASCADE);
           CREATE TABLE fares (
               id int PRIMARY KEY, price int,
               zone_id int REFERENCES zones ON UPDATE CASCADE ON DELETE SET NULL
           ) PARTITION BY LIST (id);
           CREATE TABLE all_fares PARTITION OF fares DEFAULT;
           INSERT INTO regions VALUES (1), (2); INSERT INTO zones VALUES (1), (2);
           INSERT INTO fares VALUES (1, 10, 1), (2, 10, 2)"""
    )
    with lose_commits(database, 0) as connection:
        connection.execute("UPDATE fares SET price = 99")
    statements = ["UPDATE regions SET id = 3 WHERE id = 1", "DELETE FROM regions WHERE id = 2"]
    for statement in statements:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="different rows"):
            repair_database(database, statement)
    repair_database(database, "SELECT holdfast_repair_pair(1, 2)", *statements)
    assert database.query_each_pair("SELECT min(price) FROM fares") == [99, 99]


@pytest.mark.parametrize("pair_index", [0, 1])
def test_repair_reads_no_table_that_has_another_name_on_one_pair(create_database, pair_index):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE new_seats (service_id int PRIMARY KEY, seat text, owner text);
            SELECT create_distributed_table('new_seats', 'service_id');
            INSERT INTO new_seats SELECT n, 'aa', 'bb' FROM generate_series(1, 60) n;
            CREATE TABLE old_seats (LIKE seats);
            SELECT create_distributed_table('old_seats', 'service_id');
            CREATE VIEW seat_view AS SELECT * FROM old_seats"""
        )
    with lose_commits(database, pair_index) as connection:
        connection.execute(
            """CREATE OR REPLACE VIEW seat_view AS SELECT * FROM old_seats WHERE seat > 1;
            ALTER TABLE seats RENAME TO former_seats; ALTER TABLE new_seats RENAME TO seats"""
        )
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        for name in "seats", "seat_view":
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="different columns"):
                connection.execute(f"SELECT * FROM {name}")


def test_loss_outlasts_another_promotion(create_database):
    database = create_database(2)
    rewrite = "ALTER TABLE seats ALTER owner TYPE text USING owner || ''"
    with lose_commits(database, 1) as connection:
        sell_journey(database, connection)
        connection.execute(rewrite)
    read_refusal_after(database, rewrite)
    with lose_commits(database, 1):
        pass
    assert read_refusal(database).endswith("partly committed in: public.seats.")
    repair_database(database, ACCEPTANCE)


def test_repair_saves_no_outdated_copy(create_database):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE tickets (service_id int PRIMARY KEY); INSERT INTO tickets VALUES (100);
            INSERT INTO stations VALUES ('old')"""
        )
    with lose_commits(database, 0) as connection:
        connection.execute("SELECT create_distributed_table('tickets', 'service_id')")
        connection.execute(f"INSERT INTO tickets VALUES ({database.keys[1]})")
        connection.execute("TRUNCATE stations; INSERT INTO stations VALUES ('new')")
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        for name, reason in ("tickets", "different columns"), ("stations", "different rows"):
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match=reason):
                connection.execute(f"CREATE TABLE saved AS SELECT * FROM {name}")
        connection.execute("SELECT holdfast_repair_pair(1, 2)")
        connection.execute("CREATE TABLE saved AS SELECT * FROM stations")
        assert query_column(connection, "SELECT code FROM saved") == ["new"]


@pytest.mark.xfail(raises=errors.InternalError_, reason="the first pair has chosen no ids")
def test_repeated_ddl_that_cannot_repair_a_pair_says_so(create_database):
    database = create_database(2)
    statement = "CREATE TABLE IF NOT EXISTS refunds (id int)"
    with lose_commits(database, 1) as connection:
        connection.execute(statement)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="drop it"):
        repair_database(database, statement)
    repair_database(database, "DROP TABLE IF EXISTS refunds")


def test_branches_of_an_abandoned_coordinator_are_rolled_back(create_database):
    database = create_database(3, spares=0)
    create_scans(database)
    connection, blocker = database.open_connection(), database.open_connection()
    start_blocked_commit(database, connection, blocker)
    first_connection = database.open_connection(options="-c lock_timeout=20s")
    kill_nodes(database.cluster, database.cluster.fetch_pair(2).nodes)
    first_connection.execute("SET holdfast.compare_catalogs = off")
    first_connection.execute("SET holdfast.roll_back_in_doubt = on")
    first_connection.execute("SELECT holdfast_abandon_pair(3)")
    assert fetch_owners(first_connection, database.keys[:2]) == [None, None]
