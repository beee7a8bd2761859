"""An etcd whose options Holdfast cannot work with gets an error that names the fix."""

import json
import os
import subprocess
import sys

from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from holdfast_tools.ports import HOST, reserve_ports

# Stands in for an etcd whose Go runtime lacks TLS 1.3.
TLS_1_2_SERVER = """
import contextlib, socket, ssl, sys

options = dict(option.partition("=")[::2] for option in sys.argv)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.maximum_version = ssl.TLSVersion.TLSv1_2
context.load_cert_chain(options["--cert-file"], options["--key-file"])
host, port = options["--listen-client-urls"].removeprefix("https://").split(":")
server = context.wrap_socket(socket.create_server((host, int(port))), server_side=True)
while True:
    with contextlib.suppress(OSError):
        server.accept()
"""


def test_disabled_json_api_is_named(tmp_path):
    secret_path = tmp_path / "secret"
    secret_path.touch(0o600)
    secret_path.write_text("0123456789abcdef")
    with reserve_ports(2) as port:
        config = {
            "data-dir": str(tmp_path / "etcd"),
            "listen-client-urls": f"http://{HOST}:{port}",
            "advertise-client-urls": f"http://{HOST}:{port}",
            "listen-peer-urls": f"http://{HOST}:{port + 1}",
            "initial-advertise-peer-urls": f"http://{HOST}:{port + 1}",
            "initial-cluster": f"default=http://{HOST}:{port + 1}",
            "enable-grpc-gateway": False,
        }
        (tmp_path / "etcd.yml").write_text(json.dumps(config))
        options = [f"--etcd-endpoints={HOST}:{port}", f"--cluster-secret-file={secret_path}"]

        def fetch_http_error():
            errors = run_holdfast("status", *options).stderr
            return "HTTP status" in errors and errors

        with subprocess.Popen(["etcd", "--config-file", tmp_path / "etcd.yml"]) as etcd:
            try:
                assert "set enable-grpc-gateway to true" in wait_until(fetch_http_error)
            finally:
                etcd.kill()


def test_cluster_start_reports_an_etcd_without_tls_1_3(tmp_path, monkeypatch):
    program_path, log_path = tmp_path / "etcd", tmp_path / "start.log"
    program_path.write_text(f"#!{sys.executable}{TLS_1_2_SERVER}")
    program_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    options = ["--data-dir", tmp_path / "cluster"]
    with reserve_ports(12) as port, log_path.open("w") as log:
        command = [HOLDFAST_PROGRAM, "cluster", "start", f"--port={port}", "--buffer-pool=16MB"]
        with subprocess.Popen([*command, *options], stderr=log) as start_command:
            try:
                wait_until(lambda: "TLS" in log_path.read_text())
            finally:
                start_command.kill()
                start_command.wait()
                run_holdfast("cluster", "stop", *options)
