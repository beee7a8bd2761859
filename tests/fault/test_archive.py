"""`holdfast archive` and `cluster start --from-archive`."""

import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import timedelta

import pytest
from archive_tools import Archive
from disk_faults import invert_bytes
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import kill_and_restart, kill_nodes, make_case, measure_file_size
from numbered_commits import LIST_ENTRIES, get_time, run_writers
from postgres_tools import query_column
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    run_command,
    run_manual_example,
    wait_for_activity,
    wait_for_last_commit,
)
from s3_server import BUCKET, SECRET_KEY, run_s3_server

MAX_LOSS = timedelta(seconds=2)
LIST_LARGE_ROWS = "SELECT * FROM large ORDER BY key"


@pytest.fixture
def archive(tmp_path):
    return Archive(tmp_path / "archive")


@pytest.fixture
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def s3_archive(archive, s3_server):
    archive.url = f"s3://{BUCKET}/site/archive"
    archive.create_key()
    archive.options.append(f"--s3-config-file={s3_server.config_path}")
    return archive


@pytest.fixture(params=["archive", "s3_archive"])
def any_archive(request):
    return request.getfixturevalue(request.param)


def test_example_of_the_manual(cluster, tmp_path):
    output = run_manual_example("archive.md", cluster, tmp_path / "restored")
    assert output.split()[-3:] == ["180", "(1", "row)"]


def test_restores_are_exact_prefixes_across_takeovers(cluster, any_archive):
    archive = any_archive
    with run_writers(cluster) as commits:
        archive.enable_for(cluster)
        target_times = [get_time()]
        for role in "primary", "spare", "primary":
            commits.wait_for_more()
            target_times.append(get_time() + timedelta(milliseconds=100))
            kill_and_restart(cluster, role)
        kill_nodes(cluster, find_nodes(cluster)[1:2])
        commits.wait_for_more()
        with cluster.pause_node("standby"):
            time.sleep(1)
            target_times.append(get_time())
        cluster.start_processes()
        commits.wait_for_more()
    target_times.append(archive.wait_until_current())

    assert len(archive.list_intervals()) == 1
    assert archive.run_command("verify").returncode == 0
    all_tokens = query_column(cluster.open_connection(), LIST_ENTRIES)
    cluster.stop_processes()
    for target_time in target_times:
        with archive.run_restored_cluster(target_time) as restored:
            tokens = commits.check_restore(restored, target_time, target_time)
        assert tokens == all_tokens[: len(tokens)]


@pytest.mark.parametrize(
    "random_target_count", [make_case(0, is_default=True), make_case(100, is_default=False)]
)
def test_refused_commits_are_never_restored(create_cluster, archive, random_target_count):
    cluster = create_cluster(spares=0)
    archive.enable_for(cluster)
    with run_writers(cluster) as commits:
        start_time = get_time()
        with cluster.pause_node("standby"):
            wait_until(lambda: commits.refused_tokens)
            target_times = [get_time()]
        for _ in range(random_target_count // 20):
            time.sleep(2)
            kill_and_restart(cluster, "primary")
        commits.wait_for_more()
    duration = get_time() - start_time
    target_times += [start_time + duration * random.random() for _ in range(random_target_count)]
    for target_time in [*target_times, archive.wait_until_current()]:
        with archive.run_restored_cluster(target_time) as restored:
            commits.check_restore(restored, target_time, target_time)


@pytest.mark.parametrize("spare_count", [0, 1])
def test_destruction_of_all_nodes_loses_at_most_two_seconds(create_cluster, archive, spare_count):
    cluster = create_cluster(spares=spare_count, has_tls=spare_count == 0)
    archive.enable_for(cluster)
    nodes = cluster.fetch_pair().nodes
    with run_writers(cluster) as commits:
        time.sleep(3)
    destruction_time = get_time()
    kill_nodes(cluster, nodes)
    with archive.run_restored_cluster() as restored:
        commits.check_restore(restored, destruction_time - MAX_LOSS, destruction_time)
        kill_and_restart(restored, "primary")
        commit_sale(restored, 1)


def test_open_and_prepared_transactions_span_a_base_and_a_restart(cluster, archive):
    commit_sale(cluster, 1)
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO sales VALUES (2)")
    archive.enable_for(cluster)
    open_time = get_time()
    connection.execute("PREPARE TRANSACTION 'sale'")
    connection.execute("BEGIN; INSERT INTO sales VALUES (3)")
    kill_nodes(cluster, find_nodes(cluster))
    cluster.start_processes()
    prepared_time = get_time()
    cluster.open_connection().execute("COMMIT PREPARED 'sale'")
    archive.wait_until_current()

    assert archive.restore_sales(open_time) == [1]
    assert archive.restore_sales() == [1, 2]
    with archive.run_restored_cluster(prepared_time) as restored:
        assert list_sales(restored) == [1]
        restored.open_connection().execute("COMMIT PREPARED 'sale'")
        assert list_sales(restored) == [1, 2]


def test_restore_point_excludes_the_rest_of_its_transaction(cluster, archive):
    archive.create_key()
    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    connection = cluster.open_connection()
    name = "before 2/\n"
    query = f"SELECT pg_create_restore_point('{name}'); INSERT INTO sales VALUES (2)"
    [lsn] = query_column(connection, query)
    for argument in f"--target-name={name}", f"--target-lsn={lsn}":
        with archive.run_restored_cluster(arguments=[argument]) as restored:
            assert list_sales(restored) == [1]
    assert r'restore point "before 2/\n"' in archive.run_command("status").stdout
    [point_path] = archive.list_objects("points")
    assert b"before" not in point_path.read_bytes()

    for _ in range(2):
        connection.execute("BEGIN; SELECT pg_create_restore_point('nightly'); ROLLBACK")
    archive.wait_until_current()
    assert "several restore points" in archive.get_restore_error("--target-name=nightly")
    assert "no archived restore point" in archive.get_restore_error("--target-name=absent")
    os.truncate(point_path, point_path.stat().st_size - 1)
    assert str(point_path) in archive.run_command("verify").stderr


def test_restarted_statement_creates_one_restore_point(cluster, archive):
    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    holder = cluster.open_connection()
    holder.execute("SELECT pg_advisory_lock(1)")
    query = "SELECT pg_create_restore_point('once'), pg_advisory_lock(1)"
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(cluster.open_connection().execute, query)
        wait_until(lambda: query_column(holder, "SELECT pid FROM pg_lock_waits"))
        commit_sale(cluster, 2)
        kill_and_restart(cluster, "primary")
        holder.close()
        future.result()
    with archive.run_restored_cluster(arguments=["--target-name=once"]) as restored:
        assert list_sales(restored) == [1]


def test_pg_stat_archiver_follows_an_outage(cluster, archive):
    archive.enable_for(cluster)
    connection = cluster.open_connection()

    def wait_for_condition(condition):
        wait_until(lambda: query_column(connection, f"SELECT {condition} FROM pg_stat_archiver")[0])

    wait_for_condition("archived_count > 0 AND failed_count = 0")
    [name] = query_column(connection, "SELECT last_archived_wal FROM pg_stat_archiver")
    assert name in [path.name for path in archive.list_objects("log")]
    with disconnect_archive(cluster, archive):
        wait_for_condition("failed_count > 0 AND last_failed_time > last_archived_time")
    wait_for_condition("last_archived_time > last_failed_time")


def test_expire_keeps_the_last_base(cluster, archive):
    commit_sale(cluster, 1)
    archive.enable_for(cluster, "--retention=6s")
    cluster.open_connection().execute("SELECT pg_create_restore_point('old')")
    wait_until(lambda: len(archive.list_objects("base")) > 1)
    archive.enable_for(cluster)
    for _ in range(2):
        archive.wait_until_current()
    cluster.stop_processes()
    paths = archive.list_objects("*")
    assert "restore point" in archive.run_command("expire", "--retention=1d").stdout
    assert archive.list_objects("*") == paths
    assert "restore point" not in archive.run_command("expire", "--retention=1ms").stdout
    assert len(archive.list_objects("base")) == 1
    assert archive.restore_sales() == [1]


def test_damaged_objects_are_named(cluster, archive):
    archive.enable_for(cluster)
    for sale_id in range(3):
        commit_sale(cluster, sale_id)
        archive.wait_until_current()
    cluster.stop_processes()
    *_, log_path, last_path = archive.list_objects("log")
    [base_path], [part_path] = archive.list_objects("base"), archive.list_objects("parts")
    damages = [
        lambda path: invert_bytes(path, [path.stat().st_size // 2]),
        lambda path: os.truncate(path, path.stat().st_size - 16),
        lambda path: shutil.copyfile(last_path, path),
    ]
    for path in base_path, part_path, log_path:
        content = path.read_bytes()
        for damage_object in damages if path == base_path else [*damages, os.unlink]:
            damage_object(path)
            result = archive.run_command("verify")
            assert result.returncode == 1 and str(path) in result.stderr
            assert str(path) in archive.get_restore_error()
            path.write_bytes(content)
    assert archive.restore_sales() == [0, 1, 2]


def test_invalid_arguments_are_refused(cluster, archive):
    run_command(cluster, "archive", "enable", "--url=relative", expected_error="expected file://")
    assert str(archive.directory) in archive.get_restore_error()
    early_time = get_time()
    archive.enable_for(cluster)
    for target_time in early_time, get_time() + timedelta(hours=1), "infinity", "-infinity":
        assert "it covers" in archive.get_restore_error(f"--target-time={target_time}")
    assert "it covers" in archive.get_restore_error("--target-lsn=1000000000")
    assert "invalid input syntax" in archive.get_restore_error("--target-time=soon")
    assert "pair1 (id " in archive.get_restore_error("--source=absent")
    for argument, expected_error in [
        (f"--from-archive={archive.url}", "creates a new cluster"),
        ("--target-time=now", "need --from-archive"),
    ]:
        run_command(cluster, "cluster", "start", argument, expected_error=expected_error)


def test_encrypted_archive_needs_its_key(cluster, archive):
    archive.create_key()
    archive.enable_for(cluster)
    assert not any(b"pair1" in path.read_bytes() for path in archive.list_objects("*"))
    assert archive.run_command("verify").returncode == 0
    archive.key_path.write_text("another key".ljust(32))
    assert "encrypted with another key" in archive.get_restore_error()
    archive.key_path.write_text("short")
    assert "at least 32 bytes" in archive.get_restore_error()
    archive.key_path.chmod(0o644)
    assert "chmod 600" in archive.get_restore_error()
    run_command(cluster, "archive", "enable", "--url", archive.url, expected_error="--key-file")


def test_s3_errors_name_their_cause(cluster, s3_archive, s3_server):
    s3_archive.enable_for(cluster)
    # These precede the timeline, which is then on the second page of a listing.
    for number in range(1100):
        s3_server.put_object(f"site/archive/0-{number}", b"other")
    assert len(s3_archive.list_intervals()) == 1

    config = s3_server.config_path.read_text()
    for old_text, new_text, expected_error in [
        (SECRET_KEY, SECRET_KEY + "x", "403 SignatureDoesNotMatch"),
        ("ca_bundle", "# ca_bundle", "certificate"),
        ("aws_secret_access_key =", "", "line 4"),
        ("endpoint_url", "# endpoint_url", "lacks endpoint_url"),
        ("https://", "ftp://", "endpoint_url must be"),
    ]:
        s3_server.config_path.write_text(config.replace(old_text, new_text))
        error = s3_archive.get_restore_error()
        assert expected_error in error and SECRET_KEY not in error
    s3_server.config_path.write_text(config)
    s3_archive.url = "s3://absent"
    assert "NoSuchBucket" in s3_archive.get_restore_error()
    s3_archive.options.pop(0)
    assert "needs --key-file" in s3_archive.get_restore_error()


def test_hung_s3_server_delays_neither_commits_nor_a_stop(cluster, s3_archive, s3_server):
    table = LargeTable(cluster, size_mib=20)
    s3_archive.enable_for(cluster)
    s3_server.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: cluster.find_node("primary").fetch_status()["archive"]["lag_s"] > 2)
    start_time = get_time()
    commit_sale(cluster, 1)
    cluster.stop_processes()
    assert get_time() - start_time < timedelta(seconds=4)
    cluster.start_processes()
    s3_server.process.send_signal(signal.SIGCONT)
    s3_archive.wait_until_current()
    assert len(s3_archive.list_intervals()) == 1
    with s3_archive.run_restored_cluster() as restored:
        assert list_sales(restored) == [1]
        table.check_rows(restored.open_connection().execute(LIST_LARGE_ROWS).fetchall())


@contextmanager
def disconnect_archive(cluster, archive):
    hidden_directory = archive.directory.rename(archive.directory.with_name("hidden"))
    for node in find_nodes(cluster):
        wait_until(lambda: str(archive.directory) in node.fetch_status()["archive"]["error"])
    yield
    for node in find_nodes(cluster):
        wait_until(lambda: node.fetch_status()["archive"]["lag_s"] > 1)
    hidden_directory.rename(archive.directory)


def test_outage_leaves_a_gap_only_beyond_the_backlog_limit(cluster, archive):
    cluster.restart_with_node_options(checkpoint_wal_size="8MB", max_archive_backlog="64MB")
    table = LargeTable(cluster, size_mib=20)
    archive.enable_for(cluster)
    with disconnect_archive(cluster, archive):
        commit_sale(cluster, 1)
        outage_time = get_time()
        for letter in "ab":
            table.rewrite_payloads(letter)
    archive.wait_until_current()
    assert len(archive.list_intervals()) == 1

    with disconnect_archive(cluster, archive):
        commit_sale(cluster, 2)
        gap_time = get_time()
        for letter in "cdefghijklmn":
            table.rewrite_payloads(letter)
        for node in find_nodes(cluster):
            wait_until(lambda: measure_file_size(node, "wal*") < 200 << 20)
    archive.wait_until_current()
    assert len(archive.list_intervals()) == 2
    assert archive.run_command("verify").returncode == 0
    assert "it covers" in archive.get_restore_error(f"--target-time={gap_time}")
    assert archive.restore_sales(outage_time) == [1]
    with archive.run_restored_cluster() as restored:
        assert list_sales(restored) == [1, 2]
        table.check_rows(restored.open_connection().execute(LIST_LARGE_ROWS).fetchall())
    for node in find_nodes(cluster):
        wait_until(lambda: node.fetch_status()["archive"]["lag_s"] < 1)


def test_forced_promotion_starts_a_timeline(cluster, archive):
    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    early_time = archive.wait_until_current()
    primary, standby, spare = find_nodes(cluster)
    wait_for_last_commit(cluster, spare)
    kill_nodes(cluster, [primary, standby])
    wait_for_activity(spare, "waiting for a primary")
    run_command(cluster, "promote", "--force", "--in-doubt=discard")
    cluster.start_processes()
    commit_sale(cluster, 2)
    archive.wait_until_current()

    assert len(list(archive.directory.glob("*/base"))) == 2
    assert archive.restore_sales(early_time) == [1]
    assert archive.restore_sales() == [1, 2]


def test_old_objects_expire_until_archiving_is_disabled(cluster, any_archive):
    archive = any_archive
    commit_sale(cluster, 1)
    archive.enable_for(cluster, "--retention=2s")
    early_time = get_time()
    early_paths = archive.list_objects("*")
    wait_until(lambda: any(start_time > early_time for start_time, _ in archive.list_intervals()))
    wait_until(lambda: not any(path.exists() for path in early_paths))
    run_command(cluster, "archive", "disable")
    for node in find_nodes(cluster):
        wait_until(lambda: node.fetch_status()["archive"]["url"] == "")
    commit_sale(cluster, 2)
    time.sleep(2)

    assert archive.run_command("verify").returncode == 0
    [(start_time, end_time)] = archive.list_intervals()
    assert end_time - start_time >= timedelta(seconds=2)
    assert archive.restore_sales(start_time) == archive.restore_sales() == [1]


def test_pairs_share_an_archive(create_cluster, archive):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    for index in range(2):
        cluster.open_connection(index).execute(f"CREATE TABLE sales AS SELECT {index} AS id")
        archive.enable_for(cluster, f"--pair=pair{index + 1}")
    cluster.stop_processes()
    with archive.run_restored_cluster(pairs=2) as restored:
        for index in range(2):
            assert query_column(restored.open_connection(index), "SELECT id FROM sales") == [index]
    with archive.run_restored_cluster(arguments=["--source=pair2"]) as restored:
        assert list_sales(restored) == [1]
        archive.enable_for(restored)
    assert "2 archived pairs match" in archive.get_restore_error("--source=pair1")
