"""The directory that all machines of a fleet share: addresses, certificates and secrets."""

import json
import secrets
import subprocess
from pathlib import Path

from holdfast_tools.cluster import HOLDFAST_PROGRAM

# Offsets from the fleet's first port.
GATEWAY_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT, ETCD_PROXY_PORT, FIRST_NODE_PORT = range(5)


class FleetSettings:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        stored = json.loads((directory / "fleet.json").read_text())
        self.etcd_hosts: list[str] = stored["etcd_hosts"]
        self.first_port: int = stored["first_port"]

    def get_tls_directory(self, name: str) -> Path:
        return self.directory / "pki" / name

    def format_address(self, host: str, port_offset: int) -> str:
        return f"{host}:{self.first_port + port_offset}"

    def list_flags(self, tls_name: str, etcd_port_offset: int = ETCD_CLIENT_PORT) -> list[str]:
        """Return the flags that nodes and gateways have in common."""
        return [
            f"--tls-directory={self.get_tls_directory(tls_name)}",
            f"--cluster-secret-file={self.directory / 'cluster_secret'}",
            "--etcd-endpoints",
            *(self.format_address(host, etcd_port_offset) for host in self.etcd_hosts),
        ]

    def format_uri(self, database: str) -> str:
        """Return the URI of this machine's gateway, without the password."""
        return f"postgresql://holdfast@{self.format_address('127.0.0.1', GATEWAY_PORT)}/{database}"

    def read_password(self) -> str:
        return (self.directory / "password").read_text()


def create_settings(directory: Path, etcd_hosts: list[str], first_port: int) -> None:
    directory.mkdir(mode=0o700, parents=True)
    # etcd checks a peer's source address, which is 127.0.0.1 for every loopback host.
    etcd_member = f"fleet={','.join(etcd_hosts)},127.0.0.1"
    subprocess.run(
        [str(HOLDFAST_PROGRAM), "certificates", "create", f"--output-directory={directory}/pki"]
        + ["--nodes", "fleet", "--gateways", "fleet=127.0.0.1", "--administrators", "fleet"]
        + ["--etcd-members", etcd_member],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for name in ["cluster_secret", "password"]:
        (directory / name).touch(mode=0o600)
        (directory / name).write_text(secrets.token_hex(16))
    stored = {"etcd_hosts": etcd_hosts, "first_port": first_port}
    (directory / "fleet.json").write_text(json.dumps(stored))
    endpoints = [f"{host}:{first_port + ETCD_CLIENT_PORT}" for host in etcd_hosts]
    (directory / "administrator.toml").write_text(
        f"etcd_endpoints = {json.dumps(endpoints)}\n"
        'cluster_secret_file = "cluster_secret"\n'
        'tls_directory = "pki/administrator-fleet"\n'
    )
