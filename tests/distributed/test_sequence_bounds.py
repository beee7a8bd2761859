"""A pair that has lost commits continues each sequence after all values that it has returned."""

import shutil
import signal
import time

import pytest
from distributed_database import fetch_owners, sell_seat
from forced_promotion import lose_commits, promote_spares, read_refusal, repair_database, stop_spare
from node_tools import kill_nodes, start_without_waiting
from postgres_tools import query_value, start_call
from psycopg import errors
from recovery_tools import wait_for_promotion

DRAW_COUNT = 20_000  # It exceeds the bound that a definition implies, and several later ones.


def draw_last_value(connection, key, count, name="numbers"):
    statement = f"""SELECT nextval('{name}') FROM seats, generate_series(1, {count})
                    WHERE service_id = {key} AND seat = 1"""
    return connection.execute(statement).fetchall()[-1][0]


def test_promoted_pair_continues_after_its_lost_values(create_database):
    database = create_database(2)
    key = database.keys[1]
    increments = {"ascending": 10, "descending": -1, "moved": 1, "restarted": 1}
    with database.open_connection() as connection:
        for name, increment in increments.items():
            connection.execute(f"CREATE SEQUENCE {name} INCREMENT {increment}")
        draw_last_value(connection, key, 10 * DRAW_COUNT, "restarted")
        connection.execute("SELECT setval('moved', 1000000); ALTER SEQUENCE restarted RESTART")
    with lose_commits(database, 1) as connection:
        values = {name: draw_last_value(connection, key, DRAW_COUNT, name) for name in increments}
    with database.open_connection() as connection:
        for name, increment in increments.items():
            last_value = query_value(connection, f"SELECT last_value FROM {name}")
            skipped_count, remainder = divmod(last_value - values[name], increment)
            assert 0 <= skipped_count <= abs(values[name]) / 4 and remainder == 0, name


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER SEQUENCE numbers RESTART",
        "ALTER SEQUENCE numbers RESTART 1000000",
        "TRUNCATE tickets RESTART IDENTITY",
        "ALTER SEQUENCE numbers MAXVALUE 9999999; SELECT setval('numbers', 5)",
    ],
    ids=["backwards", "forwards", "truncate", "setval"],
)
def test_rolled_back_restart_keeps_the_bound(create_database, statement):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute("CREATE TABLE tickets (id int)")
        connection.execute("CREATE SEQUENCE numbers OWNED BY tickets.id")
    with lose_commits(database, 1) as connection:
        value = draw_last_value(connection, database.keys[1], DRAW_COUNT)
        connection.execute(f"BEGIN; {statement}; ROLLBACK")
    with database.open_connection() as connection:
        assert value <= query_value(connection, "SELECT last_value FROM numbers") <= 1.25 * value


def test_promotion_of_all_pairs_repeats_no_value_that_a_row_has(create_database):
    """The second pair loses the call of nextval, and the first only later commits."""
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
    stop_spare(database.cluster, 1)
    with database.open_connection() as connection:
        value = draw_last_value(connection, database.keys[1], DRAW_COUNT)
        sell_seat(connection, database.keys[0], str(value))
    stop_spare(database.cluster, 0)
    promote_spares(database.cluster, 0, 1)
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys[:1]) == [str(value)]
        assert min(draw_last_value(connection, key, 1) for key in database.keys) > value


def test_donor_that_loses_its_donation_gives_the_share_up_again(create_database):
    """The second pair stays refused, and so cannot be a donor."""
    database = create_database(2)
    cluster = database.cluster
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
    stop_spare(cluster, 1)
    with database.open_connection() as connection, connection.transaction():
        for key in database.keys:
            sell_seat(connection, key, "Ada")
    old_spare = cluster.find_node("spare", 0)
    stop_spare(cluster, 0)
    old_directory = shutil.copytree(old_spare.data_directory, cluster.directory / "old_spare")
    promote_spares(cluster, 1)
    read_refusal(database)
    stop_spare(cluster, 0)
    shutil.rmtree(old_spare.data_directory)
    old_directory.rename(old_spare.data_directory)
    promote_spares(cluster, 0)
    read_refusal(database)
    repair_database(database, "SELECT holdfast_accept_lost_rows()")
    with database.open_connection() as connection:
        values = [draw_last_value(connection, key, 1) for key in database.keys for _ in range(20)]
    assert len(set(values)) == len(values)


def test_pair_that_was_silent_gets_the_bounds_later(create_database):
    database = create_database(2)
    cluster, key = database.cluster, database.keys[1]
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
    with lose_commits(database, 1) as connection:
        draw_last_value(connection, key, 1)
        nodes = cluster.fetch_pair(0).nodes
        try:
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            value = draw_last_value(connection, key, DRAW_COUNT)
        finally:
            for node in nodes:
                node.send_signal(signal.SIGCONT)
        sell_seat(connection, database.keys[0], str(value))
        time.sleep(4)  # No interface shows a bound. An attempt and its delay take 1.5 s.
    with database.open_connection() as connection:
        assert query_value(connection, "SELECT last_value FROM numbers") >= value


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other node has had the bound")
def test_last_value_is_beyond_the_values_of_an_isolated_pair(create_database):
    database = create_database(2)
    cluster, key = database.cluster, database.keys[1]
    first_nodes = cluster.fetch_pair(0).nodes
    members = [cluster.find_node(role, 1) for role in ("standby", "primary")]
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
        draw_last_value(connection, key, 1)
        stop_spare(cluster, 1)
        kill_nodes(cluster, first_nodes)
        value = draw_last_value(connection, key, DRAW_COUNT)
    kill_nodes(cluster, members)
    for node in members:
        shutil.rmtree(node.data_directory)
    with start_without_waiting(cluster) as command:
        wait_for_promotion(cluster, "--pair=pair2", "--in-doubt=keep")
        command.wait(60)
    with database.open_connection() as connection:
        assert query_value(connection, "SELECT last_value FROM numbers") >= value


def test_last_value_is_beyond_the_values_of_an_abandoned_pair(create_database):
    database = create_database(2, spares=0)
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
        value = draw_last_value(connection, database.keys[1], DRAW_COUNT)
        sell_seat(connection, database.keys[0], str(value))
        kill_nodes(database.cluster, database.cluster.fetch_pair(1).nodes)
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute("SELECT holdfast_abandon_pair(2)")
        assert query_value(connection, "SELECT last_value FROM numbers") >= value


def abandon_second_pair(connection, nodes, cluster):
    kill_nodes(cluster, nodes)
    connection.execute("SET holdfast.compare_catalogs = off")
    connection.execute("SELECT holdfast_abandon_pair(2)")


def test_alter_sequence_keeps_the_bounds_of_a_transaction_that_it_waits_for(create_database):
    database = create_database(2, spares=0)
    nodes = database.cluster.fetch_pair(1).nodes
    with database.open_connection() as connection, database.open_connection() as other_connection:
        connection.execute("CREATE SEQUENCE numbers")
        with other_connection.transaction():
            draw_last_value(other_connection, database.keys[1], 1)
            alteration = start_call(connection.execute, "ALTER SEQUENCE numbers AS bigint")
            time.sleep(0.5)  # The statement runs on the first pair, and waits on the second.
            value = draw_last_value(other_connection, database.keys[1], DRAW_COUNT)
        alteration.result()
        sell_seat(connection, database.keys[0], str(value))
        abandon_second_pair(connection, nodes, database.cluster)
        assert query_value(connection, "SELECT last_value FROM numbers") >= value


def test_bounds_are_stored_before_a_restart_commits(create_database):
    database = create_database(2, spares=0)
    nodes = database.cluster.fetch_pair(1).nodes
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers")
        with connection.transaction():
            connection.execute("ALTER SEQUENCE numbers RESTART")
            value = draw_last_value(connection, database.keys[1], DRAW_COUNT)
            sell_seat(connection, database.keys[0], str(value))
        abandon_second_pair(connection, nodes, database.cluster)
        assert query_value(connection, "SELECT last_value FROM numbers") >= value


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_sequence_can_pass_its_bounds_before_it_is_committed(database, ending):
    with database.open_connection() as connection:
        connection.execute(
            f"""BEGIN; DROP SEQUENCE IF EXISTS numbers;
            DO $$ BEGIN
                CREATE SEQUENCE numbers;
                PERFORM nextval('numbers') FROM generate_series(1, {DRAW_COUNT});
            END $$"""
        )
        value = query_value(connection, "SELECT currval('numbers')")
        assert value == 3 * DRAW_COUNT - 2
        connection.execute(f"{ending}; DROP SEQUENCE IF EXISTS numbers")


def test_short_sequence_returns_its_last_value(database):
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers MAXVALUE 30 OWNED BY seats.seat")
        assert [draw_last_value(connection, key, 10) for key in database.keys] == [28, 29, 30]


def test_write_of_every_pair_cannot_read_a_position(database):
    """Each pair would read its own."""
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE numbers OWNED BY seats.seat")
        draw_last_value(connection, database.keys[1], 10)
        with pytest.raises(errors.FeatureNotSupported, match="reading a sequence"):
            connection.execute("DELETE FROM seats WHERE seat < (SELECT last_value FROM numbers)")
        assert query_value(connection, "SELECT last_value FROM numbers") == 29
