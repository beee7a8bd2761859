"""Definitions of 13ff551 (sql/changed_rules.sql) that corrected rules read differently."""

import lzma

import psycopg
import pytest
from postgres_tools import query_value
from released_data import COMPATIBILITY_DIRECTORY


@pytest.fixture
def connection(create_cluster, tmp_path):
    archive_path = COMPATIBILITY_DIRECTORY / "definitions/changed_rules/13ff551/backup.xz"
    backup_path = tmp_path / "backup"
    backup_path.write_bytes(lzma.decompress(archive_path.read_bytes()))
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    with cluster.open_connection() as connection:
        yield connection


def test_definitions_keep_their_results_in_each_session_zone(connection):
    for time_zone in ("UTC", "Europe/Dublin", "Asia/Shanghai"):
        connection.execute("SELECT set_config('TimeZone', %s, false)", [time_zone])
        assert connection.execute("UPDATE departures SET local_time = local_time").rowcount == 1
        for name in ("zones", "kept_collations"):
            expected = connection.execute(f"TABLE {name}_results").fetchall()
            assert connection.execute(f"TABLE {name}").fetchall() == expected, time_zone


def test_definitions_with_another_meaning_are_refused(connection):
    query = "SELECT array_agg(name::text ORDER BY name) FROM holdfast_refused_definitions"
    assert query_value(connection, query) == [
        "capitals",
        "conflicting_collations",
        "field_capitals",
        "joined_zone",
        "lost_collation",
        "merged_codes",
        "mixed_codes",
        "moscow",
        "stations_upper_idx",
        "zone_input",
    ]
    for statement in ("TABLE mixed_codes", "INSERT INTO stations VALUES ('Öst')"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="Recreate it with"):
            connection.execute(statement)
    assert connection.execute("TABLE codes").fetchall() == [("öÄ", "ÖÄ")]


def test_index_on_a_collated_field_is_rebuilt(connection):
    connection.execute(
        """ALTER TABLE codes DROP capitals, DROP CONSTRAINT lost_collation,
            DROP CONSTRAINT conflicting_collations;
        INSERT INTO codes VALUES ('öÄ')"""
    )
    lookup = "SELECT count(*) FROM codes WHERE lower((ROW(code)).f1) = 'öÄ'"
    assert query_value(connection, lookup) == 2
    assert query_value(connection, "SELECT holdfast_check_table('codes')") == 2
