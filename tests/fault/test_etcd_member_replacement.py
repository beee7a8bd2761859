"""Runs the commands of "Lost etcd member" in docs/operations.md, for the member db2."""

import re
import shutil
import subprocess
import time

import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT, wait_until
from networked_cluster import ETCD_MEMBERS
from recorded_workload import run_recorded_workload

FIRST_MEMBER, LOST_MEMBER, LAST_MEMBER = ETCD_MEMBERS
START_DELAY_S = 4


def substitute_names(cluster, text):
    for number, member in enumerate(ETCD_MEMBERS, 1):
        text = text.replace(f"//db{number}:", f"//{cluster.network.get_address(member)}:")
        text = text.replace(f"db{number}", member)
    return (
        text.replace("/etc/etcd/tls", f"secrets/tls/etcd-{LOST_MEMBER}")
        .replace("/etc/default/etcd", "etcd.env")
        .replace("/var/lib/etcd/holdfast", f"data/{LOST_MEMBER}")
    )


def read_settings(cluster):
    return dict(
        re.findall(r'^(\w+)="?(.*?)"?$', (cluster.directory / "etcd.env").read_text(), re.M)
    )


def prepare_procedure(cluster):
    """Writes the member's settings, and returns the commands as a script."""
    manual = (REPOSITORY_ROOT / "docs/operations.md").read_text()
    section = manual.split("### Lost etcd member\n")[1].split("\n### ")[0]
    commands = substitute_names(cluster, "".join(re.findall(r"```sh\n(.*?)```", section, re.S)))
    settings_path = cluster.directory / "etcd.env"
    example = (REPOSITORY_ROOT / "packaging/examples/etcd.env").read_text()
    settings_path.write_text(substitute_names(cluster, example))
    return 'systemctl() { echo "systemctl $1"; }\n' + commands


def start_lost_member(cluster):
    settings = read_settings(cluster)
    cluster.start_process(
        LOST_MEMBER,
        f"--initial-cluster={settings['ETCD_INITIAL_CLUSTER']}",
        f"--initial-cluster-state={settings['ETCD_INITIAL_CLUSTER_STATE']}",
    )


def run_procedure(cluster):
    script = prepare_procedure(cluster)
    with cluster.network.enter_host(LOST_MEMBER):
        shell = subprocess.Popen(
            ["timeout", "60", "bash", "-e", "-o", "pipefail", "-c", script],
            cwd=cluster.directory,
            stdout=subprocess.PIPE,
            text=True,
        )
    with shell:
        assert "systemctl start\n" in shell.stdout
        time.sleep(START_DELAY_S)
        start_lost_member(cluster)
        shell.communicate()
    assert shell.returncode == 0


def test_member_stays_stopped_if_it_could_not_be_added(networked_cluster):
    cluster = networked_cluster
    cluster.kill_processes(*ETCD_MEMBERS)
    command = ["timeout", "60", "bash", "-c", prepare_procedure(cluster)]
    with cluster.network.enter_host(LOST_MEMBER):
        shell = subprocess.run(command, cwd=cluster.directory, stdout=subprocess.PIPE, text=True)
    assert shell.stdout == "systemctl stop\n"
    assert (cluster.directory / "data" / LOST_MEMBER).exists()


@pytest.mark.parametrize("is_cluster_forced", [False, True])
def test_member_joins_while_a_pair_without_its_spare_commits(networked_cluster, is_cluster_forced):
    cluster = networked_cluster
    cluster.kill_processes(LOST_MEMBER)
    if is_cluster_forced:
        cluster.kill_processes(FIRST_MEMBER, LAST_MEMBER)
        cluster.start_process(LAST_MEMBER, "--force-new-cluster")
    cluster.find_etcd_leader()
    cluster.kill_processes(cluster.find_node("spare").name)
    with run_recorded_workload(cluster.open_connection) as workload:
        run_procedure(cluster)
        workload.wait_for_progress()
    members = wait_until(
        lambda: cluster.call_etcd(LOST_MEMBER, "/v3/cluster/member/list", {}).get("members")
    )
    assert {member["name"] for member in members if not member.get("isLearner")} == (
        {LOST_MEMBER, LAST_MEMBER} if is_cluster_forced else set(ETCD_MEMBERS)
    )


def test_replaced_member_does_not_start_again_without_its_data(networked_cluster):
    cluster = networked_cluster
    cluster.kill_processes(LOST_MEMBER)
    cluster.find_etcd_leader()
    run_procedure(cluster)
    cluster.kill_processes(LOST_MEMBER)
    data_directory = cluster.directory / "data" / LOST_MEMBER
    assert (data_directory / "member/wal").exists()
    shutil.rmtree(data_directory)
    start_lost_member(cluster)
    time.sleep(START_DELAY_S)
    assert not (data_directory / "member/wal").exists()
