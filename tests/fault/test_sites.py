"""Replicas at another site: `--replica-of` and `holdfast site`."""

import shutil
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import kill_nodes
from numbered_commits import get_time, run_writers
from recovery_tools import (
    commit_sale,
    list_sales,
    run_command,
    run_manual_example,
    wait_for_activity,
)

# Of a refused transaction, and of a request after the demotion.
SWITCHOVER_SQLSTATES = ["57P03", "08007"]


@pytest.fixture
def create_replica(create_cluster):
    return lambda source: create_cluster(arguments=[f"--replica-of={source.directory}"])


def wait_until_replicated(source, replica):
    lsn = source.find_node("primary").fetch_status()["stream"]["published_lsn"]
    for node in replica.fetch_pair().nodes:
        wait_for_activity(node, "replicating")
        wait_until(lambda node=node: node.fetch_status()["stream"]["published_lsn"] >= lsn)


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("logs/*node*.log"))


def get_peer_address(cluster, node):
    config = (cluster.directory / f"config/{node.name}.toml").read_text()
    return tomllib.loads(config)["peer_address"]


def test_example_of_the_manual(cluster, tmp_path):
    output = run_manual_example("remote-site.md", cluster, tmp_path / "remote")
    assert output.split()[-3:] == ["180", "(1", "row)"]


def test_switchovers_under_load_keep_every_commit_and_copy_no_data(create_cluster, create_replica):
    source = create_cluster(has_tls=True)
    replica = create_replica(source)
    replica.has_tls = True
    with source.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO sales VALUES (1); PREPARE TRANSACTION 'sale'")
    copy_count = (read_logs(source) + read_logs(replica)).count("installed the data copy")

    earlier_intervals = {}
    for _ in range(3):
        with pytest.raises(psycopg.OperationalError, match="is a replica"):
            replica.open_connection()
        with run_writers(source, SWITCHOVER_SQLSTATES) as commits:
            run_command(replica, "site", "switchover")
        earlier_intervals = commits.intervals_by_token = (
            earlier_intervals | commits.intervals_by_token
        )
        commits.check_restore(replica, get_time(), get_time())
        assert "already the source" in run_command(replica, "site", "switchover")
        source, replica = replica, source
        wait_until_replicated(source, replica)

    with source.open_connection() as connection:
        connection.execute("COMMIT PREPARED 'sale'")
    assert list_sales(source) == [1]
    assert (read_logs(source) + read_logs(replica)).count("installed the data copy") == copy_count


def test_switchover_lets_open_transactions_commit(cluster, create_replica):
    replica = create_replica(cluster)
    commit_sale(cluster, 1)
    with (
        cluster.open_connection() as writer,
        cluster.open_connection() as reader,
        ThreadPoolExecutor() as pool,
    ):
        writer.execute("BEGIN; INSERT INTO sales VALUES (2)")
        switchover = pool.submit(run_command, replica, "site", "switchover")
        with pytest.raises(psycopg.errors.CannotConnectNow, match="moving to its other site"):
            wait_until(lambda: reader.execute("SELECT 1").fetchone() != (1,))
        cluster.kill_node("primary")
        writer.execute("INSERT INTO sales VALUES (3)")
        writer.execute("COMMIT")
        switchover.result()
    assert list_sales(replica) == [1, 2, 3]


def test_promotion_keeps_a_prefix_and_the_former_source_follows(cluster, create_replica):
    replica = create_replica(cluster)
    with run_writers(cluster) as commits:
        for role in ["spare", "primary"]:
            cluster.kill_node(role)
            commits.wait_for_more()
            cluster.start_processes()
        replica.fetch_pair().nodes[0].send_signal(signal.SIGKILL)
        commits.wait_for_more()
        replica.start_processes()
        min_time = get_time()
        wait_until_replicated(cluster, replica)
        run_command(replica, "site", "promote", "--force", expected_error="other site is serving")
        replica.stop_processes()
        max_time = get_time()
        commits.wait_for_more()
    cluster.stop_processes()

    replica.start_processes()
    assert "MAY BE LOST" in run_command(replica, "site", "promote")
    run_command(replica, "site", "switchover", expected_error="does not answer")
    run_command(replica, "promote", "--force", expected_error="is a replica")
    run_command(replica, "site", "promote", "--force")
    tokens = commits.check_restore(replica, min_time, max_time)
    commit_sale(replica, 1)

    cluster.start_processes()
    wait_until_replicated(replica, cluster)
    assert list(cluster.directory.glob("data/*/superseded-*"))
    run_command(cluster, "site", "switchover")
    assert commits.check_restore(cluster, min_time, max_time) == tokens
    assert list_sales(cluster) == [1]


def test_replica_copies_again_beyond_the_backlog_limit(cluster, create_replica):
    cluster.restart_with_node_options(max_archive_backlog="16MB", wal_retention_size="16MB")
    replica = create_replica(cluster)
    nodes = replica.fetch_pair().nodes
    kill_nodes(replica, nodes)
    shutil.rmtree(nodes[1].data_directory)
    old_segments = list(cluster.directory.glob("data/*/wal-*"))
    table = LargeTable(cluster, 16)

    def has_recycled_wal():
        table.rewrite_payloads("y")
        return not any(path.exists() for path in old_segments)

    wait_until(has_recycled_wal, 120)
    replica.start_processes()
    wait_until_replicated(cluster, replica)
    assert "no longer has the WAL" in read_logs(replica)
    run_command(replica, "site", "switchover")
    table.cluster = replica
    table.check_content()


def test_pair_create_attaches_one_replica(create_cluster):
    cluster = create_cluster(pool_nodes=4)
    commit_sale(cluster, 1)
    option = f"--replica-of={get_peer_address(cluster, cluster.find_node('standby'))}"
    for _ in range(2):
        run_command(cluster, "pair", "create", "copy", "--spares=0", option)
    assert "pair copy, replica" in run_command(cluster, "site", "status", "--pair=pair1")
    run_command(cluster, "status", "--wait=30s")
    create_second = ["pair", "create", "second", "--spares=0", option]
    run_command(cluster, *create_second, expected_error="has another site already")
    run_command(cluster, "site", "detach", "--pair=copy", expected_error="is not the source")

    run_command(cluster, "site", "detach", "--pair=pair1")
    run_command(cluster, "site", "promote", "--pair=copy", "--force")
    run_command(cluster, *create_second)
    commit_sale(cluster, 2)
    with cluster.open_connection(dbname="copy") as connection:
        assert connection.execute("SELECT id FROM sales").fetchall() == [(1,)]


def test_distributed_database_is_refused(create_cluster):
    source = create_cluster(pairs=2, spares=0, arguments=["--database=sales"])
    with pytest.raises(RuntimeError, match="distributed databases are not supported"):
        create_cluster(pairs=2, arguments=[f"--replica-of={source.directory}"])
