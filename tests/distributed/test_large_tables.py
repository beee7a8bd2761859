"""Tables and rows beyond the limit of what one statement may move between pairs."""

import itertools

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_value, run_psql, run_tool
from psycopg import errors

ROW_COUNT = 800  # Of 100 kB.


def test_dump_has_every_row(create_database):
    database = create_database(3, spares=0)
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE scans (id int PRIMARY KEY, image text);
            SELECT create_distributed_table('scans', 'id')"""
        )
        for first_id in range(0, ROW_COUNT, 200):
            ids = f"generate_series({first_id}, {first_id + 199})"
            connection.execute(f"INSERT INTO scans SELECT {ids}, repeat('x', 100000)")
    lines = run_tool("pg_dump", "--table=scans", database.cluster.uri).splitlines()
    ids = [int(line.partition("\t")[0]) for line in lines if line.endswith("xxx")]
    assert sorted(ids) == list(range(ROW_COUNT))


@pytest.mark.parametrize("prefix", ["", "BEGIN;", "BEGIN READ ONLY DEFERRABLE;"])
def test_copy_visits_each_pair_once(database, prefix):
    script = f"{prefix} COPY seats TO STDOUT; COPY seats TO STDOUT (FORMAT csv); SELECT 'end'"
    *lines, last_line = run_psql(database.cluster.uri, f"--command={script}").splitlines()
    assert (len(lines), len(set(lines)), last_line) == (2 * SEAT_COUNT, 2 * SEAT_COUNT, "end")


@pytest.mark.parametrize("pair_indexes", [[], [0], [1], [2], [0, 1, 2]], ids=str)
@pytest.mark.parametrize("owner_size", [1, 200_000])
def test_copy_has_one_header_and_one_trailer(database, pair_indexes, owner_size):
    keys = [database.keys[index] for index in pair_indexes]
    with database.open_connection() as connection:
        connection.execute("DELETE FROM seats WHERE service_id <> ALL (%s)", [keys])
        connection.execute(f"UPDATE seats SET owner = repeat('x', {owner_size})")
        rows = connection.execute("SELECT * FROM seats").fetchall()
        with connection.cursor().copy("COPY seats TO STDOUT (FORMAT csv, HEADER)") as copy:
            header, *lines = (bytes(line).decode() for line in copy)
        assert header == "service_id,seat,owner\n"
        assert sorted(lines) == sorted("{},{},{}\n".format(*row) for row in rows)
        with connection.cursor().copy("COPY seats TO STDOUT (FORMAT binary)") as copy:
            data = b"".join(map(bytes, copy))
        connection.execute("DELETE FROM seats")
        with connection.cursor().copy("COPY seats FROM STDIN (FORMAT binary)") as copy:
            copy.write(data)
        assert sorted(connection.execute("SELECT * FROM seats")) == sorted(rows)


def test_copy_counts_all_rows_and_may_fail_on_a_later_pair(database):
    with database.open_connection() as connection:
        cursor = connection.cursor()
        query = f"SELECT 1 / (service_id - {database.keys[2]}) FROM seats"
        with pytest.raises(errors.DivisionByZero), cursor.copy(f"COPY ({query}) TO STDOUT") as copy:
            list(copy)
        with cursor.copy("COPY seats TO STDOUT") as copy:
            assert len(list(copy)) == SEAT_COUNT
        assert cursor.rowcount == SEAT_COUNT


@pytest.mark.parametrize("pair_index", [0, 2])
def test_copy_whose_function_needs_another_pair_has_each_row_once(database, pair_index):
    _, key, _ = database.keys
    with database.open_connection() as connection:
        connection.execute(
            f"""CREATE OR REPLACE FUNCTION count_seats(key int) RETURNS int STABLE LANGUAGE plpgsql
            AS $$ BEGIN
                IF key <> {key} THEN RETURN 0; END IF;
                RETURN (SELECT count(*) FROM seats WHERE service_id = {database.keys[pair_index]});
            END $$"""
        )
        query = "SELECT service_id, seat, count_seats(service_id) FROM seats"
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            lines = [bytes(line) for line in itertools.islice(copy, SEAT_COUNT + 1)]
    assert len(lines) == len(set(lines)) == SEAT_COUNT


def test_row_of_50_mib_moves(create_database):
    database = create_database(2, spares=0)
    key = database.keys[1]
    with database.open_connection() as connection:
        connection.execute(f"INSERT INTO seats VALUES ({key}, 6, repeat('x', 50 << 20))")
        shard = f"holdfast_key_shard({key})"
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, 1)")
        assert query_value(connection, "SELECT max(length(owner)) FROM seats") == 50 << 20
