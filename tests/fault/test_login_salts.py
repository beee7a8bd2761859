"""The login salt of an unknown role changes only when that of an existing role does."""

import socket

import pytest
from distributed_database import make_cluster_options
from gateway_tools import start_login
from recovery_tools import run_command


def fetch_salts(cluster, database_name):
    """Return the salts of an existing role and an unknown one."""

    def fetch_salt(user):
        with socket.create_connection(("127.0.0.1", cluster.port)) as application:
            return start_login(application, user, database_name)[1].split(b",")[1]

    return [fetch_salt("clerk"), fetch_salt("unknown")]


@pytest.mark.parametrize("database_name", ["pair1", "rail"])
def test_salts_outlast_a_new_cluster_secret(create_cluster, database_name):
    options = make_cluster_options(2) if database_name == "rail" else {}
    cluster = create_cluster(**options, spares=0)
    cluster.open_connection(dbname=database_name).execute("CREATE USER clerk PASSWORD 'private'")
    salts = fetch_salts(cluster, database_name)
    cluster.stop_processes()
    (cluster.directory / "secrets/cluster_secret").write_text("0123456789abcdef-new")
    cluster.start_processes()
    assert fetch_salts(cluster, database_name) == salts


def test_salts_outlast_a_rename(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.open_connection().execute("CREATE USER clerk PASSWORD 'private'")
    salts = fetch_salts(cluster, "pair1")
    run_command(cluster, "pair", "rename", "pair1", "sales")
    run_command(cluster, "status", "--wait", "30s")
    assert fetch_salts(cluster, "sales") == salts
