"""Every point in time is a consistent state of the whole database."""

import random
import re
from datetime import datetime, timedelta, timezone

import pytest
from distributed_database import fetch_owners, make_cluster_options, sell_seat
from holdfast_tools.cluster import run_holdfast, wait_until
from postgres_tools import start_call
from recovery_tools import run_command

SEATS = range(1, 6)


def sell_journeys(database, seat, end_time):
    with database.open_connection() as connection:
        while (now := datetime.now(timezone.utc)) < end_time:
            with connection.transaction():
                for key in database.keys[:: 1 if seat % 2 else -1]:
                    sell_seat(connection, key, now.isoformat(), seat)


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
    for call in [start_call(sell_journeys, database, seat, end_time) for seat in SEATS]:
        call.result()
    wait_until_archived()

    with pytest.raises(RuntimeError, match="needs --from-archive and --target-time"):
        restore_cluster()
    for offset_us in random.Random(1).sample(range(1_000_000), 4):
        cluster = restore_cluster(f"--target-time={end_time - timedelta(microseconds=offset_us)}")
        with cluster.open_connection(options="-c lock_timeout=10s") as connection:
            for seat in SEATS:
                first_owner, second_owner = fetch_owners(connection, database.keys, seat)
                assert first_owner is not None and first_owner == second_owner
        cluster.stop_processes()
