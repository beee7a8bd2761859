"""The migration of a released catalog, and the definitions that it refuses."""

import lzma
import shutil
import subprocess

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from node_tools import kill_and_restart
from postgres_tools import query_value, run_tool
from released_data import COMPATIBILITY_DIRECTORY

REFUSED_DEFINITIONS = [
    "public.joined_time: view joined_time",
    "public.laps: check constraint laps_length_check",
    "public.lines: view lines",
    "public.runs: generated column is_late",
    "public.slots: index late_slots",
    "public.stations: index stations_upper_idx",
    "public.stops: default arrival",
    "public.stops: default sale_start",
]
LIST_QUERY = """SELECT format('%s.%s: %s %s', schema_name, relation_name, kind, name)
    FROM holdfast_refused_definitions"""
EVALUATIONS = [
    "SELECT FROM joined_time",
    "SELECT FROM line_count",
    "INSERT INTO laps VALUES (3, '00:01')",
    "INSERT INTO runs VALUES (2, '09:00')",
    "INSERT INTO slots VALUES (3, '12:00')",
    "INSERT INTO stations VALUES ('west')",
    "INSERT INTO stops (id, sale_start) VALUES (3, now())",
    "INSERT INTO stops (id, arrival) VALUES (4, '08:00')",
]
REPAIRS = """
    DROP VIEW joined_time; CREATE VIEW joined_time AS SELECT;
    CREATE OR REPLACE VIEW lines AS SELECT id, code ~ 'a.b' AS is_match FROM stops;
    ALTER TABLE laps DROP CONSTRAINT laps_length_check, ADD CHECK (length < '10:30:00.5');
    ALTER TABLE runs DROP is_late, ADD is_late bool GENERATED ALWAYS AS (start > '10:30') STORED;
    DROP INDEX late_slots; CREATE UNIQUE INDEX ON slots (id) WHERE start > '10:30:00.5';
    DROP INDEX stations_upper_idx; CREATE UNIQUE INDEX ON stations (upper(NULLIF(name, '')));
    ALTER TABLE stops ALTER arrival SET DEFAULT '10:30:00.5', ALTER sale_start DROP DEFAULT"""


def unpack_backup(name, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(lzma.decompress((COMPATIBILITY_DIRECTORY / name / "backup.xz").read_bytes()))
    return path


@pytest.fixture
def cluster(create_cluster, tmp_path):
    backup_path = unpack_backup("definitions/mixed", tmp_path)
    return create_cluster(spares=0, buffer_pool="16MB", backups=[backup_path])


def list_refused_definitions(connection):
    return [line for (line,) in connection.execute(LIST_QUERY)]


def count_migrations(cluster):
    logs = (cluster.directory / "logs").glob("pair1-node*.log")
    return sum(path.read_text().count("migrated the catalog") for path in logs)


@pytest.mark.parametrize(
    "name, expected", [("definitions/mixed", REFUSED_DEFINITIONS), ("catalogs/13ff551", [])]
)
def test_check_lists_the_ambiguous_definitions_of_a_backup(tmp_path, name, expected):
    command = [HOLDFAST_PROGRAM, "check-upgrade", "--input", unpack_backup(name, tmp_path)]
    result = subprocess.run(command, capture_output=True, text=True, env={"TMPDIR": str(tmp_path)})
    lines = [line.split(": ") for line in result.stdout.splitlines() if ": " in line]
    assert [": ".join(parts[:2]) for parts in lines] == expected, result.stderr
    assert result.returncode == (1 if expected else 0), result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]


def test_ambiguous_definition_is_refused_until_it_is_recreated(cluster):
    connection = cluster.open_connection()
    kill_and_restart(cluster, "primary")
    assert list_refused_definitions(connection) == REFUSED_DEFINITIONS
    for statement in [*EVALUATIONS, "ALTER TABLE laps ALTER length TYPE time(0)"]:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="Recreate it with"):
            connection.execute(statement)
    connection.execute(REPAIRS)
    assert list_refused_definitions(connection) == []
    for statement in EVALUATIONS:
        connection.execute(statement)


def test_table_with_a_refused_definition_is_readable_and_dumpable(cluster):
    connection = cluster.open_connection()
    # The index lacks the first row, which its predicate selects under today's rules.
    lookup = "SELECT count(*) FROM slots WHERE id = 1 AND start > '10:30.5'"
    assert query_value(connection, lookup) == 1
    assert query_value(connection, "SELECT is_late FROM runs")
    connection.execute("INSERT INTO stops VALUES (2, 'b', '08:00', now())")
    connection.execute("DELETE FROM laps WHERE id = 2; ALTER TABLE laps RENAME length TO duration")
    dump = run_tool("pg_dump", cluster.uri)
    assert "CHECK ((duration < '00:10:30.5'" in dump and "1\t09:00:00\n" in dump


def test_primary_stores_the_migration_once(cluster, monkeypatch, tmp_path):
    wait_until(lambda: count_migrations(cluster) == 1)
    cluster.stop_processes()
    # A stored instant no longer depends on the files of its zone.
    (tmp_path / "Europe").mkdir()
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", tmp_path / "Europe/Vienna")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster.start_processes()
    insert = "INSERT INTO stops VALUES (2, 'b', NULL, NULL) RETURNING opened_at::text"
    assert query_value(cluster.open_connection(), insert) == "2012-06-01 10:00:00+00"
    assert count_migrations(cluster) == 1
