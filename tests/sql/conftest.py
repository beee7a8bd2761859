import pytest
from holdfast_tools.cluster import run_cluster
from postgres_server import run_postgres
from sql_oracle.comparison import ServerPair

# PostgreSQL's index scans and merge joins assume that the cast from timestamp to timestamptz keeps
# the order. They return wrong rows for the local times that daylight saving skips.
POSTGRES_SETTINGS = [f"enable_{name}=off" for name in ("indexscan", "bitmapscan", "mergejoin")]
# After an ANALYZE, a prepared statement would read its literals again, in the current time zone.
POSTGRES_SETTINGS.append("autovacuum=off")


@pytest.fixture(scope="module")
def server_uris(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with run_postgres(*POSTGRES_SETTINGS) as postgres_uri, run_cluster(
        directory, spares=0
    ) as cluster:
        yield postgres_uri, cluster.uri


@pytest.fixture
def servers(server_uris):
    pair = ServerPair(*server_uris)
    yield pair
    try:
        pair.check_indexes()
    finally:
        pair.close_connections()
    print(dict(pair.counts))
