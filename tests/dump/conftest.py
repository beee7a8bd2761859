import pytest
from dump_tools import DumpTools
from postgres_server import BINARY_DIRECTORY, install_postgres_18, run_postgres


@pytest.fixture(scope="session", params=[15, 18], ids="postgres{}".format)
def tools(request):
    binary_directory = BINARY_DIRECTORY if request.param == 15 else install_postgres_18()
    with run_postgres(binary_directory=binary_directory) as server_uri:
        yield DumpTools(binary_directory, server_uri)


@pytest.fixture
def holdfast_uri(create_cluster):
    cluster = create_cluster(spares=0, buffer_pool="64MB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE ROLE application")
    return cluster.uri
