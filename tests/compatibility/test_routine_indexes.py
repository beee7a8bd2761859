"""Indexes on routines whose results were others at 38efb546 (sql/routine_indexes.sql)."""

import lzma

import pytest
from postgres_tools import query_column
from psycopg import errors
from released_data import COMPATIBILITY_DIRECTORY

ARCHIVE_PATH = COMPATIBILITY_DIRECTORY / "definitions/routine_indexes/38efb546/backup.xz"


def test_indexes_are_ignored_and_then_rebuilt(create_cluster, tmp_path):
    backup_path = tmp_path / "backup"
    backup_path.write_bytes(lzma.decompress(ARCHIVE_PATH.read_bytes()))
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    connection = cluster.open_connection()
    query = "SELECT name FROM stations WHERE third_of(fare) = 3.3"
    assert query_column(connection, query) == ["köln 10"]
    with pytest.raises(errors.UniqueViolation):
        connection.execute("INSERT INTO stations VALUES ('köln 1', 0)")
    connection.execute("DELETE FROM stations WHERE false")
    assert query_column(connection, query) == ["köln 10"]
    connection.execute("SELECT holdfast_check_table('stations')")
