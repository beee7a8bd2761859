"""The record that a released version kept in etcd moves to the pair's voters."""

import json
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pytest
from false_notices import check_false_notice_is_ignored
from holdfast_tools.cluster import wait_until
from holdfast_tools.ports import HOST, reserve_ports
from node_tools import start_without_waiting
from postgres_tools import query_value
from recovery_tools import run_command, wait_for_activity, wait_for_promotion
from released_cluster import RELEASE_DIRECTORIES, has_record_in_etcd, install_released_cluster
from released_data import (
    COMPATIBILITY_DIRECTORY,
    DIRECTORY_KEY,
    PAIR_KEY,
    read_etcd_value,
    write_etcd_value,
)

# The releases that kept a pair's record in etcd.
RELEASES = pytest.mark.parametrize(
    "release",
    [path for path in RELEASE_DIRECTORIES if has_record_in_etcd(path)],
    ids=lambda path: path.name,
)


@pytest.fixture
def records(release):
    return json.loads((release / "etcd.json").read_text())


def check_seats(cluster):
    assert query_value(cluster.open_connection(), "SELECT count(*) FROM seats") == 1760


@RELEASES
@pytest.mark.parametrize("has_snapshot", [False, True])
def test_upgraded_pair_no_longer_depends_on_etcd(
    create_cluster, release, records, has_snapshot, tmp_path
):
    cluster = install_released_cluster(create_cluster, release, records)
    shutil.copytree(cluster.directory / "data/etcd", tmp_path / "etcd")
    cluster.start_processes()
    record = json.loads(read_etcd_value(cluster, PAIR_KEY))
    assert (record["format_version"], len(record["voters"])) == (2, 5)
    [pair] = json.loads(run_command(cluster, "status", "--json"))["pairs"]
    assert pair["pending_voters"] == []
    cluster.open_connection().execute("CREATE TABLE upgrades AS SELECT 1 AS count")

    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data/etcd")
    if has_snapshot:
        shutil.move(tmp_path / "etcd", cluster.directory / "data/etcd")
    cluster.start_processes()
    assert query_value(cluster.open_connection(), "TABLE upgrades") == 1
    check_seats(cluster)


@RELEASES
def test_unsigned_notice_does_not_stop_an_upgraded_pair(create_cluster, release, records):
    cluster = install_released_cluster(create_cluster, release, records)
    cluster.start_processes()
    check_false_notice_is_ignored(cluster, is_promotion=False)


class ReleasedStatusHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"name": "other", "release": "0.2.0", "role": "spare"}')


@RELEASES
def test_upgrade_waits_until_every_released_node_has_stopped(create_cluster, release, records):
    with reserve_ports(1) as port:
        directory = json.loads(records[DIRECTORY_KEY])
        address = f"{HOST}:{port}"
        other_fields = {"machine": "other", "peer_address": address, "status_address": address}
        directory["nodes"]["other"] = directory["nodes"]["pair1-node1"] | other_fields
        records[DIRECTORY_KEY] = json.dumps(directory)
        cluster = install_released_cluster(create_cluster, release, records)
        server = ThreadingHTTPServer((HOST, port), ReleasedStatusHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with start_without_waiting(cluster):
            with server:
                for node in cluster.fetch_pair().nodes:
                    wait_for_activity(node, "waits for node other to stop")
                assert json.loads(read_etcd_value(cluster, PAIR_KEY))["format_version"] == 1
                server.shutdown()
            for node in cluster.fetch_pair().nodes:
                wait_for_activity(node, "which may have later commits")
            run_command(cluster, "confirm-recovery")
            check_seats(cluster)


@RELEASES
def test_status_waits_for_a_pair_whose_nodes_have_not_started(create_cluster, release, records):
    directory = json.loads(records[DIRECTORY_KEY])
    directory["pairs"]["sales"] = directory["pairs"]["pair1"]
    cluster = install_released_cluster(
        create_cluster, release, records | {DIRECTORY_KEY: json.dumps(directory)}
    )
    cluster.start_processes()
    write_etcd_value(
        cluster, "/holdfast/pairs/sales", json.dumps(json.loads(records[PAIR_KEY]) | {"data_id": 7})
    )
    run_command(cluster, "status", "--wait", "1s", expected_error="not ready after 1s: sales")


def test_record_that_is_older_than_the_logs_gives_no_role(create_cluster):
    release = COMPATIBILITY_DIRECTORY / "catalogs/13ff551"  # Its pair has had a takeover.
    records = json.loads((release / "etcd.json").read_text())
    outdated_fields = {"epoch": 2, "start_epoch": 1, "start_lsn": 1, "published_lsn": 0}
    records[PAIR_KEY] = json.dumps(json.loads(records[PAIR_KEY]) | outdated_fields)
    cluster = install_released_cluster(create_cluster, release, records)
    with start_without_waiting(cluster) as start_command:
        wait_for_activity(cluster.fetch_pair().nodes[1], "cannot recover")
        wait_for_promotion(cluster, "--in-doubt=keep")
        assert start_command.wait(30) == 0


@RELEASES
def test_upgrade_on_two_machines_waits_and_changes_nothing(create_cluster, release, records):
    cluster = install_released_cluster(create_cluster, release, records)
    template = (
        (cluster.directory / "config/admin.toml").read_text().replace("administrator", "node")
    )
    for number, arbiter in enumerate(cluster.list_arbiters(), 2):
        options = {
            "name": f"other{number}",
            "machine": "pair1-node1",
            "data_dir": arbiter.data_directory,
            "peer_address": f"127.0.0.{number}:{cluster.port + 1}",
            "status_address": arbiter.status_address,
        }
        lines = "".join(f'{key} = "{value}"\n' for key, value in options.items())
        (cluster.directory / f"config/{arbiter.name}.toml").write_text(template + lines)
    with start_without_waiting(cluster):
        log_path = cluster.directory / "logs/pair1-node1.log"
        wait_until(lambda: "waits for a voter on a third machine" in log_path.read_text())
        run_command(cluster, "status", "--wait", "1s", expected_error="not ready after 1s: pair1")
        with pytest.raises(psycopg.OperationalError, match="timeout expired"):
            cluster.open_connection(connect_timeout=2)
        assert json.loads(read_etcd_value(cluster, PAIR_KEY))["format_version"] == 1
