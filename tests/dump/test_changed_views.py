"""A view whose tables and types have changed since its creation has the same rows after a dump."""

import pytest
from dump_tools import read_contents

TABLES = """
    CREATE TYPE status AS ENUM ('sold');
    CREATE TABLE trains (id int PRIMARY KEY, state text); INSERT INTO trains VALUES (7, 'late');
    CREATE TABLE seats (id int, passenger text, phase text);
    INSERT INTO seats VALUES (7, 'Ada', 'held'), (7, NULL, 'free')"""
CHANGES = """
    ALTER TABLE trains ADD passenger text DEFAULT 'nobody';
    ALTER TABLE trains RENAME state TO phase;
    ALTER TABLE trains ADD state int; ALTER TABLE seats ADD platform int DEFAULT 12"""
VIEWS = """
    CREATE VIEW natural_join AS SELECT passenger FROM trains NATURAL JOIN seats;
    CREATE VIEW unqualified AS SELECT phase, passenger FROM ONLY (trains), ONLY seats s;
    CREATE VIEW qualified AS SELECT public.trains.id AS passenger FROM public.trains;
    CREATE VIEW equal_names (id, passenger, phase, seat_count, sold_count) AS
      SELECT * FROM seats, (SELECT count(*), count(passenger) FROM seats) totals"""


@pytest.fixture
def check_dump(tools, holdfast_uri, tmp_path):
    def compare_copy(views, changes):
        tools.run_psql(holdfast_uri, f"-c{TABLES}; {views}")
        expected = read_contents(holdfast_uri)
        tools.run_psql(holdfast_uri, f"-c{changes}")
        copy_uri = tools.copy_database(holdfast_uri, tools.create_database(), tmp_path / "dump.sql")
        for uri in (holdfast_uri, copy_uri):
            contents = read_contents(uri)
            for name in expected.keys() - {"public.trains", "public.seats"}:
                assert contents[name] == expected[name], name

    return compare_copy


def test_added_and_renamed_columns(check_dump):
    check_dump(VIEWS, CHANGES)


def test_renamed_enum_type(check_dump):
    views = """
        CREATE VIEW states AS SELECT 'sold'::status, 'sold'::status AS named ORDER BY status;
        CREATE VIEW nested AS SELECT status FROM (SELECT (CAST('{sold}' AS status[])), 1 AS id) s"""
    check_dump(views, "ALTER TYPE status RENAME TO outcome")


def test_column_added_under_the_alias_of_a_join(check_dump):
    check_dump(
        """CREATE VIEW star AS SELECT * FROM (trains JOIN seats USING (id)) offer;
        CREATE VIEW named AS SELECT offer.passenger FROM (trains JOIN seats USING (id)) offer""",
        "ALTER TABLE trains ADD passenger text DEFAULT 'nobody'",
    )
