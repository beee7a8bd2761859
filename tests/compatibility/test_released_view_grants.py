"""Views were read-only in 0.2.0, where UPDATE on a view permitted only row locks."""

import lzma

import psycopg
import pytest
from released_data import COMPATIBILITY_DIRECTORY

ARCHIVE_PATH = COMPATIBILITY_DIRECTORY / "definitions/view_grants/13ff551/backup.xz"


def test_released_grant_permits_no_write_until_the_view_is_replaced(create_cluster, tmp_path):
    backup_path = tmp_path / "backup"
    backup_path.write_bytes(lzma.decompress(ARCHIVE_PATH.read_bytes()))
    cluster = create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])
    with cluster.open_connection() as owner, cluster.open_connection() as clerk:
        clerk.execute("SET ROLE clerk")
        assert clerk.execute("SELECT * FROM locked_fares FOR UPDATE").fetchall() == [(1, 10)]
        for statement in [
            "UPDATE locked_fares SET price = 0",
            "INSERT INTO locked_fares VALUES (2, 0)",
            "DELETE FROM locked_fares",
        ]:
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="read-only"):
                clerk.execute(statement)
        assert owner.execute("UPDATE shown_fares SET price = 11").rowcount == 1
        owner.execute("CREATE OR REPLACE VIEW locked_fares AS SELECT id, price FROM fares")
        assert clerk.execute("UPDATE locked_fares SET price = 12").rowcount == 1
