"""No secret leaves the files that are meant to hold it."""

import base64
import json
import os
import re
import secrets
import subprocess
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, run_holdfast, wait_until
from node_tools import kill_and_restart
from postgres_tools import query_column
from recovery_tools import wait_for_activity
from session_client import ReplyStatus, SessionClient


def list_encodings(secret):
    hexadecimal = secret.hex().encode()
    return [secret, hexadecimal, hexadecimal.upper(), base64.b64encode(secret).rstrip(b"=")]


def connect_session_client(cluster, **login):
    client = SessionClient(cluster)
    client.login |= login
    client.connect_to_node(cluster.find_node("primary"))
    client.wait_until_serving()
    return client


def collect_process_texts(cluster):
    """Return the arguments and the environment of each process, and each status document."""
    status = cluster.fetch_status()
    texts = {"cluster status": cluster.run_command("status").encode()}
    for process in [status["etcd"], *status["gateways"], *status["pairs"][0]["nodes"]]:
        for name in ["cmdline", "environ"]:
            texts[f"{process['name']} {name}"] = Path(f"/proc/{process['pid']}/{name}").read_bytes()
    for node in cluster.fetch_pair().nodes:
        texts[f"{node.name} status"] = json.dumps(node.fetch_status()).encode()
    return texts


def collect_catalog_texts(connection):
    query = "SELECT relname FROM pg_class WHERE relnamespace = 11 AND relkind IN ('r', 'v')"
    return {
        name: repr(connection.execute(f"TABLE pg_catalog.{name}").fetchall()).encode()
        for name in query_column(connection, query)
    }


def test_secrets_appear_in_no_log_error_view_argument_or_data_file(create_cluster):
    cluster = create_cluster(has_tls=True, buffer_pool="32MB")
    with (cluster.directory / "config/gateway1.toml").open("a") as file:
        file.write('log_level = "debug"\n')
    cluster.restart_with_node_options(log_level="debug")
    password, wrong_password = secrets.token_hex(16), secrets.token_hex(16)
    secret_paths = [cluster.directory / "secrets" / name for name in ["cluster_secret", "password"]]
    secret_values = [password.encode(), wrong_password.encode()]
    secret_values += [path.read_bytes().strip() for path in secret_paths]
    key_paths = list(cluster.directory.glob("secrets/tls/*/*.key"))
    secret_values += [path.read_bytes().splitlines()[2] for path in key_paths]
    assert key_paths

    texts = {}
    with cluster.open_connection() as admin, cluster.open_connection() as observer:
        admin.execute(f"CREATE TABLE sales (sale_id int); CREATE USER app PASSWORD '{password}'")
        admin.execute("GRANT INSERT ON sales TO app")
        texts |= collect_catalog_texts(observer)
        client = connect_session_client(cluster, user="app", password=password)
        token = client.open_session()
        secret_values.append(token)
        for number in [1, 2]:
            client.run_query(token, number, "INSERT INTO sales VALUES (1)")
            texts[f"rejection {number}"] = client.run_query(token, 99, "SELECT 1").payload
            with pytest.raises(psycopg.OperationalError) as login_error:
                cluster.open_connection(user="app", password=wrong_password)
            with pytest.raises(psycopg.errors.DuplicateObject) as statement_error:
                admin.execute(f"CREATE USER app PASSWORD '{wrong_password}'")
            texts[f"errors {number}"] = f"{login_error.value} {statement_error.value}".encode()
            texts |= {
                f"{name} {number}": text for name, text in collect_catalog_texts(observer).items()
            }
            cluster.kill_node("primary")
            assert query_column(admin, "SELECT count(*) FROM sales") == [number]
            client.connect_to_node(cluster.find_node("primary"))
            client.wait_until_serving()
            cluster.start_processes()
    texts |= collect_process_texts(cluster)
    misplaced_secret = run_holdfast("node", "--config", secret_paths[0])
    assert misplaced_secret.returncode == 1
    texts["configuration error"] = misplaced_secret.stderr.encode()

    cluster.stop_processes()
    for pattern in ["logs/*", "config/*", "run/*", "data/**/*"]:
        paths = [path for path in cluster.directory.glob(pattern) if path.is_file()]
        assert paths
        texts |= {str(path): path.read_bytes().rstrip(b"\0") for path in paths}
    encodings = [encoding for secret in secret_values for encoding in list_encodings(secret)]
    assert [name for name, text in texts.items() if any(map(text.__contains__, encodings))] == []


def test_role_cannot_obtain_the_session_of_another_role(cluster):
    with cluster.open_connection() as admin:
        admin.execute("CREATE USER app PASSWORD 'app password'")
    admin_client = connect_session_client(cluster)
    token = admin_client.open_session()
    admin_client.close_connection()

    # Repeating an OpenRequest returns its session, and a gateway's roles share its client id.
    app_client = connect_session_client(cluster, user="app", password="app password")
    app_client.client_id = admin_client.client_id
    for is_after_takeover in [False, True]:
        if is_after_takeover:
            kill_and_restart(cluster, "primary")
        app_client.call_ids = iter([1, 2])
        app_client.connect_to_node(cluster.find_node("primary"))
        app_client.wait_until_serving()
        with pytest.raises(AssertionError, match="28P01"):
            app_client.open_session()
        similar_token = token[:-1] + bytes([token[-1] ^ 1])
        reply = app_client.run_query(similar_token, 1, "SELECT 1")
        assert reply.status == ReplyStatus.SESSION_ENDED


def test_salt_of_an_unknown_user_is_independent_of_passwords(cluster):
    def fetch_salts():
        client = connect_session_client(cluster)
        return [client.fetch_salt(name) for name in ["absent1", "absent2"]]

    salts = fetch_salts()
    assert salts[0] != salts[1]
    cluster.stop_processes()
    (cluster.directory / "secrets/password").write_text("another password\n")
    cluster.start_processes()
    assert fetch_salts() == salts


@pytest.mark.parametrize("has_tls", [False, True])
def test_psql_command_of_the_readme_needs_no_password_argument(create_cluster, has_tls):
    cluster = create_cluster(has_tls=has_tls)
    [command] = re.findall(r"^PGSERVICEFILE=.*", (REPOSITORY_ROOT / "README.md").read_text(), re.M)
    command = command.replace("~/holdfast-data", str(cluster.directory))
    output = subprocess.check_output(["bash", "-c", command], input=b"SELECT current_database()")
    assert b"pair1" in output
    assert (cluster.directory / "secrets/pg_service.conf").stat().st_mode & 0o777 == 0o600


def test_backup_does_not_reuse_an_old_partial_file(cluster, tmp_path):
    path, partial_path = tmp_path / "backup", tmp_path / "backup.partial"
    partial_path.touch()
    partial_path.chmod(0o666)
    with partial_path.open("rb") as earlier_reader:
        result = run_holdfast("backup", "--data-dir", cluster.directory, "--output", path)
        assert result.returncode == 0, result.stderr
        assert earlier_reader.read() == b""
    assert path.stat().st_mode & 0o777 == 0o600


def test_process_of_the_same_user_cannot_inspect_a_node(cluster):
    node = cluster.kill_node("spare")
    wait_until(lambda: cluster.find_node("down"))
    # Without its capabilities, root is subject to the same check as any other user.
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    config_path = cluster.directory / f"config/{node.name}.toml"
    command = [*prefix, HOLDFAST_PROGRAM, "node", "--config", config_path, "--buffer-pool=16MB"]
    with subprocess.Popen(command) as process:
        try:
            wait_for_activity(node, "following")
            command = [*prefix, "ls", f"/proc/{process.pid}/root/"]
            assert b"Permission denied" in subprocess.run(command, capture_output=True).stderr
        finally:
            process.kill()
