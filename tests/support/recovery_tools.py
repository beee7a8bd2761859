"""Commits rows to a table of sales, takes and restores snapshots, and runs `holdfast promote`."""

import hmac
import os
import re
import shutil
import signal
import subprocess
import tomllib
from contextlib import ExitStack, contextmanager

from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, run_holdfast, wait_until
from holdfast_tools.ports import reserve_ports
from node_tools import kill_nodes, list_all_nodes


def list_fencing_options(cluster):
    """Return the options that declare the nodes without a process as powered off."""
    return [f"--powered-off={node.name}" for node in list_all_nodes(cluster) if node.pid is None]


def run_command(cluster, *arguments, expected_error=None):
    if arguments[0] == "promote":
        arguments += tuple(list_fencing_options(cluster))
    result = run_holdfast(*arguments, "--data-dir", cluster.directory)
    assert (result.returncode == 0) == (expected_error is None), result.stderr
    assert (expected_error or "") in result.stderr
    return result.stdout


def run_manual_example(page_name, cluster, new_directory):
    """Return the output of the page's shell script, which creates a cluster in `new_directory`."""
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    [script] = re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    new_directory.with_name("cluster").symlink_to(cluster.directory)
    with reserve_ports(12) as port:
        search_path = f"{HOLDFAST_PROGRAM.parent}:{os.environ['PATH']}"
        variables = os.environ | {"URI": cluster.uri, "PORT": str(port), "PATH": search_path}
        try:
            return subprocess.check_output(
                ["sh", "-ec", script], cwd=new_directory.parent, env=variables, text=True
            )
        finally:
            run_holdfast("cluster", "stop", "--data-dir", new_directory)


def run_promote(cluster, *arguments):
    options = list_fencing_options(cluster)
    return run_holdfast("promote", "--data-dir", cluster.directory, *options, *arguments)


def commit_sale(cluster, sale_id):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS sales (id int PRIMARY KEY)")
        connection.execute("INSERT INTO sales VALUES (%s)", [sale_id])


def list_sales(cluster):
    with cluster.open_connection() as connection:
        return [row[0] for row in connection.execute("SELECT id FROM sales ORDER BY id")]


def find_nodes(cluster):
    return [cluster.find_node(role) for role in ("primary", "standby", "spare")]


def wait_for_last_commit(cluster, node):
    lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    wait_until(lambda: node.fetch_status()["stream"]["published_lsn"] >= lsn)


def wait_for_durable_commit(cluster, node):
    wait_for_last_commit(cluster, node)
    end_lsn = node.fetch_status()["stream"]["end_lsn"]
    wait_until(lambda: node.fetch_status()["stream"]["durable_lsn"] >= end_lsn)


def get_continuity_directory(cluster, node):
    config = tomllib.loads((cluster.directory / f"config/{node.name}.toml").read_text())
    digest = hmac.digest(
        config["peer_address"].encode(), f"{node.data_directory}/".encode(), "sha256"
    )
    return f"/dev/shm/holdfast-{digest[:16].hex()}"


def power_off(cluster, nodes):
    """Kill `nodes`, and erase their tmpfs."""
    kill_nodes(cluster, nodes)
    for node in nodes:
        shutil.rmtree(get_continuity_directory(cluster, node))


def erase_records(cluster):
    """Leave only the data files and WALs of a stopped cluster."""
    shutil.rmtree(cluster.directory / "data/etcd")
    for path in cluster.directory.glob("data/*/voter-*"):
        path.unlink()


def wait_for_promotion(cluster, *options):
    """Force a promotion once every node of the pair has started and has opened its data."""

    def is_plan_complete():
        result = run_promote(cluster, *options)
        print(result.stderr, end="")
        return result.returncode == 0 and "no reply" not in result.stdout

    wait_until(is_plan_complete)
    result = run_promote(cluster, "--force", *options)
    assert result.returncode == 0, result.stderr
    return result


@contextmanager
def run_nodes(cluster, nodes, *options):
    """Run `nodes`, unlike `cluster start`, without the other processes that are down."""
    with ExitStack() as stack:
        for node in nodes:
            config_path = cluster.directory / f"config/{node.name}.toml"
            log = stack.enter_context(cluster.get_log_path(node).open("a"))
            command = ["node", "--buffer-pool=16MB"] if node.client_address else ["arbiter"]
            arguments = [HOLDFAST_PROGRAM, *command, "--config", config_path, *options]
            stack.callback(stack.enter_context(subprocess.Popen(arguments, stderr=log)).kill)
        yield


def wait_for_activity(node, *texts):
    """Wait until the activity of `node` contains one of `texts`, and return its status."""

    def fetch_matching_status():
        try:
            status = node.fetch_status()
        except OSError:
            return None
        return status if any(text in status["activity"] for text in texts) else None

    return wait_until(fetch_matching_status)


def take_snapshots(directories_by_process_id):
    for process_id in directories_by_process_id:
        os.kill(process_id, signal.SIGSTOP)
    for directory in directories_by_process_id.values():
        shutil.copytree(directory, f"{directory}.snapshot")
    for process_id in directories_by_process_id:
        os.kill(process_id, signal.SIGCONT)


def take_etcd_snapshot(cluster):
    take_snapshots({cluster.fetch_status()["etcd"]["pid"]: cluster.directory / "data/etcd"})


def take_disk_snapshots(nodes):
    take_snapshots({node.pid: node.data_directory for node in nodes})


def restore_snapshots(cluster):
    for path in cluster.directory.glob("data/*.snapshot"):
        shutil.rmtree(path.with_suffix(""))
        path.rename(path.with_suffix(""))
