"""Who can connect to what, with the certificates that `holdfast certificates create` makes."""

import base64
import json
import socket
import ssl
import struct
import subprocess
from contextlib import closing, contextmanager

import psycopg
import pytest
from false_notices import check_false_notice_is_ignored
from holdfast_tools.cluster import (
    HOLDFAST_PROGRAM,
    create_http_connection,
    run_holdfast,
    wait_until,
)
from holdfast_tools.ports import reserve_ports
from postgres_tools import query_value
from psycopg.conninfo import conninfo_to_dict

TIMEOUT_S = 20
SSL_REQUEST = struct.pack(">II", 8, 80877103)
RANGE_PATH = "/v3/kv/range"
ALL_KEYS = {"key": "AA==", "range_end": "AA=="}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(has_tls=True, buffer_pool="32MB")


def encode_startup_message():
    body = struct.pack(">I", 3 << 16) + b"user\0holdfast\0database\0pair1\0\0"
    return struct.pack(">I", 4 + len(body)) + body


def connect_to_gateway(cluster):
    return socket.create_connection(("127.0.0.1", cluster.port), TIMEOUT_S)


def start_application_tls(cluster, connection, alpn_protocols=()):
    context = ssl.create_default_context(cafile=conninfo_to_dict(cluster.uri)["sslrootcert"])
    context.set_alpn_protocols(alpn_protocols)
    return context.wrap_socket(connection, server_hostname="localhost")


def call_etcd(cluster, port, role, path, body):
    """Return the status and the body. Without a `role`, the client has no certificate."""
    context = ssl.create_default_context(cafile=cluster.get_tls_directory("etcd") / "ca.crt")
    if role:
        directory = cluster.get_tls_directory(role)
        context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    connection = create_http_connection(f"127.0.0.1:{port}", None, TIMEOUT_S)
    with closing(connection):
        connection.connect()
        connection.sock = context.wrap_socket(connection.sock, server_hostname="127.0.0.1")
        connection.request("POST", path, json.dumps(body))
        response = connection.getresponse()
        return response.status, response.read()


def read_etcd_keys(cluster, role):
    _, body = call_etcd(cluster, cluster.port + 1, role, RANGE_PATH, ALL_KEYS)
    return json.loads(body)["kvs"]


def encode_key(key):
    return base64.b64encode(key.encode()).decode()


def test_etcd_of_a_default_cluster_serves_only_nodes_and_administrators(create_cluster):
    cluster = create_cluster(buffer_pool="32MB")
    for role in ["node", "administrator"]:
        assert read_etcd_keys(cluster, role)
    for role in [None, "gateway"]:
        with pytest.raises(OSError):
            read_etcd_keys(cluster, role)
    for port in [cluster.port + 1, cluster.port + 2]:
        connection = create_http_connection(f"127.0.0.1:{port}", None, TIMEOUT_S)
        with closing(connection), pytest.raises((OSError, AssertionError)):
            connection.request("GET", "/version")
            assert connection.getresponse().status == 200


@contextmanager
def run_server(*arguments, ready_text):
    with subprocess.Popen([HOLDFAST_PROGRAM, *arguments], stderr=subprocess.PIPE) as server:
        try:
            assert any(ready_text in line for line in server.stderr)
            yield
        finally:
            server.terminate()
    assert server.returncode == 0


@pytest.fixture
def proxy_port(cluster):
    with reserve_ports(1) as port:
        with run_server(
            "etcd-proxy",
            f"--listen-address=localhost:{port}",
            f"--etcd-endpoint=127.0.0.1:{cluster.port + 1}",
            f"--tls-directory={cluster.get_tls_directory('node')}",
            ready_text=b"serving the fleet directory",
        ):
            yield port


def test_gateway_with_only_its_own_certificate_discovers_pairs(cluster, proxy_port):
    with reserve_ports(1) as port, run_server(
        "gateway",
        f"--listen-address=127.0.0.1:{port}",
        f"--etcd-endpoints=127.0.0.1:{proxy_port}",
        f"--tls-directory={cluster.get_tls_directory('gateway')}",
        f"--cluster-secret-file={cluster.directory}/secrets/cluster_secret",
        ready_text=b"gateway listens on",
    ):
        with cluster.open_connection(port=port) as connection:
            assert query_value(connection, "SELECT current_database()") == "pair1"


def test_administrative_commands_need_an_administrator_certificate(cluster, tmp_path):
    def run_command(*arguments):
        return run_holdfast(*arguments, "--data-dir", cluster.directory)

    standby = cluster.find_node("standby")
    gateway_option = f"--tls-directory={cluster.get_tls_directory('gateway')}"
    assert "role administrator" in run_command("switchover", "--all", gateway_option).stderr
    for arguments in [["switchover", "--all"], ["backup", "--output", tmp_path / "backup"]]:
        result = run_command(*arguments)
        assert result.returncode == 0, result.stderr
    assert cluster.find_node("primary").name == standby.name
    assert "unreachable" not in run_command("status").stdout
    assert '"primary"' in run_command("status", "--json").stdout


def test_etcd_proxy_lets_a_gateway_read_the_directory_and_nothing_else(cluster, proxy_port):
    directory_key = {"key": encode_key("/holdfast/fleet")}
    entries = directory_key | {"range_end": encode_key("/holdfast/fleet0"), "min_mod_revision": 0}
    status, body = call_etcd(cluster, proxy_port, "gateway", RANGE_PATH, entries)
    assert status == 200
    assert b"pair1-node1" in base64.b64decode(json.loads(body)["kvs"][-1]["value"])

    for path, request in [
        (RANGE_PATH, {"key": encode_key("/holdfast/pairs/pair1")}),
        (RANGE_PATH, directory_key | {"range_end": "AA=="}),
        (RANGE_PATH, entries | {"range_end": "AA=="}),
        ("/v3/watch", {"create_request": {"key": encode_key("/holdfast/w"), "start_revision": 1}}),
        (RANGE_PATH, "keys_only"),
        ("/v3/kv/deleterange", directory_key),
        ("/v3/kv/txn", {"success": [{"request_put": directory_key}]}),
    ]:
        assert call_etcd(cluster, proxy_port, "gateway", path, request)[0] == 403
    with pytest.raises(OSError):
        call_etcd(cluster, proxy_port, None, RANGE_PATH, directory_key)


def test_gateway_certificate_opens_only_the_client_address(cluster):
    def is_greeted(port, role):
        """A node sends its greeting as soon as it has accepted the certificate."""
        connection = create_http_connection(
            f"127.0.0.1:{port}", cluster.get_tls_directory(role), TIMEOUT_S
        )
        with closing(connection):
            connection.connect()
            assert connection.sock.version() == "TLSv1.3"
            try:
                return b"HOLDFAST" in connection.sock.recv(100)
            except (ssl.SSLError, ConnectionResetError):
                return False

    node = cluster.find_node("primary")
    client_port = int(node.client_address.split(":")[1])
    assert is_greeted(client_port, "gateway")
    assert is_greeted(client_port + 1, "administrator")
    assert not is_greeted(client_port + 1, "gateway")
    wait_until(lambda: "its role (OU) is not allowed" in cluster.get_log_path(node).read_text())


def test_gateway_rejects_plaintext_that_follows_an_ssl_request(cluster):
    with connect_to_gateway(cluster) as connection:
        connection.sendall(SSL_REQUEST + encode_startup_message())
        assert b"unencrypted data after SSL request" in connection.recv(1000)


def test_gateway_rejects_an_ssl_request_inside_tls(cluster):
    with connect_to_gateway(cluster) as connection:
        connection.sendall(SSL_REQUEST)
        assert connection.recv(1) == b"S"
        with start_application_tls(cluster, connection) as stream:
            stream.sendall(SSL_REQUEST)
            assert b"too many encryption requests" in stream.recv(1000)


def test_direct_tls_requires_alpn(cluster):
    for protocols, expected_text in [(["postgresql"], b"SCRAM-SHA-256"), ([], b"ALPN")]:
        with start_application_tls(cluster, connect_to_gateway(cluster), protocols) as stream:
            stream.sendall(encode_startup_message())
            assert expected_text in stream.recv(1000)
    with pytest.raises(ssl.SSLError):
        start_application_tls(cluster, connect_to_gateway(cluster), ["h2"])


def test_gateway_beyond_loopback_refuses_a_plaintext_login(networked_cluster):
    cluster = networked_cluster
    host = cluster.network.get_address("gateway1")
    cluster.kill_processes("gateway1")
    cluster.start_process("gateway1", f"--listen-address={host}:5432")
    authority_path = cluster.directory / "secrets/tls/authorities/gateway.crt"
    parameters = {"gateway": "gateway2", "host": host, "sslrootcert": str(authority_path)}
    with cluster.open_connection(sslmode="verify-full", **parameters) as connection:
        assert query_value(connection, "SELECT 1") == 1
    with pytest.raises(psycopg.OperationalError, match="accepts only TLS connections"):
        cluster.open_connection(sslmode="disable", **parameters)


def test_certificates_are_private_valid_and_never_overwritten(tmp_path):
    def create_certificates(*arguments):
        return run_holdfast("certificates", "create", "--output-directory", tmp_path, *arguments)

    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    result = create_certificates("--nodes", "db1.example", "db2=10.0.0.2,::1", "--days=30")
    assert result.stdout.split() == [f"{tmp_path}/node-db1.example", f"{tmp_path}/node-db2"]
    initial_files = read_files()
    assert {path.stat().st_mode & 0o777 for path in initial_files} == {0o600}

    for arguments, expected_error in [
        (["--nodes", "db3", "db2"], "node-db2 exists and is never overwritten"),
        (["--nodes", "db3", "db3"], "node-db3 is requested twice"),
        (["--gateways", "../app"], "is not a host name"),
        ([], "no certificate was requested"),
    ]:
        assert expected_error in create_certificates(*arguments).stderr
        assert read_files() == initial_files

    create_certificates("--gateways", "app.example").check_returncode()
    assert initial_files.items() <= read_files().items()
    verify_command = ["openssl", "verify", "-x509_strict", "-CAfile", "node-db2/ca.crt"]
    for arguments in [
        ["-verify_ip", "::1", "node-db2/tls.crt"],
        ["-verify_hostname", "app.example", "gateway-app.example/tls.crt"],
    ]:
        subprocess.run(verify_command + arguments, cwd=tmp_path, check=True)


@pytest.mark.parametrize("is_promotion", [False, True])
def test_gateway_credentials_cannot_stop_the_pair_with_a_false_notice(cluster, is_promotion):
    check_false_notice_is_ignored(cluster, is_promotion)
