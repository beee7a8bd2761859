"""A database is restorable whichever pairs were added or removed, and whenever."""

import signal
import subprocess
import tomllib
from contextlib import suppress

import pytest
from archive_tools import Archive
from distributed_database import SCHEMA, SEAT_COUNT, fetch_owners, make_cluster_options, sell_seat
from forced_promotion import lose_pair_commits
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, run_holdfast, wait_until
from node_tools import kill_nodes
from postgres_tools import query_value
from psycopg import errors
from recovery_tools import run_command


def list_login_options(cluster):
    return ["--password-file", cluster.directory / "secrets/password"]


def change_database(cluster, command, *options, **expectation):
    arguments = ["database", command, "rail", *options, *list_login_options(cluster)]
    return run_command(cluster, *arguments, **expectation)


def back_up_database(cluster, directory):
    options = ["--database=rail", "--output", directory, *list_login_options(cluster)]
    run_command(cluster, "backup", *options)
    return sorted(directory.iterdir())


def check_seats(cluster):
    connection = cluster.open_connection(dbname="rail")
    assert connection.execute("UPDATE seats SET owner = 'restored'").rowcount == SEAT_COUNT


@pytest.fixture
def growing_cluster(create_cluster):
    """Its database has the first two of three pairs."""
    cluster = create_cluster(pairs=3, spares=0, buffer_pool="64MB")
    change_database(cluster, "create", "--pairs", "pair1", "pair2")
    cluster.open_connection(dbname="rail").execute(SCHEMA)
    return cluster


def test_restore_after_a_drain_finds_the_order_of_the_pairs(
    create_database, create_cluster, tmp_path
):
    source = create_database(4, spares=0).cluster
    change_database(source, "drain-pair", "--pair=pair2")
    paths = back_up_database(source, tmp_path / "backup")
    source.stop_processes()

    restored = create_cluster(**make_cluster_options(3, spares=0, backups=paths))
    check_seats(restored)
    restored.stop_processes()

    fleet = create_cluster(pairs=3, spares=0, buffer_pool="64MB", backups=paths)
    create = ["create", "--restored", "--pairs"]
    change_database(fleet, *create, "pair1", "pair3", expected_error="data of pair 4 ")
    for _ in range(2):
        change_database(fleet, *create, "pair1", "-", "pair3", "pair2")
    check_seats(fleet)


def test_backup_has_a_pair_that_was_added_while_it_ran(growing_cluster, create_cluster, tmp_path):
    cluster = growing_cluster
    cluster.open_connection(dbname="rail").execute(
        "INSERT INTO stations SELECT repeat(md5(n::text), 20) FROM generate_series(1, 20000) n"
    )
    arguments = [HOLDFAST_PROGRAM, "backup", "--database=rail", "--output", tmp_path / "backup"]
    arguments += ["--data-dir", cluster.directory, *list_login_options(cluster)]
    with subprocess.Popen(arguments) as backup:
        while not (tmp_path / "backup.partial").exists():
            assert backup.poll() is None
        backup.send_signal(signal.SIGSTOP)
        try:
            change_database(cluster, "add-pair", "--pair=pair3")
            move = ["shard", "move", "rail", "--shards=0-999", "--to=pair3"]
            run_command(cluster, *move, *list_login_options(cluster))
        finally:
            backup.send_signal(signal.SIGCONT)
    assert backup.returncode == 0
    paths = sorted((tmp_path / "backup").iterdir())
    assert len(paths) == 3
    check_seats(create_cluster(**make_cluster_options(3, spares=0, backups=paths)))


def test_restore_cancels_an_unfinished_addition(growing_cluster, create_cluster, tmp_path):
    growing_cluster.open_connection(dbname="rail").execute("SELECT holdfast_add_pair(12345)")
    paths = back_up_database(growing_cluster, tmp_path / "backup")
    growing_cluster.stop_processes()
    restored = create_cluster(**make_cluster_options(2, spares=0, backups=paths, pool_nodes=2))
    run_command(restored, "pair", "create", "pair3", "--spares=0")
    assert "as pair 4" in change_database(restored, "add-pair", "--pair=pair3")
    check_seats(restored)


def test_unfinished_addition_can_be_repeated_after_a_restore(growing_cluster, tmp_path):
    cluster, archive = growing_cluster, Archive(tmp_path / "archive")
    for name in "pair1", "pair2":
        archive.enable_for(cluster, f"--pair={name}")
    connection = cluster.open_connection(dbname="rail")
    with connection.transaction():
        connection.execute("INSERT INTO stations VALUES ('AMS')")
        options = ["--pair=pair3", "--max-wait=100ms"]
        change_database(cluster, "add-pair", *options, expected_error="outlasted --max-wait")
    target_time = query_value(connection, "SELECT holdfast_create_restore_time()")
    change_database(cluster, "add-pair", "--pair=pair3")
    cluster.stop_processes()
    arguments = ["--database=rail", f"--target-time={target_time.isoformat()}"]
    with archive.run_restored_cluster(arguments=arguments, pairs=3) as restored:
        assert "as pair 3" in change_database(restored, "add-pair", "--pair=pair3")
        check_seats(restored)


@pytest.mark.parametrize("pair_index", [0, 1])
def test_pair_that_has_lost_a_removal_joins_after_a_restore(
    create_database, create_cluster, tmp_path, pair_index
):
    source = create_database(3).cluster
    with lose_pair_commits(source, pair_index):
        change_database(source, "drain-pair", "--pair=pair3")
    paths = [tmp_path / f"pair{number}.backup" for number in (1, 2)]
    for path in paths:
        run_command(source, "backup", f"--pair={path.stem}", "--output", path)
    restored = create_cluster(pairs=2, spares=0, buffer_pool="64MB", backups=paths)
    arguments = ["create", "--restored", "--pairs", "pair1", "pair2"]
    change_database(restored, *arguments, expected_error="refuses statements")
    for cluster in source, restored:
        connection = cluster.open_connection(dbname="rail")
        connection.execute("SET holdfast.compare_catalogs = off")
        connection.execute(f"SELECT holdfast_repair_pair({pair_index + 1}, {2 - pair_index})")

    def is_serving():
        connection.execute("SELECT holdfast_accept_lost_rows()")
        with suppress(errors.ObjectNotInPrerequisiteState):
            with restored.open_connection(dbname="rail") as reader:
                return reader.execute("SELECT count(*) FROM seats")

    wait_until(is_serving)


def test_damaged_restore_point_of_another_pair_is_ignored(create_database, tmp_path):
    database, archive = create_database(2, spares=0), Archive(tmp_path / "archive")
    for name in "pair1", "pair2":
        archive.enable_for(database.cluster, f"--pair={name}")
    connection = database.open_connection()
    connection.execute("SELECT pg_create_restore_point('unsold')")
    for key in database.keys:
        sell_seat(connection, key, "Ada")
    database.cluster.stop_processes()
    damaged_path, _ = archive.list_objects("points")
    damaged_path.write_bytes(damaged_path.read_bytes()[:-1])
    arguments = ["--database=rail", "--target-name=unsold"]
    with archive.run_restored_cluster(arguments=arguments, pairs=2) as restored:
        assert fetch_owners(restored.open_connection(), database.keys) == [None, None]


def test_added_pair_shares_the_archive(growing_cluster, tmp_path):
    cluster, archive = growing_cluster, Archive(tmp_path / "archive")
    for name in "pair1", "pair2":
        archive.enable_for(cluster, f"--pair={name}")
    change_database(cluster, "add-pair", "--pair=pair3")
    move = ["shard", "move", "rail", "--shards=0-999", "--to=pair3"]
    run_command(cluster, *move, *list_login_options(cluster))
    cluster.open_connection(dbname="rail").execute("SELECT pg_create_restore_point('grown')")
    for number in 1, 2, 3:
        archive.wait_until_current(f"--source=pair{number}")
    cluster.stop_processes()
    arguments = ["--database=rail", "--target-name=grown"]
    with archive.run_restored_cluster(arguments=arguments, pairs=3) as restored:
        check_seats(restored)


@pytest.mark.parametrize("has_name", [False, True])
def test_restore_may_include_a_pair_that_left_before_an_addition(
    growing_cluster, tmp_path, has_name
):
    cluster, archive = growing_cluster, Archive(tmp_path / "archive")
    for name in "pair1", "pair2":
        archive.enable_for(cluster, f"--pair={name}")
    for _ in range(2):
        assert "has left" in change_database(cluster, "drain-pair", "--pair=pair2")
    change_database(cluster, "drain-pair", "--pair=pair3", expected_error="no part of")
    change_database(cluster, "add-pair", "--pair=pair3")
    statement = "SELECT holdfast_create_restore_time()"
    target_time = query_value(cluster.open_connection(dbname="rail"), statement)
    cluster.open_connection(dbname="rail").execute("SELECT pg_create_restore_point('drained')")
    target = "--target-name=drained" if has_name else f"--target-time={target_time.isoformat()}"
    for number in 1, 2, 3:
        archive.wait_until_current(f"--source=pair{number}")
    cluster.stop_processes()
    arguments = ["--database=rail", target]
    with archive.run_restored_cluster(arguments=arguments, pairs=3) as restored:
        check_seats(restored)


def test_name_that_the_pairs_resolve_to_different_times_is_refused(create_database, tmp_path):
    database, archive = create_database(2, spares=0), Archive(tmp_path / "archive")
    for name in "pair1", "pair2":
        archive.enable_for(database.cluster, f"--pair={name}")
        database.open_connection().execute("SELECT pg_create_restore_point('weekly')")
        archive.wait_until_current(f"--source={name}")
        run_command(database.cluster, "archive", "disable", f"--pair={name}")
        pair = database.cluster.fetch_pair(name == "pair2")
        wait_until(lambda: not any(node.fetch_status()["archive"]["url"] for node in pair.nodes))
    for name in "pair1", "pair2":
        error = archive.get_restore_error(f"--source={name}", "--target-name=weekly")
        assert "several restore points" in error


def test_interrupted_restore_of_a_database_is_completed(create_database, tmp_path):
    source = create_database(2, spares=0).cluster
    paths = back_up_database(source, tmp_path / "backup")
    source.stop_processes()
    restored = Cluster(tmp_path / "restored", source.port)
    options = ["--pairs=2", "--spares=0", "--buffer-pool=64MB", "--database=rail"]
    arguments = [HOLDFAST_PROGRAM, "cluster", "start", "--data-dir", restored.directory]
    try:
        with subprocess.Popen(
            [*arguments, f"--port={source.port}", *options, "--restore", *paths]
        ) as start:
            wait_until(lambda: list(restored.directory.glob("run/*.pid")))
            start.kill()
        restored.start_processes(*options)
        check_seats(restored)
    finally:
        restored.stop_processes()


def test_pair_with_a_replica_cannot_be_added(create_cluster):
    site = create_cluster(spares=0, pool_nodes=4, buffer_pool="64MB")
    change_database(site, "create", "--pairs", "pair1")
    run_command(site, "pair", "create", "pair2", "--spares=0")
    address = tomllib.loads(
        (site.directory / f"config/{site.find_node('primary', 1).name}.toml").read_text()
    )["peer_address"]
    run_command(site, "pair", "create", "copy", "--spares=0", f"--replica-of={address}")
    change_database(site, "add-pair", "--pair=pair2", expected_error="has another site")


def test_backup_and_restore_ignore_the_defaults_of_the_database(
    create_database, create_cluster, tmp_path
):
    database = create_database(2, spares=0)
    database.open_connection().execute("ALTER DATABASE rail SET default_transaction_read_only = on")
    paths = back_up_database(database.cluster, tmp_path / "backup")
    restored = create_cluster(**make_cluster_options(2, spares=0, backups=paths))
    assert query_value(restored.open_connection(), "SELECT count(*) FROM seats") == SEAT_COUNT


def test_command_that_created_a_database_starts_it_after_a_drain(create_database):
    cluster = create_database(3, spares=0).cluster
    change_database(cluster, "drain-pair", "--pair=pair2")
    cluster.stop_processes()
    cluster.start_processes("--database=rail")
    check_seats(cluster)
    run_command(cluster, "pair", "delete", "pair3", expected_error='is part of database "rail"')


@pytest.mark.parametrize("has_update", [True, False], ids=["updated", "unchanged"])
def test_pairs_of_different_backups_are_refused(
    create_database, create_cluster, tmp_path, has_update
):
    database = create_database(2, spares=0)
    first_paths = back_up_database(database.cluster, tmp_path / "first")
    if has_update:
        database.open_connection().execute("UPDATE seats SET owner = 'later'")
    second_paths = back_up_database(database.cluster, tmp_path / "second")
    database.cluster.stop_processes()
    paths = [first_paths[0], second_paths[1]]
    fleet = create_cluster(pairs=2, spares=0, buffer_pool="64MB", backups=paths)
    create = ["create", "--restored", "--pairs", "pair1", "pair2"]
    message = "Pairs 1, 2 were restored to different times."
    change_database(fleet, *create, expected_error=message)
    connection = fleet.open_connection(dbname="rail")
    for key in database.keys:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match=message) as failure:
            fetch_owners(connection, [key])
        assert ("public.seats" in failure.value.diag.message_detail) == has_update

    connection.execute("SET holdfast.compare_catalogs = off")
    connection.execute("UPDATE seats SET owner = NULL")
    connection.execute("SELECT holdfast_accept_lost_rows()")
    options = ["--data-dir", fleet.directory, *list_login_options(fleet)]
    wait_until(
        lambda: run_holdfast("database", "create", "rail", *options, *create[1:]).returncode == 0
    )
    check_seats(fleet)


def test_pairs_of_different_times_are_refused_without_a_commit_across_pairs(
    create_database, create_cluster, tmp_path
):
    """The second pair has a value of the first pair's sequence, which the first backup lacks."""
    database = create_database(2, spares=0)
    first_key, second_key = database.keys
    draw = f"SELECT nextval('numbers') FROM seats WHERE service_id = {first_key} AND seat = 1"
    connection = database.open_connection()
    connection.execute("CREATE SEQUENCE numbers")
    first_paths = back_up_database(database.cluster, tmp_path / "first")
    number = query_value(connection, draw)
    sell_seat(connection, second_key, str(number))
    second_paths = back_up_database(database.cluster, tmp_path / "second")
    database.cluster.stop_processes()
    paths = [first_paths[0], second_paths[1]]
    fleet = create_cluster(pairs=2, spares=0, buffer_pool="64MB", backups=paths)
    create = ["create", "--restored", "--pairs", "pair1", "pair2"]
    change_database(fleet, *create, expected_error="were restored to different times.")


def test_drain_does_not_advise_deleting_an_unrelated_pair_that_is_down(growing_cluster):
    cluster = growing_cluster
    assert "can be deleted" in change_database(cluster, "drain-pair", "--pair=pair2")
    kill_nodes(cluster, cluster.fetch_pair(2).nodes)
    output = change_database(cluster, "drain-pair", "--pair=pair3")
    assert "can be deleted" not in output and "may have other data" in output
