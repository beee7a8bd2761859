"""`holdfast backup`, `verify-backup`, `restore` and `cluster start --restore`."""

import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from disk_faults import damage_cold_page, invert_bytes
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from large_table import LargeTable
from networked_cluster import GATEWAYS
from node_tools import promote_node
from postgres_tools import query_column
from recovery_tools import commit_sale, list_sales, run_command, run_nodes, wait_for_activity

WRITER_COUNT = 4


def take_backup(cluster, path, *arguments):
    return run_holdfast("backup", "--data-dir", cluster.directory, "--output", path, *arguments)


@contextmanager
def run_writers(cluster, pair_index):
    """Writer w commits rows (w, 1), (w, 2), ... and their count. Yields the acknowledged counts."""
    with cluster.open_connection(pair_index) as connection:
        connection.execute(
            f"""CREATE TABLE entries (writer int, number int, PRIMARY KEY (writer, number));
                CREATE TABLE totals (writer int PRIMARY KEY, entry_count int);
                INSERT INTO totals SELECT generate_series(0, {WRITER_COUNT - 1}), 0"""
        )
    entry_counts = [0] * WRITER_COUNT
    stop_event = threading.Event()

    def write_entries(writer):
        with cluster.open_connection(pair_index) as connection:
            while not stop_event.is_set():
                row = [entry_counts[writer] + 1, writer]
                with connection.transaction():
                    connection.execute("INSERT INTO entries (number, writer) VALUES (%s, %s)", row)
                    connection.execute("UPDATE totals SET entry_count = %s WHERE writer = %s", row)
                entry_counts[writer] += 1

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        futures = [pool.submit(write_entries, writer) for writer in range(WRITER_COUNT)]
        try:
            wait_until(lambda: min(entry_counts) >= 20)
            yield entry_counts
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_backup_under_load_restores_into_a_new_cluster(create_cluster, tmp_path):
    cluster = create_cluster(pairs=2, buffer_pool="16MB")
    cluster.restart_with_node_options(checkpoint_wal_size="8MB")
    table = LargeTable(cluster, size_mib=20)
    table.rewrite_payloads("y")
    open_connection = cluster.open_connection()
    open_connection.execute("BEGIN")
    open_connection.execute("CREATE TABLE uncommitted (id int)")
    open_connection.execute("UPDATE large SET version = -1")
    paths = [tmp_path / "pair1.backup", tmp_path / "pair2.backup"]
    with run_writers(cluster, 0) as entry_counts:
        min_counts = list(entry_counts)
        result = take_backup(cluster, paths[0], "--pair", "pair1")
        max_counts = [count + 1 for count in entry_counts]
    assert result.returncode == 0, result.stderr
    assert f"taken from node {cluster.find_node('spare').name}" in result.stdout
    assert "(100%)" in result.stderr
    assert paths[0].stat().st_mode & 0o777 == 0o600
    standby = cluster.find_node("standby", 1)
    assert take_backup(cluster, paths[1], "--pair=pair2", "--node", standby.name).returncode == 0
    assert sorted(tmp_path.iterdir()) == paths
    open_connection.execute("COMMIT")

    # The pairs exchange their names.
    backups = [f"pair2={paths[0]}", f"pair1={paths[1]}"]
    restored = create_cluster(pairs=2, buffer_pool="16MB", backups=backups)
    assert restored.uri.split("@")[0] != cluster.uri.split("@")[0]
    with pytest.raises(psycopg.errors.UndefinedTable):
        restored.open_connection(0).execute("SELECT * FROM large")
    restored.kill_node("primary", 1)
    connection = restored.open_connection(1)
    table.check_rows(connection.execute("SELECT * FROM large ORDER BY key").fetchall())
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("SELECT * FROM uncommitted")
    totals = connection.execute("SELECT * FROM totals ORDER BY writer").fetchall()
    assert len(totals) == WRITER_COUNT
    for writer, count in totals:
        assert min_counts[writer] <= count <= max_counts[writer]
    assert connection.execute("SELECT * FROM entries ORDER BY writer, number").fetchall() == [
        (writer, number + 1) for writer, count in totals for number in range(count)
    ]
    assert connection.execute("UPDATE large SET version = 2 WHERE key = 0").rowcount == 1


def test_backups_are_matched_by_their_headers_and_not_by_their_order(create_cluster, tmp_path):
    options = {"pairs": 3, "spares": 0, "buffer_pool": "16MB"}
    cluster = create_cluster(**options)
    for index in range(3):
        with cluster.open_connection(index) as connection:
            connection.execute(f"CREATE TABLE origin AS SELECT {index} AS pair_index")
    run_command(cluster, "backup", "--pair=pair1", "--output", tmp_path / "pair1")
    run_command(cluster, "backup", "--pair=pair3", "--output", tmp_path / "pair3")
    run_command(cluster, "pair", "rename", "pair2", "sales", "--force")
    run_command(cluster, "backup", "--pair=sales", "--output", tmp_path / "sales")
    cluster.stop_processes()

    def restore_backups(*names):
        return create_cluster(**options, backups=[tmp_path / name for name in names])

    with pytest.raises(RuntimeError, match="are both backups for pair1; name the pair"):
        restore_backups("pair1", "pair3", "pair1")
    with pytest.raises(RuntimeError, match="match no pair of this cluster"):
        restore_backups("pair1", "sales", "sales")
    restored = restore_backups("sales", "pair3", "pair1")
    for index in range(3):
        assert query_column(restored.open_connection(index), "TABLE origin") == [index]


def test_backup_is_written_to_standard_output(cluster, create_cluster, tmp_path):
    commit_sale(cluster, 1)
    command = [HOLDFAST_PROGRAM, "backup", "--data-dir", cluster.directory, "--output=-"]
    content = subprocess.check_output(command, cwd=tmp_path)
    assert list(tmp_path.iterdir()) == []
    (tmp_path / "backup").write_bytes(content)
    assert list_sales(create_cluster(backups=[tmp_path / "backup"], spares=0)) == [1]


def test_restore_creates_the_first_node_of_a_new_pair(create_cluster, tmp_path):
    cluster = create_cluster(spares=0, buffer_pool="16MB")
    table = LargeTable(cluster, size_mib=2)
    path = tmp_path / "backup"
    assert cluster.find_node("standby").name in take_backup(cluster, path).stdout
    table.rewrite_payloads("z")
    cluster.kill_node("standby")
    primary = cluster.find_node("primary")
    wait_until(lambda: primary.fetch_status()["standby"] is None)
    assert primary.name in take_backup(cluster, path).stdout

    cluster.stop_processes()
    result = run_holdfast("restore", "--input", path, "--node-dir", primary.data_directory)
    assert result.returncode == 1 and "a restore never replaces data" in result.stderr
    shutil.rmtree(cluster.directory / "data")
    result = run_holdfast("restore", "--input", path, "--node-dir", primary.data_directory)
    assert result.returncode == 0, result.stderr
    cluster.start_processes()
    table.check_content()
    promote_node(cluster, cluster.find_node("standby"))
    table.check_content()

    result = run_holdfast("cluster", "start", "--data-dir", cluster.directory, "--restore", path)
    assert result.returncode == 1 and "--restore creates a new cluster" in result.stderr


def test_damaged_backup_is_refused(create_cluster, tmp_path):
    cluster = create_cluster(spares=0, buffer_pool="16MB", has_tls=True)
    LargeTable(cluster, size_mib=2)
    intact_path, path = tmp_path / "intact", tmp_path / "damaged"
    assert take_backup(cluster, intact_path).returncode == 0
    assert "holds pair pair1" in run_holdfast("verify-backup", "--input", intact_path).stdout
    size = intact_path.stat().st_size

    for damage_file, expected_message in [
        (lambda: os.truncate(path, size // 2), f"it ends at offset {size // 2}"),
        (lambda: os.truncate(path, size - 1), "it is truncated"),
        (lambda: os.truncate(path, size + 1), "more bytes follow"),
        (lambda: invert_bytes(path, [size // 2]), "checksum mismatch"),
        (lambda: path.write_text("CREATE TABLE other (id int)"), "not a Holdfast backup"),
    ]:
        shutil.copy(intact_path, path)
        damage_file()
        for arguments in [
            ["verify-backup", "--input", path],
            ["restore", "--input", path, "--node-dir", tmp_path / "node"],
        ]:
            result = run_holdfast(*arguments)
            assert result.returncode == 1 and expected_message in result.stderr
        assert sorted(tmp_path.iterdir()) == [path, intact_path]

    with pytest.raises(RuntimeError, match="not a Holdfast backup"):
        create_cluster(backups=[path])


def test_failed_backup_leaves_the_previous_file(create_cluster, tmp_path):
    cluster = create_cluster(buffer_pool="8MB")
    LargeTable(cluster, size_mib=10)
    load_lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    cluster.restart_with_node_options()
    spare = cluster.find_node("spare")
    wait_until(lambda: spare.fetch_status()["stream"]["checkpoint_lsn"] >= load_lsn)
    wait_until(lambda: spare.fetch_status()["verification_count"] == 1)
    path = tmp_path / "backup"
    path.write_text("previous")

    damage_cold_page(Path(spare.data_directory))
    result = take_backup(cluster, path)
    assert result.returncode == 1 and f"the backup from node {spare.name} failed" in result.stderr
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "previous"


def test_reads_a_backup_from_standard_input(cluster, tmp_path):
    path = tmp_path / "pair1.backup"
    assert take_backup(cluster, path).returncode == 0
    command = [HOLDFAST_PROGRAM, "restore", "--input=-", "--node-dir", tmp_path / "node"]
    result = subprocess.run(command, input=path.read_bytes(), capture_output=True, check=True)
    assert b"restored pair pair1" in result.stderr


def test_deposed_primary_sends_no_backup(networked_cluster, tmp_path):
    cluster = networked_cluster
    old_name = cluster.find_node("primary").name
    cluster.network.set_dropped_links(cluster.list_isolating_links(old_name, [GATEWAYS[1]]))
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (seat int)")
    assert cluster.fetch_node_status(old_name)["role"] == "primary"

    # The command reaches etcd and the deposed primary, but no node of the current epoch.
    other_names = [name for name in cluster.node_names if name != old_name]
    command = [HOLDFAST_PROGRAM, "backup", "--output", tmp_path / "backup"]
    command += cluster.list_common_options("administrator-local")
    with cluster.pause_processes(*other_names), cluster.network.enter_host(GATEWAYS[1]):
        result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    assert result.returncode == 1 and "in the current epoch" in result.stderr
    assert "no reply from" in result.stderr


def rename_administrator(cluster, old_name="holdfast", new_name="dba"):
    cluster.stop_processes()
    for path in cluster.directory.glob("config/pair1-node?.toml"):
        path.write_text(path.read_text().replace(f'user = "{old_name}"', f'user = "{new_name}"'))
    cluster.start_processes()


def test_administrator_gets_the_default_privileges_of_the_role_that_it_hides(cluster):
    cluster.open_connection().execute(
        """CREATE USER dba PASSWORD 'secret'; CREATE USER app PASSWORD 'secret';
        ALTER SCHEMA public OWNER TO dba;
        ALTER DEFAULT PRIVILEGES FOR ROLE dba GRANT SELECT ON TABLES TO app, holdfast"""
    )
    rename_administrator(cluster)
    with cluster.open_connection(user="dba") as connection:
        connection.execute("CREATE TABLE seats ()")
        query = "SELECT has_table_privilege('app', 'seats', 'select')"
        assert query_column(connection, query) == [True]
        connection.execute("ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO app")
        listing = "SELECT defaclacl::text LIKE '%app=ar/dba%' FROM pg_default_acl"
        assert query_column(connection, listing) == [True]
        connection.execute(
            """ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM app;
            DROP TABLE seats; CREATE TABLE seats ()"""
        )
        assert query_column(connection, query) == [False]
        assert query_column(connection, listing) == []


def test_new_role_gets_no_default_privileges_of_the_former_administrator(cluster):
    cluster.open_connection().execute(
        """CREATE USER owner SUPERUSER PASSWORD 'secret';
        ALTER DEFAULT PRIVILEGES FOR ROLE owner GRANT SELECT ON TABLES TO holdfast"""
    )
    rename_administrator(cluster)
    with cluster.open_connection(user="owner", password="secret") as connection:
        connection.execute("CREATE USER holdfast PASSWORD 'secret'; CREATE TABLE seats ()")
        query = "SELECT has_table_privilege('holdfast', 'seats', 'select')"
        assert query_column(connection, query) == [False]


def test_default_privileges_of_the_former_administrator_are_not_applied_or_listed(cluster):
    cluster.open_connection().execute(
        """CREATE USER owner SUPERUSER PASSWORD 'secret'; CREATE USER dba;
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON SEQUENCES TO dba;
        ALTER DEFAULT PRIVILEGES FOR ROLE owner GRANT SELECT ON TABLES TO holdfast, PUBLIC;
        ALTER DEFAULT PRIVILEGES FOR ROLE owner GRANT USAGE ON SCHEMAS TO holdfast"""
    )
    rename_administrator(cluster)
    with cluster.open_connection(user="owner", password="secret") as connection:
        connection.execute("CREATE TABLE seats (); CREATE SCHEMA rail")
        query = "SELECT has_table_privilege('public', 'seats', 'select')"
        assert query_column(connection, query) == [True]
        listing = "SELECT defaclacl[2:]::text FROM pg_default_acl"
        assert query_column(connection, listing) == ["{=r/owner}"]


def test_hidden_role_gets_no_default_privileges_of_the_administrator(cluster):
    cluster.open_connection().execute(
        "CREATE USER owner SUPERUSER PASSWORD 'secret'; CREATE USER dba"
    )
    rename_administrator(cluster)
    with cluster.open_connection(user="owner", password="secret") as connection:
        connection.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO dba")
    rename_administrator(cluster, old_name="dba", new_name="holdfast")
    with cluster.open_connection(user="owner", password="secret") as connection:
        connection.execute("CREATE TABLE seats ()")
        query = "SELECT has_table_privilege('dba', 'seats', 'select')"
        assert query_column(connection, query) == [False]


def test_administrator_hides_a_stored_role_with_its_name(cluster):
    cluster.open_connection().execute(
        """CREATE USER dba PASSWORD 'secret'; ALTER SCHEMA public OWNER TO dba;
        ALTER ROLE dba SET lock_timeout = '1s'; ALTER ROLE ALL SET lock_timeout = '2s';
        CREATE TYPE state AS ENUM ('held'); CREATE TABLE seats (seat_state state)"""
    )
    rename_administrator(cluster)
    with cluster.open_connection(user="dba") as connection:
        assert query_column(connection, "SELECT rolname FROM pg_roles") == ["dba"]
        role_ids = """SELECT nspowner FROM pg_namespace UNION SELECT relowner FROM pg_class
            UNION SELECT typowner FROM pg_type UNION SELECT setrole FROM pg_db_role_setting"""
        expected_ids = {0, *query_column(connection, "SELECT oid FROM pg_roles")}
        assert set(query_column(connection, role_ids)) == expected_ids


def test_backup_is_restored_into_a_retired_node(create_cluster, tmp_path):
    cluster = create_cluster(pool_nodes=2, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="1s")
    commit_sale(cluster, 1)
    take_backup(cluster, tmp_path / "backup").check_returncode()
    spare = cluster.kill_node("spare")
    wait_until(lambda: spare.name in run_command(cluster, "pool", "list"))
    shutil.rmtree(spare.data_directory)
    run_holdfast(
        "restore", "--input", tmp_path / "backup", "--node-dir", spare.data_directory
    ).check_returncode()
    pool_rows = run_command(cluster, "pool", "list").splitlines()
    (empty_name,) = (row.split()[0] for row in pool_rows if "unassigned" in row)

    with run_nodes(cluster, [spare]):
        wait_for_activity(spare, "")
        run_command(cluster, "pair", "create", "copy", "--nodes", spare.name, empty_name)
        cluster.uris = [cluster.uri.replace("/pair1", "/copy")]
        assert list_sales(cluster) == [1]


def test_backup_asks_again_after_a_takeover(create_cluster, tmp_path):
    cluster = create_cluster(buffer_pool="16MB")
    # The command's first question reaches the standby before it takes over.
    cluster.restart_with_node_options(failure_timeout="1s")
    commit_sale(cluster, 1)
    with cluster.pause_node("primary"):
        result = take_backup(cluster, tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    assert list_sales(create_cluster(backups=[tmp_path / "backup"], spares=0)) == [1]
