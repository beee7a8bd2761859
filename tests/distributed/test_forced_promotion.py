"""After a forced promotion, a pair serves only once it is equal to the others."""

import pytest
from archive_tools import Archive
from distributed_database import SCHEMA, SEAT_COUNT, fetch_owners, sell_seat
from forced_promotion import (
    SEAT_QUERY,
    lose_commits,
    lose_pair_commits,
    read_refusal,
    repair_database,
)
from holdfast_tools.cluster import Cluster, run_holdfast, wait_until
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


@pytest.mark.parametrize("pair_index", [0, 1])
def test_lost_enum_label_can_be_added_again(create_database, pair_index):
    database = create_database(2)
    statements = [
        "ALTER TYPE fare_class ADD VALUE IF NOT EXISTS 'first' BEFORE 'second'",
        "ALTER TYPE fare_class ADD VALUE IF NOT EXISTS 'third'",
    ]
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TYPE fare_class AS ENUM ('second');
            ALTER TABLE seats ADD fare_class fare_class DEFAULT 'second'"""
        )
    kept_key = database.keys[1 - pair_index]
    with lose_commits(database, pair_index) as connection:
        for statement in statements:
            connection.execute(statement)
        connection.execute(f"UPDATE seats SET fare_class = 'first' WHERE service_id = {kept_key}")
    if pair_index == 0:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="another position"):
            repair_database(database, "ALTER TYPE fare_class ADD VALUE IF NOT EXISTS 'first'")
    repair_database(database, *statements)
    with database.open_connection() as connection:
        connection.execute("UPDATE seats SET fare_class = 'third' WHERE seat = 1")
        statement = "SELECT fare_class::text, count(*) FROM seats GROUP BY seats.fare_class"
        rows = connection.execute(f"{statement} ORDER BY seats.fare_class").fetchall()
        assert rows == [("first", 4), ("second", 236), ("third", 60)]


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


def test_shards_of_a_pair_that_has_lost_its_addition_can_be_abandoned(create_cluster):
    cluster = create_cluster(pairs=2, buffer_pool="64MB")
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    run_command(cluster, "database", "create", "rail", "--pairs=pair1", password_option)
    connection = cluster.open_connection(dbname="rail")
    connection.execute(SCHEMA)
    kept_count = query_value(connection, f"{SEAT_QUERY} WHERE holdfast_key_shard(service_id) > 999")
    options = ["rail", "--pair=pair2", password_option]
    with lose_pair_commits(cluster, 1):
        run_command(cluster, "database", "add-pair", *options)
        run_command(
            cluster, "shard", "move", "rail", "--shards=0-999", "--to=pair2", password_option
        )
    run_command(cluster, "database", "drain-pair", *options, expected_error="rows of 1000 shards")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="must be off"):
        connection.execute("SELECT holdfast_abandon_pair(2)")
    connection.execute("SET holdfast.compare_catalogs = off")
    connection.execute("SELECT holdfast_abandon_pair(2)")
    run_command(cluster, "database", "drain-pair", *options)
    connection = cluster.open_connection(dbname="rail")
    assert query_value(connection, SEAT_QUERY) == kept_count < SEAT_COUNT
    connection.execute("INSERT INTO seats SELECT generate_series(1, 60), 6")


@pytest.mark.parametrize(
    ("pair_index", "change"), [(1, "ADD class int DEFAULT 5"), (0, "ALTER seat TYPE text")]
)
def test_rows_of_a_table_with_different_columns_are_refused(create_database, pair_index, change):
    database = create_database(2)
    with lose_commits(database, pair_index) as connection:
        connection.execute(f"ALTER TABLE seats {change}; COMMENT ON TABLE stations IS 'Stops'")
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        for statement in [
            "CREATE TABLE saved_seats AS SELECT * FROM seats",
            "INSERT INTO seats (service_id, seat) SELECT generate_series(1, 60), 6",
            "SELECT holdfast_move_shards(0, 8191, 2)",
        ]:
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="different columns"):
                connection.execute(statement)
        connection.execute("INSERT INTO stations VALUES ('A')")
    assert sum(database.query_each_pair(SEAT_QUERY)) == SEAT_COUNT


def test_promoted_pair_is_no_source_and_shows_in_the_status(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection:
        connection.execute("INSERT INTO stations VALUES ('A')")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="cannot be the source"):
        repair_database(database, "SELECT holdfast_repair_pair(1, 2)")
    status_arguments = ["status", "--data-dir", database.cluster.directory]
    result = run_holdfast(*status_arguments)
    assert result.returncode == 1 and "pair pair2: refuses statements" in result.stdout
    repair_database(database, "SELECT holdfast_repair_pair(2, 1)")
    wait_until(lambda: run_holdfast(*status_arguments).returncode == 0)


def test_restore_of_a_pair_that_differs_is_refused(create_database, tmp_path):
    database = create_database(2)
    cluster, archive = database.cluster, Archive(tmp_path / "archive")
    with lose_commits(database, 1) as connection:
        connection.execute("INSERT INTO stations VALUES ('A')")
    for name in "pair1", "pair2":
        archive.enable_for(cluster, f"--pair={name}")
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute("SELECT pg_create_restore_point('promoted')")
    for name in "pair1", "pair2":
        archive.wait_until_current(f"--source={name}")
    cluster.stop_processes()
    restored = Cluster(tmp_path / "restored", cluster.port)
    options = ["--pairs=2", "--spares=0", "--buffer-pool=64MB", "--database=rail"]
    options += [f"--port={cluster.port}", f"--from-archive={archive.url}", "--target-name=promoted"]
    try:
        result = run_holdfast("cluster", "start", "--data-dir", restored.directory, *options)
        assert result.returncode == 1 and "refuses statements" in result.stderr
    finally:
        restored.stop_processes()
