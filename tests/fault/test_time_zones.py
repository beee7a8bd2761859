"""Nodes whose time zone databases differ."""

import shutil

import psycopg
import pytest
from postgres_tools import query_value

READ_DEPARTURE = "SELECT timestamptz '2030-01-01 00:00+00'::text"


def test_new_primary_refuses_statements_in_a_zone_that_it_lacks(
    create_cluster, monkeypatch, tmp_path
):
    shutil.copytree("/usr/share/zoneinfo/Asia", tmp_path / "Asia")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        # Only the primary loads the zone before its file is removed.
        connection.execute("SELECT now() AT TIME ZONE 'Asia/Tokyo'")
    (tmp_path / "Asia/Tokyo").unlink()

    with cluster.open_connection() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 09:00:00+09"
        cluster.kill_node("primary")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="Asia/Tokyo"):
            connection.execute(READ_DEPARTURE)
        connection.execute("SET TIME ZONE 'Asia/Dubai'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 04:00:00+04"


@pytest.mark.parametrize("zone", ["'Asia/Almaty'", "zone"])
def test_index_is_rebuilt_by_a_primary_with_other_zone_rules(
    create_cluster, monkeypatch, tmp_path, zone
):
    zone_path = tmp_path / "Asia/Almaty"
    zone_path.parent.mkdir()
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-6", zone_path)
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    local_date = f"((departure AT TIME ZONE {zone})::date)"
    lookup = f"SELECT count(*) FROM seats WHERE {local_date} = '2030-01-01' AND seat = 7"
    with cluster.open_connection() as connection:
        connection.execute(
            f"""CREATE TABLE seats (seat int, departure timestamptz,
                zone text DEFAULT 'Asia/Almaty');
            CREATE UNIQUE INDEX by_date ON seats ({local_date}, seat);
            INSERT INTO seats SELECT n, '2030-01-01 18:30+00' FROM generate_series(1, 2000) n"""
        )
        assert query_value(connection, lookup) == 0
        # Only the primary has loaded the zone.
        shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", zone_path)
        cluster.kill_node("primary")
        assert query_value(connection, lookup) == 1
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO seats VALUES (7, '2030-01-01 18:30+00')")
        connection.execute("DELETE FROM seats WHERE seat = 8")
        assert query_value(connection, "SELECT holdfast_check_table('seats')") == 1999
        assert "by_date" in str(connection.execute(f"EXPLAIN {lookup}").fetchall())
