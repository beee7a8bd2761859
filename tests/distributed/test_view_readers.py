"""A role that reads through a view commits beside a writer that has not committed."""

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import SEAT_COUNT, sell_seat
from postgres_tools import query_value
from psycopg import errors

QUERY = "SELECT count(*) FROM later_seats"


@pytest.fixture
def reader(database):
    with database.open_connection() as reader:
        reader.execute(
            """DROP ROLE IF EXISTS kiosk; CREATE ROLE kiosk;
            CREATE VIEW later_seats AS SELECT service_id, seat FROM seats WHERE seat % 5 <> 1;
            GRANT SELECT ON later_seats TO kiosk; SET ROLE kiosk"""
        )
        yield reader
        reader.execute("RESET ROLE; DROP VIEW later_seats; DROP TABLE IF EXISTS scans")


def test_reader_of_one_pair_commits_beside_an_open_writer(database, reader):
    key = database.keys[1]
    with database.open_connection() as writer, writer.transaction():
        sell_seat(writer, key, "Ada")
        with reader.transaction():
            assert query_value(reader, f"{QUERY} WHERE service_id = {key}") == 4


def test_reader_fails_beside_a_prepared_writer(database, reader):
    create_scans(database)
    with database.open_connection() as writer, database.open_connection() as blocker:
        commit = start_blocked_commit(database, writer, blocker)
        try:
            with pytest.raises(errors.SerializationFailure), reader.transaction():
                reader.execute(f"{QUERY} WHERE service_id = {database.keys[0]}")
        finally:
            blocker.execute("COMMIT")
            commit.result(timeout=30)


@pytest.mark.xfail(raises=errors.SerializationFailure, reason="each pair locks its ranges")
def test_reader_of_all_pairs_commits_beside_an_open_writer(database, reader):
    with database.open_connection() as writer, writer.transaction():
        sell_seat(writer, database.keys[1], "Ada")
        assert query_value(reader, QUERY) == SEAT_COUNT * 4 // 5
