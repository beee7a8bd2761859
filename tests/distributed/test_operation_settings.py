"""Other pairs run each part of a statement with the settings under which it has run."""

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value

ADD_STATION = """
    INSERT INTO stations VALUES ('WIL');
    ALTER TABLE seats ADD station text DEFAULT 'WIL' REFERENCES stations ON DELETE CASCADE"""
REPLACE_STATION = "DELETE FROM stations; INSERT INTO stations VALUES ('WIL')"


def call_routine(connection, clause, body):
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION run_migration() RETURNS void LANGUAGE plpgsql {clause}
            AS $$ BEGIN {body}; END $$"""
    )
    connection.execute("SELECT run_migration()")


@pytest.mark.parametrize(
    "clause, body",
    [
        ("SET timezone = 'Asia/Tokyo'", "{}"),
        ("", "SET timezone = 'Asia/Tokyo'; {}; SET timezone = 'Europe/Rome'"),
        ("", "SET LOCAL timezone = 'Asia/Tokyo'; {}; RESET timezone"),
    ],
    ids=["clause", "set", "reset"],
)
@pytest.mark.parametrize(
    "conversion", ["", "USING '2027-01-01 12:00'", "USING (departure::text)::timestamptz"]
)
def test_ddl_uses_the_time_zone_of_its_routine(database, clause, body, conversion):
    with database.open_connection() as connection:
        connection.execute("ALTER TABLE seats ADD departure timestamp DEFAULT '2027-01-01 12:00'")
        statement = f"ALTER TABLE seats ALTER departure TYPE timestamptz {conversion}"
        call_routine(connection, clause, body.format(statement))
        statement = "SELECT DISTINCT extract(hour FROM departure AT TIME ZONE 'UTC') FROM seats"
        assert query_column(connection, statement) == [3]


@pytest.mark.parametrize(
    "clause, body, expected_count",
    [
        ("SET session_replication_role = replica", REPLACE_STATION, SEAT_COUNT),
        ("", f"{REPLACE_STATION}; SET session_replication_role = replica", 0),
        (
            "SET session_replication_role = replica",
            f"{REPLACE_STATION}; SET LOCAL session_replication_role = origin; {REPLACE_STATION}",
            0,
        ),
    ],
    ids=["clause", "later_change", "both"],
)
def test_cascade_follows_the_replication_role(database, clause, body, expected_count):
    with database.open_connection() as connection:
        connection.execute(ADD_STATION)
        call_routine(connection, clause, body)
        assert query_value(connection, "SELECT count(*) FROM seats") == expected_count


def test_keyless_update_uses_the_settings_of_its_start(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE OR REPLACE FUNCTION change_clerk() RETURNS trigger LANGUAGE plpgsql AS $$
               BEGIN PERFORM set_config('rail.clerk', 'Bob', false); RETURN NULL; END $$;
               CREATE TRIGGER change_clerk AFTER UPDATE ON seats
                   FOR EACH ROW EXECUTE FUNCTION change_clerk();
               SET rail.clerk = 'Ada'"""
        )
        connection.execute("UPDATE seats SET owner = current_setting('rail.clerk')")
        assert query_column(connection, "SELECT DISTINCT owner FROM seats") == ["Ada"]
        assert query_value(connection, "SHOW rail.clerk") == "Bob"
