"""A restore takes exactly the pair, the timeline and the position that were asked for."""

import re
import shutil

import pytest
from archive_tools import Archive
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes, start_without_waiting
from postgres_tools import query_value
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    run_command,
    wait_for_durable_commit,
    wait_for_promotion,
)


@pytest.fixture
def archive(tmp_path):
    return Archive(tmp_path / "archive")


def list_source_ids(archive):
    return set(re.findall(r"\(id (\w+)\)", archive.run_command("status").stdout))


def restore_sales(archive, *arguments):
    with archive.run_restored_cluster(arguments=arguments) as restored:
        return list_sales(restored)


def test_pairs_of_two_sites_are_different_sources(create_cluster, archive):
    source = create_cluster(spares=0)
    commit_sale(source, 1)
    archive.enable_for(source)
    [source_id] = list_source_ids(archive)
    copy = create_cluster(spares=0, arguments=[f"--replica-of={source.directory}"])
    run_command(source, "site", "detach")
    run_command(copy, "site", "promote", "--force")
    commit_sale(source, 2)
    archive.wait_until_current()
    source.stop_processes()

    commit_sale(copy, 3)
    archive.enable_for(copy, "--retention=1s")
    [copy_id] = list_source_ids(archive) - {source_id}
    first_bases = set(archive.list_objects("base"))
    wait_until(lambda: len(first_bases - set(archive.list_objects("base"))) > 0)
    copy.stop_processes()
    assert archive.run_command("expire", "--retention=1ms").returncode == 0
    first_origin, second_origin = archive.directory.glob("*/origin")
    first_origin.unlink()
    second_origin.write_bytes(b"damaged")
    error = archive.get_restore_error()
    assert source_id in error and copy_id in error
    assert restore_sales(archive, f"--source={source_id}") == [1, 2]
    assert restore_sales(archive, f"--source={copy_id}") == [1, 3]


def test_lsn_of_two_timelines_needs_a_choice(cluster, archive):
    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    *members, spare = find_nodes(cluster)
    wait_for_durable_commit(cluster, spare)
    kill_nodes(cluster, [spare])
    for sale_id in range(100, 200):
        commit_sale(cluster, sale_id)
    lsn = query_value(cluster.open_connection(), "SELECT pg_current_wal_lsn()::text")
    archive.wait_until_current()
    kill_nodes(cluster, members)
    for node in members:
        shutil.rmtree(node.data_directory)
    with start_without_waiting(cluster):
        wait_for_promotion(cluster, "--in-doubt=keep")
    cluster.start_processes()
    archive.wait_until_current()
    connection = cluster.open_connection()
    while query_value(connection, f"SELECT pg_current_wal_lsn() <= '{lsn}'"):
        connection.execute("INSERT INTO sales SELECT min(id) - 1 FROM sales")
    archive.wait_until_current()

    assert "--timeline: 0 (" in archive.get_restore_error(f"--target-lsn={lsn}")
    assert " on timeline 0\n" in archive.run_command("status").stdout
    assert "has no timeline 7" in archive.get_restore_error("--timeline=7")
    assert restore_sales(archive, f"--target-lsn={lsn}", "--timeline=0") == [1, *range(100, 200)]


def test_printed_position_is_not_read_as_a_pg_lsn(archive):
    error = archive.get_restore_error("--target-lsn=2/45526")
    assert "pass 45526 if it is a position" in error and "32769 if it is a pg_lsn" in error


def test_printed_position_that_is_also_the_end_of_a_frame_is_refused(cluster, archive):
    archive.enable_for(cluster)
    assert "pass 40000 if it is a position" in archive.get_restore_error("--target-lsn=2/040000")
    assert "pass 40000 if it is a position" in archive.get_restore_error("--target-lsn=2/40000")


def test_position_among_the_commits_of_a_frame_is_refused(archive):
    assert "pass 40 to omit them, or 41 to" in archive.get_restore_error("--target-lsn=0/A20001")


def test_damaged_object_fails_only_the_restore_of_its_pair(create_cluster, archive):
    cluster = create_cluster(pairs=2, spares=0)
    commit_sale(cluster, 1)
    archive.enable_for(cluster, "--pair=pair2")
    archive.wait_until_current()
    [directory] = archive.directory.glob("*-*")
    archive.enable_for(cluster, "--pair=pair1")
    cluster.stop_processes()
    path = max(path for path in directory.glob("log/**/*") if path.is_file())
    path.write_bytes(path.read_bytes()[:20])
    assert restore_sales(archive, "--source=pair1") == [1]
    assert path.name in archive.get_restore_error("--source=pair2")
