"""A COMMIT that waits for the standby is invisible, and gets a true answer if it is disturbed."""

import os
import socket
import time

import psycopg
import pytest
from history import CONNECTION_FAILURE_SQLSTATE, LOST_SESSION_SQLSTATE, REFUSAL_SQLSTATE
from holdfast_tools.cluster import wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS
from postgres_tools import query_column, start_call

DISTURBANCES = ["none", "cancel", "statement_timeout", "disconnect"]
LIST_SALES = "SELECT disturbance FROM sales"
CANCEL_SQLSTATE = "57014"
COMMITTED = "committed"
# Longer than statement_timeout, and shorter than the 5 s after which a commit is refused.
WAIT_S = 1


class WaitingCommits:
    """One transaction per disturbance, each of which inserts the name of its disturbance."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.primary, self.standby = cluster.find_node("primary"), cluster.find_node("standby")
        self.reader = cluster.open_connection(GATEWAYS[1])
        self.reader.execute("CREATE TABLE sales (disturbance text PRIMARY KEY)")
        self.connections = {name: cluster.open_connection() for name in DISTURBANCES}
        self.connections["statement_timeout"].execute("SET statement_timeout = '500ms'")
        for name, connection in self.connections.items():
            connection.execute("BEGIN")
            connection.execute("INSERT INTO sales VALUES (%s)", [name])

    def run_commit(self, name):
        try:
            assert self.connections[name].execute("COMMIT").statusmessage == "COMMIT"
            return COMMITTED
        except psycopg.Error as error:
            return error.sqlstate or CONNECTION_FAILURE_SQLSTATE

    def start_and_disturb_commits(self):
        self.commits = {name: start_call(self.run_commit, name) for name in DISTURBANCES}
        time.sleep(WAIT_S / 2)
        start_call(self.cluster.cancel_statement, self.connections["cancel"], GATEWAYS[1])
        with socket.socket(fileno=os.dup(self.connections["disconnect"].fileno())) as duplicate:
            duplicate.shutdown(socket.SHUT_RDWR)
        self.read = start_call(query_column, self.reader, LIST_SALES)
        time.sleep(WAIT_S)
        assert not self.commits["none"].done()

    def list_sales(self):
        with self.cluster.open_connection() as connection:
            return set(query_column(connection, LIST_SALES))

    def check_answers(self):
        """Return the answers, after checking them against the data, before and after a restart."""
        cluster = self.cluster
        answers = {name: commit.result(timeout=40) for name, commit in self.commits.items()}
        print(answers)
        cluster.network.heal_links()
        cluster.start_processes()
        primary = cluster.find_node("primary")
        wait_until(lambda: primary.fetch_status()["engine"]["transaction_count"] == 0)
        sales = self.list_sales()
        del answers["disconnect"]
        assert sales - {"disconnect"} == {name for name in answers if answers[name] == COMMITTED}

        cluster.kill_processes(*cluster.node_names)
        cluster.start_processes()
        assert self.list_sales() == sales
        return answers


def start_commits_without_a_record(cluster):
    """The standby is evicted, so the commits wait before they write their records."""
    commits = WaitingCommits(cluster)
    cluster.network.set_dropped_links(cluster.list_isolating_links(commits.standby.name))
    wait_until(lambda: cluster.fetch_node_status(commits.primary.name).get("standby", "") is None)
    commits.start_and_disturb_commits()
    assert commits.read.result(timeout=3) == []
    assert commits.commits["cancel"].result(timeout=3) == CANCEL_SQLSTATE
    return commits


def start_commits_with_a_record(cluster):
    """The members reach neither each other nor etcd, so only the primary has the records."""
    commits = WaitingCommits(cluster)
    cluster.network.set_dropped_links(
        list_two_way_links(cluster.node_names, cluster.node_names + ETCD_MEMBERS)
    )
    commits.start_and_disturb_commits()
    assert not commits.read.done()
    assert [name for name in DISTURBANCES if commits.commits[name].done()] == ["disconnect"]
    return commits


@pytest.fixture
def cluster(create_networked_cluster):
    return create_networked_cluster(spares=0)


def test_commits_without_a_record_succeed_when_the_standby_returns(cluster):
    commits = start_commits_without_a_record(cluster)
    cluster.network.heal_links()
    answers = commits.check_answers()
    assert answers == {"none": COMMITTED, "cancel": CANCEL_SQLSTATE, "statement_timeout": COMMITTED}
    assert "disconnect" not in commits.list_sales()


def test_commits_without_a_record_are_refused_for_good(cluster):
    commits = start_commits_without_a_record(cluster)
    assert commits.check_answers()["none"] == REFUSAL_SQLSTATE
    assert commits.list_sales() == set()


def test_commits_without_a_record_roll_back_when_the_primary_restarts(cluster):
    commits = start_commits_without_a_record(cluster)
    cluster.kill_processes(commits.primary.name)
    cluster.start_process(commits.primary.name)
    assert commits.check_answers()["none"] == LOST_SESSION_SQLSTATE
    assert commits.list_sales() == set()


def test_commits_with_a_record_are_published_when_the_link_returns(cluster):
    commits = start_commits_with_a_record(cluster)
    # Without etcd the pair cannot change, and nothing may refuse the commits after 5 s.
    time.sleep(5)
    cluster.network.set_dropped_links(list_two_way_links(cluster.node_names, ETCD_MEMBERS))
    assert set(commits.check_answers().values()) == {COMMITTED}
    assert commits.list_sales() == set(DISTURBANCES)


@pytest.mark.parametrize("survivor", ["primary", "standby"])
@pytest.mark.parametrize("does_other_member_return", [False, True])
def test_commits_with_a_record_are_settled_by_the_member_that_reaches_etcd(
    cluster, survivor, does_other_member_return
):
    commits = start_commits_with_a_record(cluster)
    other_member = commits.standby if survivor == "primary" else commits.primary
    cluster.network.set_dropped_links(cluster.list_isolating_links(other_member.name, GATEWAYS))
    assert commits.read.result(timeout=3) == []
    assert commits.list_sales() == set()
    if does_other_member_return:
        cluster.network.heal_links()
    answers = commits.check_answers()
    assert answers["none"] == (COMMITTED if does_other_member_return else REFUSAL_SQLSTATE)
    assert answers["cancel"] == CANCEL_SQLSTATE


@pytest.mark.parametrize("restarted_members", ["primary", "both"])
def test_commits_with_a_record_get_true_answers_after_a_restart(cluster, restarted_members):
    commits = start_commits_with_a_record(cluster)
    names = cluster.node_names if restarted_members == "both" else [commits.primary.name]
    cluster.kill_processes(*names)
    for name in names:
        cluster.start_process(name)
    cluster.check_never_primary(commits.primary.name)
    cluster.network.heal_links()
    commits.check_answers()
