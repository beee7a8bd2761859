"""A host name in `etcd_endpoints` that does not resolve counts as a member that is down."""

import subprocess
import time

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from holdfast_tools.ports import HOST, reserve_ports
from node_tools import kill_nodes
from recovery_tools import wait_for_activity

# The resolver refuses a label of this length without a query.
UNRESOLVED_NAME = "x" * 64


def list_endpoint_options(*endpoints):
    return [f"--etcd-endpoints={endpoint}" for endpoint in endpoints]


def test_command_needs_one_endpoint_that_resolves(cluster):
    command = ["status", "--config", cluster.directory / "config/admin.toml"]
    options = list_endpoint_options(f"{UNRESOLVED_NAME}:2379", f"{HOST}:{cluster.port + 1}")
    result = run_holdfast(*command, *options)
    assert result.returncode == 0 and "cannot resolve host name" in result.stderr, result.stderr
    result = run_holdfast(*command, options[0])
    assert result.returncode != 0 and "cannot resolve any endpoint" in result.stderr
    result = run_holdfast(*command, options[1], *list_endpoint_options(f"{UNRESOLVED_NAME}:99999"))
    assert result.returncode != 0 and "from 1 to 65535" in result.stderr


def test_node_uses_an_endpoint_once_its_name_resolves(cluster, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.touch()
    script = f'mount --bind {hosts_path} /etc/hosts && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    spare = cluster.find_node("spare")
    kill_nodes(cluster, [spare])
    config_path = cluster.directory / f"config/{spare.name}.toml"
    with reserve_ports(1) as closed_port:
        command = [*prefix, HOLDFAST_PROGRAM, "node", "--config", config_path, "--buffer-pool=16MB"]
        command += list_endpoint_options(
            f"{HOST}:{closed_port}", f"{UNRESOLVED_NAME}:{cluster.port + 1}"
        )
        with subprocess.Popen(command) as process:
            try:
                wait_for_activity(spare, "following")
                wait_until(lambda: not spare.fetch_status()["etcd_writable"])
                # Several lookups fail meanwhile.
                time.sleep(2)
                hosts_path.write_text(f"{HOST} {UNRESOLVED_NAME}\n")
                wait_until(lambda: spare.fetch_status()["etcd_writable"])
            finally:
                process.kill()
