"""The startup exchange, as libpq 18, load balancers and poolers use it."""

import random
import signal
import socket
import struct
import subprocess

import psycopg
import pytest
from holdfast_tools.cluster import run_cluster, wait_until
from postgres_server import install_postgres_18
from psycopg import sql
from psycopg.conninfo import conninfo_to_dict, make_conninfo

# Characters that SASLprep maps, removes or prohibits, or whose direction normalization changes.
PASSWORD_CHARACTERS = (
    "ae1 \u00e4\u00a0\u00ad\u200b\u0301\u0340\u0341\u05d0\u05d1\u0627\u2122\u2135\ufb1d\ufe70"
    "\u2168\u1100\u1161\u0221\u1d2c\ue000\u200e\U0002f868\U0001f686"
)


@pytest.fixture(scope="module")
def login_uri(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), spares=0) as cluster:
        yield cluster.uri


def test_health_check_without_a_database_gets_an_authentication_request(login_uri):
    address = conninfo_to_dict(login_uri)
    parameters = b"user\0load_balancer\0\0"
    with socket.create_connection((address["host"], address["port"]), timeout=30) as connection:
        connection.sendall(struct.pack("!IHH", 8 + len(parameters), 3, 0) + parameters)
        assert connection.recv(1) == b"R"


def test_login_to_an_unknown_database_names_it(login_uri):
    with pytest.raises(psycopg.OperationalError, match='database "missing" does not exist'):
        psycopg.connect(login_uri, dbname="missing")


def test_search_path_is_reported(login_uri):
    with psycopg.connect(login_uri, options="-c search_path=north") as connection:
        reported_values = [connection.info.parameter_status("search_path")]
        for statement in ("SET search_path = south", "ROLLBACK"):
            connection.execute(statement)
            reported_values.append(connection.info.parameter_status("search_path"))
    assert reported_values == ["north", "south", "north"]


def test_libpq_logs_in_with_any_unicode_password(login_uri):
    generator = random.Random(0)
    passwords = [*PASSWORD_CHARACTERS, "\u05d0\u2122\u05d1"]
    passwords += ["".join(generator.choices(PASSWORD_CHARACTERS, k=3)) for _ in range(100)]
    with psycopg.connect(login_uri, autocommit=True) as connection:
        connection.execute("CREATE ROLE agent LOGIN")
        for password in passwords:
            connection.execute(sql.SQL("ALTER ROLE agent PASSWORD {}").format(password))
            with psycopg.connect(login_uri, user="agent", password=password) as agent:
                assert agent.execute("SELECT current_user").fetchone() == ("agent",)


def test_protocol_3_2_connects_and_cancels(login_uri):
    conninfo = make_conninfo(**conninfo_to_dict(login_uri)) + " min_protocol_version=3.2"
    command = [install_postgres_18() / "psql", "-X", conninfo, "-c", "SELECT pg_sleep(300)"]
    running_query = "SELECT FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(300)'"
    with psycopg.connect(login_uri, autocommit=True) as observer:
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as psql:
            wait_until(lambda: psql.poll() or observer.execute(running_query).rowcount)
            psql.send_signal(signal.SIGINT)
            assert "canceling statement due to user request" in psql.communicate(timeout=30)[1]
