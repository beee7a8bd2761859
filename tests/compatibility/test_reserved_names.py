"""Names and constraints of 0.2.0 (sql/reserved_names.sql) that mean something else now."""

import lzma

import pytest
from holdfast_tools.cluster import run_holdfast
from postgres_tools import query_column
from released_data import COMPATIBILITY_DIRECTORY

ARCHIVE_PATH = COMPATIBILITY_DIRECTORY / "definitions/reserved_names/13ff551/backup.xz"


@pytest.fixture
def backup_path(tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(lzma.decompress(ARCHIVE_PATH.read_bytes()))
    return path


def test_check_lists_the_names_that_are_reserved_now(backup_path):
    result = run_holdfast("check-upgrade", "--input", backup_path)
    assert result.returncode == 1
    assert [line.rpartition(": ")[0] for line in result.stdout.splitlines() if ": " in line] == [
        "public.areas: column xmin",
        "public.pg_timezone_names: relation pg_timezone_names",
        "public.daterange: type daterange",
    ]


def test_constraint_with_power_is_validated_again(create_cluster, backup_path):
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    connection = cluster.open_connection()
    connection.execute("DELETE FROM loans WHERE false; DELETE FROM squares WHERE false")
    query = "SELECT conname FROM pg_constraint WHERE NOT convalidated"
    assert query_column(connection, query) == ["loans_growth_check"]


def test_reserved_names_can_be_changed_after_the_upgrade(create_cluster, backup_path):
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    cluster.open_connection().execute(
        """ALTER TABLE areas RENAME xmin TO left_edge;
        ALTER TABLE public.pg_timezone_names RENAME TO zone_names;
        ALTER TYPE public.daterange RENAME TO validity"""
    )
