import shutil
from contextlib import contextmanager

import pytest
from holdfast_tools.cluster import run_cluster
from postgres_server import BINARY_DIRECTORY, install_postgres_18, run_postgres
from sql_oracle.comparison import ServerPair

# PostgreSQL's index scans and merge joins assume that the cast from timestamp to timestamptz keeps
# the order. They return wrong rows for the local times that daylight saving skips.
POSTGRES_SETTINGS = [f"enable_{name}=off" for name in ("indexscan", "bitmapscan", "mergejoin")]
# After an ANALYZE, a prepared statement would read its literals again, in the current time zone.
POSTGRES_SETTINGS.append("autovacuum=off")


@contextmanager
def run_servers(tmp_path_factory, binary_directory=BINARY_DIRECTORY):
    directory = tmp_path_factory.mktemp("cluster")
    with run_postgres(*POSTGRES_SETTINGS, binary_directory=binary_directory) as postgres_uri:
        with run_cluster(directory, spares=0) as cluster:
            yield postgres_uri, cluster.uri
    shutil.rmtree(directory / "data")


@pytest.fixture(scope="module")
def server_uris(tmp_path_factory):
    with run_servers(tmp_path_factory) as uris:
        yield uris


@pytest.fixture
def empty_servers(tmp_path_factory):
    """Like `servers`, without the objects that earlier tests have left."""
    with run_servers(tmp_path_factory) as uris:
        yield from open_servers(uris)


@pytest.fixture
def servers_18(tmp_path_factory):
    """Like `empty_servers`, with PostgreSQL 18, which decides where the versions differ."""
    with run_servers(tmp_path_factory, install_postgres_18()) as uris:
        yield from open_servers(uris)


@pytest.fixture
def servers(server_uris):
    yield from open_servers(server_uris)


def open_servers(server_uris):
    pair = ServerPair(*server_uris)
    yield pair
    try:
        pair.check_indexes()
    finally:
        pair.close_connections()
    print(dict(pair.counts))
