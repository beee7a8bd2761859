import pytest
from holdfast_tools.ports import reserve_ports
from postgres_server import install_postgres_18, run_postgres
from subscription_link import Link

POSTGRES_SETTINGS = (
    "wal_level=logical",
    "wal_retrieve_retry_interval=100",
    "wal_writer_delay=10",
    "max_prepared_transactions=2",
    "timezone=UTC",
    "log_min_messages=warning",
)


@pytest.fixture
def postgres_uri():
    """A new PostgreSQL 18 server, which also listens on 127.0.0.1."""
    directory = install_postgres_18()
    with reserve_ports(1) as port:
        with run_postgres(*POSTGRES_SETTINGS, port=port, binary_directory=directory) as uri:
            yield uri


@pytest.fixture
def link(postgres_uri, cluster):
    return Link(f"{postgres_uri} password=opensesame", cluster)
