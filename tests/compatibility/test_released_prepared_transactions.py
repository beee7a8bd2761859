"""Opens what a release stored while it had a replication slot and prepared transactions."""

import psycopg
import pytest
from change_stream import ChangeStream
from node_tools import kill_and_restart
from postgres_tools import query_column
from released_data import COMPATIBILITY_DIRECTORY
from stored_cluster import open_data_directories, restore_archive, restore_backup

FIXTURE_DIRECTORY = COMPATIBILITY_DIRECTORY / "prepared/38efb546"
STATES_QUERY = "SELECT state FROM bookings ORDER BY id"


def decide_transactions(connection):
    connection.execute("COMMIT PREPARED 'checkpointed'")
    connection.execute("ROLLBACK PREPARED 'abandoned'")
    connection.execute("COMMIT PREPARED 'logged'")


@pytest.mark.parametrize("open_cluster", [open_data_directories, restore_backup, restore_archive])
def test_prepared_transactions_open_beside_a_slot(create_cluster, tmp_path, open_cluster):
    cluster = open_cluster(create_cluster, FIXTURE_DIRECTORY, tmp_path)
    kill_and_restart(cluster, "primary")
    with cluster.open_connection() as connection:
        global_ids = query_column(connection, "SELECT gid FROM pg_prepared_xacts ORDER BY 1")
        assert global_ids == ["abandoned", "checkpointed", "logged"]
        assert query_column(connection, "SELECT slot_name FROM pg_replication_slots") == ["feed"]
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SELECT FROM bookings WHERE id = 0 FOR UPDATE NOWAIT")
        decide_transactions(connection)
        states = query_column(connection, STATES_QUERY)
        assert states == ["locked", "committed", "checkpointed", "logged"]
        assert connection.execute("DELETE FROM bookings WHERE id = 0").rowcount == 1


def test_slot_streams_the_prepared_transactions(create_cluster, tmp_path):
    cluster = open_data_directories(create_cluster, FIXTURE_DIRECTORY, tmp_path)
    with cluster.open_connection() as connection:
        decide_transactions(connection)
    with ChangeStream(cluster.uri) as stream:
        for expected_row in ("1", "committed"), ("2", "checkpointed"), ("4", "logged"):
            assert stream.read_new_rows() == [expected_row]
