import pytest
from distributed_database import Database, check_database, make_cluster_options
from holdfast_tools.cluster import run_cluster


@pytest.fixture(scope="package")
def shared_cluster(tmp_path_factory):
    options = make_cluster_options(3, spares=0)
    with run_cluster(tmp_path_factory.mktemp("distributed"), **options) as cluster:
        yield cluster


@pytest.fixture
def database(shared_cluster):
    """Three pairs, for a test that stops no process. It must leave no lock behind."""
    database = Database(shared_cluster)
    yield database
    database.wait_until_unlocked()
    database.check_pairs()


@pytest.fixture(params=[None, 0], ids=["unnamed", "prepared"])
def connection(request, database):
    with database.open_connection(prepare_threshold=request.param) as connection:
        yield connection


@pytest.fixture
def create_cluster(create_cluster):
    """Also compares the pairs of each cluster after the test."""
    clusters = []

    def start_new_cluster(*arguments, **options):
        clusters.append(create_cluster(*arguments, **options))
        return clusters[-1]

    yield start_new_cluster
    for cluster in clusters:
        check_database(cluster)


@pytest.fixture
def create_database(create_cluster):
    return lambda pair_count, **options: Database(
        create_cluster(**make_cluster_options(pair_count, **options))
    )
