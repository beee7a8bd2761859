"""SIGHUP rotates secrets and certificates, and ends no session."""

import json
import shutil
import time
from contextlib import ExitStack

import psycopg
import pytest
from distributed_database import Database, make_cluster_options, sell_seat
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import (
    RELOAD_MESSAGE,
    ROTATION_STEPS,
    expect_log_text,
    kill_and_restart,
    list_processes,
    reload_processes,
)
from recorded_workload import run_recorded_workload
from recovery_tools import run_command

NEW_SECRET = "0123456789abcdef-new"
DAY_S = 24 * 3600


def test_secrets_are_rotated_under_load(cluster):
    paths = [cluster.directory / "secrets" / name for name in ("cluster_secret", "password")]
    old_secrets = [path.read_text().strip() for path in paths]
    old_secret_path = shutil.copy(paths[0], cluster.directory / "secrets/old")
    with run_recorded_workload(lambda: psycopg.connect(cluster.fetch_pair().uri, autocommit=True)):
        for content in ROTATION_STEPS:
            for path, old_secret in zip(paths, old_secrets):
                path.write_text(content.format(old=old_secret, new=NEW_SECRET))
            # The restarted node has the new files, and all other processes the previous ones.
            kill_and_restart(cluster, "primary")
            reload_processes(cluster, list_processes(cluster))
            for password in content.format(old=old_secrets[1], new=NEW_SECRET).split():
                cluster.open_connection(password=password).close()
        kill_and_restart(cluster, "primary")

    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.open_connection(password=old_secrets[1])
    arguments = ["switchover", "--all", "--cluster-secret-file", old_secret_path]
    run_command(cluster, *arguments, expected_error="different cluster secret")


def test_distributed_connections_outlive_their_credentials(create_cluster):
    database = Database(create_cluster(**make_cluster_options(3, spares=0)))
    cluster = database.cluster
    administrator = database.open_connection()
    administrator.execute("CREATE USER clerk PASSWORD 'old'; GRANT ALL ON seats TO clerk")
    clerks = [database.open_connection(user="clerk", password="old") for _ in range(2)]

    def start_journey(connection, seat):
        """Its open transaction keeps the next journey from reusing its sessions."""
        connection.execute("BEGIN")
        for key in database.keys:
            sell_seat(connection, key, "Ada", seat)

    administrator.execute("ALTER ROLE clerk NOLOGIN PASSWORD 'new'")
    start_journey(clerks[0], seat=1)
    paths = [cluster.directory / "secrets" / name for name in ("cluster_secret", "password")]
    old_secrets = [path.read_text().strip() for path in paths]
    for content in ROTATION_STEPS:
        for path, old_secret in zip(paths, old_secrets):
            path.write_text(content.format(old=old_secret, new=NEW_SECRET))
        reload_processes(cluster, list_processes(cluster))
    start_journey(clerks[1], seat=2)
    start_journey(administrator, seat=3)
    for connection in (*clerks, administrator):
        connection.execute("COMMIT")
    assert administrator.execute("SELECT count(owner) FROM seats").fetchone() == (9,)


def test_administration_functions_need_an_administrator(cluster):
    connection = cluster.open_connection()
    with expect_log_text(cluster, cluster.find_node("primary"), RELOAD_MESSAGE):
        assert connection.execute("SELECT pg_reload_conf()").fetchone() == (True,)
    connection.execute("CREATE USER clerk PASSWORD 'secret'")
    with cluster.open_connection(user="clerk", password="secret") as connection:
        for call in "pg_reload_conf()", "pg_create_restore_point('name')":
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(f"SELECT {call}")


@pytest.mark.parametrize(
    "path, line",
    [
        ("secrets/cluster_secret", "short"),
        ("secrets/password", "second\nthird"),
        ("config/{}.toml", "workers = -1"),
    ],
)
def test_invalid_file_changes_nothing(cluster, path, line):
    primary = cluster.find_node("primary")
    password_path = cluster.directory / "secrets/password"
    invalid_path = cluster.directory / path.format(primary.name)
    with ExitStack() as stack:
        for changed_path in password_path, invalid_path:
            stack.callback(changed_path.write_text, changed_path.read_text())
        password_path.write_text(NEW_SECRET + "\n")
        invalid_path.write_text(invalid_path.read_text() + line)
        reload_processes(cluster, [primary], "the reload failed, and changed nothing")
        cluster.open_connection().execute("SELECT 1")


def test_reload_sets_the_log_level_and_names_the_options_that_it_ignores(cluster):
    primary = cluster.find_node("primary")
    config_path = cluster.directory / f"config/{primary.name}.toml"
    config = config_path.read_text()
    config_path.write_text(config + 'max_sessions = 77\nlog_level = "warning"\n')
    reload_processes(cluster, [primary], "need a restart: max_sessions\n")
    config_path.write_text(config)
    reload_processes(cluster, [primary])
    assert cluster.get_log_path(primary).read_text().count(RELOAD_MESSAGE) == 1


def renew_certificates(cluster, day_count):
    for role in "node", "gateway":
        shutil.rmtree(cluster.get_tls_directory(role))
    options = ["--output-directory", cluster.directory / "secrets/tls", "--days", day_count]
    options += ["--nodes=local=127.0.0.1", "--gateways=local=127.0.0.1"]
    run_holdfast("certificates", "create", *options).check_returncode()


def test_expiring_certificates_are_reported_and_renewed(create_cluster):
    cluster = create_cluster(has_tls=True)
    primary = cluster.find_node("primary")

    def fetch_remaining_days():
        return round((primary.fetch_status()["certificate_expiry_time"] - time.time()) / DAY_S)

    with run_recorded_workload(cluster.open_connection):
        renew_certificates(cluster, day_count=29)
        reload_processes(cluster, list_processes(cluster), "a certificate of this process expires")
        assert fetch_remaining_days() == 29
        (cluster.get_tls_directory("node") / "tls.key").write_text("invalid")
        reload_processes(cluster, [primary], "the reload failed")
        assert fetch_remaining_days() == 29
        renew_certificates(cluster, day_count=31)
        reload_processes(cluster, list_processes(cluster))
        assert fetch_remaining_days() == 31
        assert cluster.get_log_path(primary).read_text().count("expires at") == 2
        kill_and_restart(cluster, "primary")


def test_reloaded_authorities_exclude_a_certificate(create_cluster):
    cluster = create_cluster(has_tls=True)
    spare = cluster.find_node("spare")
    shutil.copy(
        cluster.directory / "secrets/tls/authorities/gateway.crt",
        cluster.get_tls_directory("node") / "ca.crt",
    )
    assert spare.fetch_status()
    reload_processes(cluster, [spare])
    with pytest.raises(OSError):
        spare.fetch_status()


def test_status_names_the_settings_that_differ_within_a_pair(cluster):
    assert (
        json.loads(run_command(cluster, "status", "--json"))["pairs"][0]["differing_settings"] == []
    )
    spare = cluster.find_node("spare")
    with (cluster.directory / f"config/{spare.name}.toml").open("a") as file:
        file.write("max_sessions = 77\n")
    (cluster.directory / "secrets/password").write_text(NEW_SECRET)
    kill_and_restart(cluster, "spare")
    assert "pair1: its nodes differ in credentials, max_sessions" in run_command(cluster, "status")
    reload_processes(cluster, list_processes(cluster))
    wait_until(lambda: "its nodes differ in max_sessions" in run_command(cluster, "status"))
