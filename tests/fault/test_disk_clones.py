"""Block-level clones of both members start in another network with the same addresses."""

import base64
import json
import shutil
from contextlib import suppress

import psycopg
import pytest
from networked_cluster import ETCD_MEMBERS, PAIR_NAME

RECORD_KEY = base64.b64encode(f"/holdfast/pairs/{PAIR_NAME}".encode()).decode()


def read_record(cluster):
    with cluster.network.enter_router():
        response = cluster.call_etcd(ETCD_MEMBERS[0], "/v3/kv/range", {"key": RECORD_KEY})
    return json.loads(base64.b64decode(response["kvs"][0]["value"]))


def start_clones(original, clone):
    """Give `clone` the disks of `original`, and its etcd, which `original` no longer reaches."""
    record, clone_record = read_record(original), read_record(clone)
    original.kill_processes(*ETCD_MEMBERS)
    clone.kill_processes(*[name for name in clone.process_names if name not in ETCD_MEMBERS])
    # A block-level clone has the id of the original directory, which a copy of files lacks.
    clone_members = [clone_record[role] for role in ("primary", "standby")]
    ids_by_name = {member["node_name"]: member["directory_id"] for member in clone_members}
    for role in "primary", "standby":
        record[role]["directory_id"] = ids_by_name[record[role]["node_name"]]
    value = base64.b64encode(json.dumps(record).encode()).decode()
    clone.call_etcd(ETCD_MEMBERS[0], "/v3/kv/put", {"key": RECORD_KEY, "value": value})
    with original.pause_processes(*original.node_names):
        for name in original.node_names:
            directory = clone.directory / "data" / name
            for path in directory.iterdir():
                path.unlink()
            shutil.copytree(original.directory / "data" / name, directory, dirs_exist_ok=True)
    clone.start_processes()


@pytest.mark.xfail(raises=AssertionError, reason="an exact clone cannot be told from a reboot")
def test_clones_and_their_originals_do_not_both_commit(create_networked_cluster):
    clusters = [create_networked_cluster(spares=0) for _ in range(2)]
    clusters[0].open_connection().execute("CREATE TABLE sales (seat int PRIMARY KEY)")
    start_clones(*clusters)
    sale_count = 0
    for cluster in clusters:
        with suppress(psycopg.OperationalError), cluster.open_connection() as connection:
            connection.execute("INSERT INTO sales VALUES (1)")
            sale_count += 1
    assert sale_count <= 1
