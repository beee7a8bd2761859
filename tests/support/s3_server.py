"""Runs SeaweedFS as an S3 server on the loopback address, with TLS and signature checks."""

import json
import subprocess
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from conda_environment import install_conda_packages
from holdfast_tools.cluster import wait_until
from holdfast_tools.ports import HOST, reserve_ports

BUCKET = "sales"
SECRET_KEY = "test/secret+key"
SERVICES = ["s3", "filer", "master", "volume"]


@dataclass
class S3Server:
    process: subprocess.Popen
    config_path: Path
    filer_port: int

    def put_object(self, key, content):
        url = f"http://{HOST}:{self.filer_port}/buckets/{BUCKET}/{key}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(urllib.request.Request(url, content, method="PUT"), timeout=30).close()


@contextmanager
def run_s3_server(directory):
    # Earlier versions let several concurrent conditional writes succeed.
    program = install_conda_packages("seaweedfs", ["seaweedfs>=4.18"]) / "weed"
    certificate_command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt"
    certificate_command += f" -subj /CN=s3 -addext subjectAltName=IP:{HOST}"
    subprocess.run(certificate_command.split(), cwd=directory, check=True, capture_output=True)
    credentials = [{"accessKey": "test", "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Read", "Write", "List"]}
    (directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
    command = f"""server -dir=. -ip={HOST} -ip.bind={HOST} -master.telemetry=false
        -master.peers=none -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
        -s3 -s3.config=identities.json -s3.cert.file=tls.crt -s3.key.file=tls.key
        -s3.localSocket=s3.sock -s3.port.iceberg=0""".split()
    with reserve_ports(2 * len(SERVICES)) as port, (directory / "log").open("w") as log:
        for index, service in enumerate(SERVICES):
            command.append(f"-{service}.port={port + index}")
            command.append(f"-{service}.port.grpc={port + len(SERVICES) + index}")
        config_path = directory / "s3.conf"
        config_path.touch(0o600)
        config_path.write_text(
            f"endpoint_url = https://{HOST}:{port}\nca_bundle = {directory}/tls.crt\n"
            f"aws_access_key_id = test\naws_secret_access_key = {SECRET_KEY}\n"
        )
        process = subprocess.Popen([program, *command], cwd=directory, stdout=log, stderr=log)
        try:
            server = S3Server(process, config_path, port + SERVICES.index("filer"))
            wait_until(lambda: "Start Seaweed S3 API Server" in (directory / "log").read_text(), 60)
            server.put_object("other", b"This creates the bucket.")
            yield server
        finally:
            process.kill()
            process.wait()
            for grpc_port, service in enumerate(SERVICES, port + len(SERVICES)):
                Path(f"/tmp/seaweedfs-{service}-grpc-{grpc_port}.sock").unlink(missing_ok=True)
