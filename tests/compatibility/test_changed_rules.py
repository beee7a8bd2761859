"""Definitions of 13ff551 (sql/changed_rules.sql) whose expressions now have other results."""

import lzma

import psycopg
import pytest
from released_data import COMPATIBILITY_DIRECTORY


@pytest.fixture
def connection(create_cluster, tmp_path):
    archive_path = COMPATIBILITY_DIRECTORY / "definitions/changed_rules/13ff551/backup.xz"
    backup_path = tmp_path / "backup"
    backup_path.write_bytes(lzma.decompress(archive_path.read_bytes()))
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    with cluster.open_connection() as connection:
        yield connection


def test_unique_index_on_a_collated_field_rejects_a_duplicate(connection):
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO stations VALUES ('öst')")


@pytest.mark.parametrize(
    "time_zone",
    [
        "UTC",
        pytest.param(
            "Europe/Dublin",
            marks=pytest.mark.xfail(
                raises=psycopg.errors.CheckViolation, reason="IST now follows the session's zone"
            ),
        ),
    ],
)
def test_check_with_a_zone_abbreviation_accepts_its_rows(connection, time_zone):
    connection.execute("SELECT set_config('TimeZone', %s, false)", [time_zone])
    assert connection.execute("UPDATE departures SET local_time = local_time").rowcount == 1
