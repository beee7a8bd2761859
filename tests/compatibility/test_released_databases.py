"""Opens the distributed database that a release stored, and its backup."""

import json
import shutil

import pytest
from distributed_database import is_database_refused, make_cluster_options
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value
from released_data import COMPATIBILITY_DIRECTORY, fetch_query_results
from stored_cluster import open_data_directories

FIXTURE_DIRECTORY = COMPATIBILITY_DIRECTORY / "databases/38efb546"


def restore_backups(create_cluster, fixture_directory, tmp_path):
    shutil.unpack_archive(fixture_directory / "backups.tar.xz", tmp_path)
    backups = sorted(tmp_path.glob("*.backup"))
    return create_cluster(**make_cluster_options(2, spares=0, backups=backups))


@pytest.mark.parametrize("open_cluster", [open_data_directories, restore_backups])
def test_released_database_is_complete(create_cluster, tmp_path, open_cluster):
    expected_results = json.loads((FIXTURE_DIRECTORY / "expected.json").read_text())
    cluster = open_cluster(create_cluster, FIXTURE_DIRECTORY, tmp_path)
    with cluster.open_connection(dbname="rail") as connection:
        assert fetch_query_results(connection, expected_results) == expected_results

        connection.execute("ALTER TABLE tickets ADD price int DEFAULT 10")
        connection.execute("CREATE TABLE refunds AS SELECT 1 AS id")
        connection.execute("INSERT INTO tickets (service_id) SELECT service_id FROM tickets")
        connection.execute("INSERT INTO visits SELECT * FROM visits")
        row = connection.execute(
            "SELECT count(DISTINCT number), sum(price) FROM tickets"
        ).fetchone()
        assert row == (12, 120)
        assert query_value(connection, "SELECT count(*) FROM visits") == 12
        assert query_value(connection, "SELECT count(*) FROM refunds") == 1


def test_restored_pairs_are_compared(create_cluster, tmp_path):
    cluster = restore_backups(create_cluster, FIXTURE_DIRECTORY, tmp_path)
    for pair_index in range(2):
        paths = [cluster.get_log_path(node) for node in cluster.fetch_pair(pair_index).nodes]
        wait_until(lambda: any("is equal to the others" in path.read_text() for path in paths))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its pairs count as verified")
def test_pairs_that_the_release_has_restored_differently_are_refused(create_cluster, tmp_path):
    fixture_directory = COMPATIBILITY_DIRECTORY / "databases/38efb546_mixed"
    cluster = open_data_directories(create_cluster, fixture_directory, tmp_path)
    assert is_database_refused(cluster, "rail")
