"""An etcd whose options Holdfast cannot work with gets an error that names the fix."""

import json
import subprocess

from holdfast_tools.cluster import run_holdfast, wait_until
from holdfast_tools.ports import HOST, reserve_ports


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
