"""After a forced promotion, a pair serves only once it is equal to the others."""

import pytest
from distributed_database import SCHEMA, SEAT_COUNT, fetch_owners, sell_seat
from forced_promotion import (
    SEAT_QUERY,
    lose_commits,
    lose_pair_commits,
    read_refusal,
    repair_database,
)
from node_tools import kill_nodes
from postgres_tools import query_column, query_value
from psycopg import errors
from recovery_tools import run_command


def test_pair_that_has_lost_only_its_own_rows_serves_at_once(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection:
        sell_seat(connection, database.keys[1], "Ada")
    with database.open_connection() as connection:
        assert fetch_owners(connection, database.keys) == [None, None]


@pytest.mark.parametrize("pair_index", [0, 1])
def test_copied_rows_are_refused_until_they_are_repaired(create_database, pair_index):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute("CREATE TABLE fares (price int UNIQUE); INSERT INTO fares VALUES (10)")
    with lose_commits(database, pair_index) as connection:
        connection.execute("UPDATE fares SET price = 20; INSERT INTO fares VALUES (30)")
    assert read_refusal(database).endswith(": the rows of public.fares.")
    repair_database(database, f"SELECT holdfast_repair_pair({pair_index + 1}, {2 - pair_index})")
    with database.open_connection() as connection:
        connection.execute("INSERT INTO fares VALUES (40)")
        assert query_column(connection, "SELECT price FROM fares") == [20, 30, 40]


@pytest.mark.parametrize("target_index", [0, 1], ids=["source", "target"])
def test_lost_shard_move_is_refused_until_the_map_is_repaired(create_database, target_index):
    database = create_database(2)
    key = database.keys[1 - target_index]
    shard = f"holdfast_key_shard({key})"
    with lose_commits(database, 1) as connection:
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, {target_index + 1})")
    detail = read_refusal(database)
    assert "the shard map" in detail and ("lost all rows of 1 shards" in detail) == target_index
    repair_database(database, "SELECT holdfast_repair_pair(2, 1)")
    with database.open_connection() as connection:
        assert query_value(connection, SEAT_QUERY) == SEAT_COUNT - 5 * target_index
        connection.execute(f"INSERT INTO seats VALUES ({key}, 6)")


def test_empty_pair_can_be_removed_without_its_help(create_database):
    database = create_database(3, spares=0)
    with database.open_connection() as connection:
        connection.execute("SELECT holdfast_move_shards(10923, 16383, 2)")
        fetch_owners(connection, database.keys[:1])
        kill_nodes(database.cluster, database.cluster.fetch_pair(2).nodes)
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute("SELECT holdfast_remove_pair(3)")
        connection.execute("INSERT INTO stations VALUES ('A')")
        assert query_value(connection, SEAT_QUERY) == SEAT_COUNT


def test_repair_leaves_no_orphan(create_database):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute(
            """INSERT INTO stations VALUES ('Ada'); UPDATE seats SET owner = 'Ada';
            ALTER TABLE seats ADD FOREIGN KEY (owner) REFERENCES stations ON DELETE SET NULL"""
        )
    with lose_commits(database, 1) as connection:
        connection.execute("DELETE FROM stations")
    with pytest.raises(errors.ForeignKeyViolation):
        repair_database(database, "SELECT holdfast_repair_pair(2, 1)")
    assert "partly committed in: public.seats." in read_refusal(database)
    repair_database(
        database,
        "UPDATE seats SET owner = NULL",
        "SELECT holdfast_repair_pair(2, 1)",
        "SELECT holdfast_accept_lost_rows()",
    )


def test_lost_definitions_are_named_and_their_ids_are_not_used_again(create_database):
    database = create_database(2)
    with lose_commits(database, 0) as connection:
        connection.execute("CREATE ROLE clerk; CREATE TABLE refunds AS SELECT 1 id")
        lost_id = query_value(connection, "SELECT 'refunds'::regclass::oid")
    assert "relation public.refunds, role clerk" in read_refusal(database)
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        with database.open_connection() as connection:
            connection.execute("DROP TABLE IF EXISTS refunds")
    repair_database(
        database,
        "CREATE TABLE bookings (id int)",
        "DROP TABLE IF EXISTS refunds",
        "DROP ROLE IF EXISTS clerk",
    )
    assert database.query_pair(1, "SELECT 'bookings'::regclass::oid") > lost_id


@pytest.mark.parametrize("pair_index", [0, 1])
def test_lost_default_privileges_can_be_repeated(create_database, pair_index):
    database = create_database(2)
    statement = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk"
    with database.open_connection() as connection:
        connection.execute("CREATE ROLE clerk")
    with lose_commits(database, pair_index) as connection:
        connection.execute(statement)
    repair_database(database, statement)


def test_pair_that_has_lost_its_addition_can_be_drained(create_cluster):
    cluster = create_cluster(pairs=2, buffer_pool="64MB")
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    run_command(cluster, "database", "create", "rail", "--pairs=pair1", password_option)
    cluster.open_connection(dbname="rail").execute(SCHEMA)
    options = ["rail", "--pair=pair2", password_option]
    with lose_pair_commits(cluster, 1):
        run_command(cluster, "database", "add-pair", *options)
    run_command(cluster, "database", "drain-pair", *options)
    assert query_value(cluster.open_connection(dbname="rail"), SEAT_QUERY) == SEAT_COUNT
