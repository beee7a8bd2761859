"""A COPY that waits for the last step of drain-pair continues on a remaining pair."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from holdfast_tools.cluster import run_holdfast
from psycopg import errors


def copy_seat(connection):
    with connection.cursor().copy("COPY seats FROM STDIN") as copy:
        copy.write_row([1, 100, "Ada"])


@pytest.mark.xfail(
    raises=errors.FeatureNotSupported,
    reason="COPY does not check its pair again after the table lock",
    strict=True,
)
def test_copy_continues_after_the_removal_of_its_pair(create_database):
    database = create_database(3)
    directory = database.cluster.directory
    options = ["--data-dir", directory, "--password-file", directory / "secrets/password"]
    with (
        ThreadPoolExecutor(2) as executor,
        database.open_connection() as writer,
        database.open_connection() as blocker,
    ):
        blocker.execute("CREATE TABLE zones (id int PRIMARY KEY)")
        for connection in (blocker, writer):  # Moves the session to pair 3.
            connection.execute(f"SELECT * FROM seats WHERE service_id = {database.keys[2]}")
        blocker.execute("BEGIN; SELECT * FROM zones")  # Blocks the removal after it locks seats.
        drain = executor.submit(
            run_holdfast, "database", "drain-pair", "rail", "--pair=pair3", *options, timeout_s=120
        )
        database.wait_for_waiters(2, 1)
        copy = executor.submit(copy_seat, writer)
        database.wait_for_waiters(2, 2)
        blocker.execute("COMMIT")
        drain.result()
        copy.result()
