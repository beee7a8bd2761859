"""PgBouncer in front of a gateway, with passwords from auth_query."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from holdfast_tools.ports import reserve_ports
from node_tools import kill_and_restart
from postgres_tools import query_column, query_value
from psycopg.conninfo import conninfo_to_dict

PGBOUNCER_PROGRAM = shutil.which("pgbouncer")
pytestmark = pytest.mark.skipif(not PGBOUNCER_PROGRAM, reason="needs pgbouncer on PATH")


@contextmanager
def run_pgbouncer(cluster, directory, pool_mode):
    """Yield its connection string, without a user."""
    server = conninfo_to_dict(cluster.uri)
    users_path, config_path = directory / "users.txt", directory / "pgbouncer.ini"
    users_path.write_text('"{user}" "{password}"\n'.format(**server))
    with reserve_ports(1) as port:
        config_path.write_text(
            f"""
            [databases]
            sales = host={server["host"]} port={server["port"]} dbname={server["dbname"]}
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = {port}
            unix_socket_dir =
            auth_type = scram-sha-256
            auth_file = {users_path}
            auth_user = {server["user"]}
            auth_query = SELECT usename, passwd FROM pg_shadow WHERE usename = $1
            pool_mode = {pool_mode}
            """
        )
        # PgBouncer refuses to run as root.
        options = ["--user=nobody"] if os.geteuid() == 0 else []
        with subprocess.Popen([PGBOUNCER_PROGRAM, *options, config_path]) as process:
            try:
                probe = ["pg_isready", "--quiet", "--host=127.0.0.1", f"--port={port}"]
                wait_until(lambda: subprocess.run(probe).returncode == 0)
                yield f"host=127.0.0.1 port={port} dbname=sales"
            finally:
                process.kill()


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_pooled_transaction_survives_a_takeover(create_cluster, tmp_path, pool_mode):
    cluster = create_cluster()
    administrator = cluster.open_connection()
    administrator.execute(
        "CREATE TABLE sales (id int); CREATE ROLE clerk LOGIN PASSWORD 'first';"
        "GRANT ALL ON sales TO clerk"
    )
    with run_pgbouncer(cluster, tmp_path, pool_mode) as uri:

        def open_connection(password):
            return psycopg.connect(uri, user="clerk", password=password, autocommit=True)

        with open_connection("first") as connection:
            server_pid = query_value(connection, "SELECT pg_backend_pid()")
            connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
            kill_and_restart(cluster, "primary")
            connection.execute("INSERT INTO sales VALUES (2); COMMIT")
        administrator.execute("ALTER ROLE clerk PASSWORD 'second'")
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            open_connection("first")
        with open_connection("second") as connection:
            assert query_value(connection, "SELECT current_user") == "clerk"
            assert query_column(connection, "SELECT id FROM sales ORDER BY id") == [1, 2]
        assert server_pid in query_column(administrator, "SELECT pid FROM pg_stat_activity")
