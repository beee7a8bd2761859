"""Every point in time is a consistent state of the whole database."""

import random
import re
from datetime import datetime, timedelta, timezone

import pytest
from distributed_database import fetch_owners, make_cluster_options, sell_seat
from holdfast_tools.cluster import run_holdfast, wait_until
from postgres_tools import query_column, start_call
from recovery_tools import run_command

SEATS = range(1, 6)


def sell_journeys(database, seat, end_time):
    with database.open_connection() as connection:
        while (now := datetime.now(timezone.utc)) < end_time:
            with connection.transaction():
                for key in database.keys[:: 1 if seat % 2 else -1]:
                    sell_seat(connection, key, now.isoformat(), seat)


def fetch_journey_owners(cluster, keys):
    """Return the owner of each seat, which must be the same on both pairs."""
    with cluster.open_connection(options="-c lock_timeout=10s") as connection:
        owners = [fetch_owners(connection, keys, seat) for seat in SEATS]
    assert all(first_owner == second_owner for first_owner, second_owner in owners), owners
    return [owner for owner, _ in owners]


def test_restore_to_a_time_has_no_half_journey(create_database, create_cluster, tmp_path):
    database = create_database(2, spares=0)
    url = (tmp_path / "archive").as_uri()

    def wait_until_archived():
        def is_archived():
            output = run_holdfast("archive", "status", "--url", url).stdout
            end_times = map(datetime.fromisoformat, re.findall(r"\) to (.*?) \(", output))
            return sum(end_time > now for end_time in end_times) == 2

        now = datetime.now(timezone.utc)
        wait_until(is_archived)

    def restore_cluster(*arguments):
        options = make_cluster_options(2, spares=0)
        options["arguments"] += [f"--from-archive={url}", *arguments]
        return create_cluster(**options)

    for name in ("pair1", "pair2"):
        run_command(database.cluster, "archive", "enable", "--pair", name, "--url", url)
    wait_until_archived()
    end_time = datetime.now(timezone.utc) + timedelta(seconds=2)
    calls = [start_call(sell_journeys, database, seat, end_time) for seat in SEATS]
    with database.open_connection() as connection:
        connection.execute("INSERT INTO stations VALUES ('before')")
        for name in ("peak", "repeated", "repeated"):
            connection.execute("SELECT pg_create_restore_point(%s)", [name])
        connection.execute("INSERT INTO stations VALUES ('after')")
    for call in calls:
        call.result()
    wait_until_archived()

    with pytest.raises(RuntimeError, match="needs --target-time or --target-name"):
        restore_cluster()
    for offset_us in random.Random(1).sample(range(1_000_000), 4):
        cluster = restore_cluster(f"--target-time={end_time - timedelta(microseconds=offset_us)}")
        assert None not in fetch_journey_owners(cluster, database.keys)
        cluster.stop_processes()

    with pytest.raises(RuntimeError, match="several restore points"):
        restore_cluster("--target-name=repeated")
    cluster = restore_cluster("--target-name=peak")
    fetch_journey_owners(cluster, database.keys)
    assert query_column(cluster.open_connection(), "SELECT code FROM stations") == ["before"]


def test_backup_of_all_pairs_has_no_half_journey(create_database, create_cluster, tmp_path):
    database = create_database(2, spares=0)
    password_path = database.cluster.directory / "secrets/password"
    end_time = datetime.now(timezone.utc) + timedelta(seconds=2)
    calls = [start_call(sell_journeys, database, seat, end_time) for seat in SEATS]
    for name in ("first", "second"):
        database.open_connection().execute("INSERT INTO stations VALUES (%s)", [name])
        run_command(
            database.cluster,
            "backup",
            "--database=rail",
            f"--password-file={password_path}",
            f"--output={tmp_path / name}",
        )
    for call in calls:
        call.result()

    def restore_cluster(*paths):
        options = make_cluster_options(2, spares=0)
        options["arguments"] += ["--restore", *(tmp_path / f"{path}.backup" for path in paths)]
        return create_cluster(**options)

    with pytest.raises(RuntimeError, match="files of one"):
        restore_cluster("first/pair1", "second/pair2")
    for station_count, name in enumerate(("first", "second"), 1):
        cluster = restore_cluster(f"{name}/pair1", f"{name}/pair2")
        fetch_journey_owners(cluster, database.keys)
        assert query_column(cluster.open_connection(), "SELECT count(*) FROM stations") == [
            station_count
        ]
