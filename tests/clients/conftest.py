"""Fixtures of the driver tests.

With POSTGRES_REFERENCE_URI set, each test runs in a temporary database of that PostgreSQL 15
server instead, which verifies that the tests expect PostgreSQL's behaviour.
"""

import os
import shutil
import subprocess
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
from distributed_database import make_cluster_options
from postgres_tools import query_column, query_value

REFERENCE_URI = os.environ.get("POSTGRES_REFERENCE_URI")
DIRECTORY = Path(__file__).parent
JAVA_LIBRARIES = ["postgresql", "HikariCP", "slf4j-api", "slf4j-nop"]


def pytest_generate_tests(metafunc):
    if "takeover" in metafunc.fixturenames:
        metafunc.parametrize("pair_count", [1, 2], ids=["one_pair", "distributed"])


@pytest.fixture
def pair_count():
    """Several pairs form one database, in which each write to a table reaches all of them."""
    return 1


@pytest.fixture
def cluster_options(pair_count):
    return make_cluster_options(pair_count) if pair_count > 1 else {"buffer_pool": "64MB"}


@pytest.fixture
def cluster(create_cluster, cluster_options):
    if REFERENCE_URI:
        pytest.skip("the test needs a Holdfast cluster")
    return create_cluster(**cluster_options)


@pytest.fixture
def uri(request):
    """The URI of an empty database."""
    if not REFERENCE_URI:
        yield request.getfixturevalue("cluster").uri
        return
    name = f"client_test_{uuid.uuid4().hex}"
    with psycopg.connect(REFERENCE_URI, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {name}")
        yield urlsplit(REFERENCE_URI)._replace(path=name).geturl()
        connection.execute(f"DROP DATABASE {name} WITH (FORCE)")


@pytest.fixture
def booking_uri(uri):
    """The URI of a database with the tables of schema.sql."""
    with psycopg.connect(uri) as connection:
        connection.execute((DIRECTORY / "schema.sql").read_text())
    return uri


class Takeover:
    """Checks a driver's transaction from another session.

    Before `kill_primary`, the transaction locks seat 1 and sets the passenger of seat 2 to 'Ada'.
    Afterwards it sets that of seat 1 to 'Grace', and commits.
    """

    def __init__(self, cluster, pair_count, connection):
        self.pair_count = pair_count
        self.cluster = cluster
        self.connection = connection
        self.initial_epoch = cluster.fetch_pair().epoch

    def fetch_passengers(self):
        return query_column(
            self.connection, "SELECT passenger FROM seats WHERE passenger IS NOT NULL ORDER BY seat"
        )

    def check_open_transaction(self):
        assert self.fetch_passengers() == []
        first_free_seat = "SELECT seat FROM seats ORDER BY seat LIMIT 1 FOR SHARE SKIP LOCKED"
        assert query_value(self.connection, first_free_seat) == 3

    def kill_primary(self):
        self.check_open_transaction()
        for pair_index in range(self.pair_count):
            self.cluster.kill_node("primary", pair_index)
        self.check_open_transaction()
        assert self.cluster.fetch_pair().epoch > self.initial_epoch

    def check_commit(self):
        assert self.fetch_passengers() == ["Grace", "Ada"]

    def run_program(self, command, **options):
        """Run a program that prints "ready" and reads a line where the primary is to be killed."""
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options
        ) as process:
            try:
                assert process.stdout.readline() == "ready\n"
                self.kill_primary()
                process.communicate("continue\n", timeout=120)
            finally:
                process.kill()
        assert process.returncode == 0
        self.check_commit()


@pytest.fixture
def takeover(cluster, pair_count, booking_uri):
    with cluster.open_connection() as connection:
        yield Takeover(cluster, pair_count, connection)


@pytest.fixture(scope="session")
def java_class_path():
    return ":".join(f"/usr/share/java/{name}.jar" for name in JAVA_LIBRARIES)


@pytest.fixture(scope="session")
def node_directory(tmp_path_factory):
    """A copy of node/ with its packages installed. Each pytest worker has its own."""
    directory = shutil.copytree(DIRECTORY / "node", tmp_path_factory.mktemp("npm") / "node")
    command = ["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund"]
    subprocess.run(command, cwd=directory, check=True)
    return directory
