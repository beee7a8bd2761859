"""Released versions erased commit outcomes without storing how far."""

import pytest
from session_client import SessionClient
from test_released_data import RELEASE_DIRECTORIES, open_data_directories


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
def test_request_from_before_the_upgrade_gets_no_rollback(
    create_cluster, tmp_path, release_directory
):
    cluster = open_data_directories(create_cluster, release_directory, tmp_path)
    client = SessionClient(cluster)
    client.connect_to_node(cluster.find_node("primary"))
    client.wait_until_serving()
    assert b"C08007" in client.run_query(bytes(16), 1, "COMMIT").payload
    client.close_connection()
