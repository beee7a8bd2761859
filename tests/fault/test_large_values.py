"""Values that travel in fragments arrive whole, through a takeover and a restart."""

import hashlib
import random
import threading

import pytest
from holdfast_tools.cluster import run_cluster, wait_until
from postgres_tools import query_column, start_call


@pytest.mark.parametrize("has_tls", [False, True])
def test_concurrent_large_values_survive_a_takeover_and_a_restart(tmp_path, has_tls):
    is_finished = threading.Event()
    digests = []

    def insert_values(seed):
        generator = random.Random(seed)
        cursor = cluster.open_connection().cursor(binary=seed % 2 == 0)
        while not is_finished.is_set():
            value = generator.randbytes(generator.randrange(500_000, 3_000_000))
            cursor.execute("INSERT INTO files VALUES (%b) RETURNING content", [value])
            digest = hashlib.md5(value).hexdigest()
            assert hashlib.md5(cursor.fetchone()[0]).hexdigest() == digest
            digests.append(digest)

    def wait_for_inserts():
        expected_count = len(digests) + 12
        wait_until(lambda: len(digests) >= expected_count or any(call.done() for call in writers))

    with run_cluster(tmp_path, has_tls=has_tls) as cluster:
        cluster.open_connection().execute("CREATE TABLE files (content bytea)")
        writers = [start_call(insert_values, seed) for seed in range(3)]
        try:
            wait_for_inserts()
            cluster.kill_node("primary")
            wait_for_inserts()
        finally:
            is_finished.set()
        for writer in writers:
            writer.result()
        cluster.stop_processes()
        cluster.start_processes()
        stored_digests = query_column(cluster.open_connection(), "SELECT md5(content) FROM files")
        assert sorted(stored_digests) == sorted(digests)
