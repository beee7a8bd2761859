"""A plain scan of all pairs returns any number of rows, a page at a time."""

import pytest
from distributed_database import fetch_owners
from postgres_tools import query_column, query_value, run_tool
from psycopg import errors

IMAGE_SIZE = 100_000
PAGED_ROW_COUNT = 330  # Three pages on each of three pairs.
LARGE_ROW_COUNT = 800  # 76 MiB.


def create_images(connection, row_count):
    connection.execute(
        """DROP TABLE IF EXISTS images; CREATE TABLE images (id int PRIMARY KEY, image text);
        SELECT create_distributed_table('images', 'id')""",
        prepare=False,
    )
    for first_id in range(0, row_count, 200):
        ids = f"generate_series({first_id}, {min(first_id + 200, row_count) - 1})"
        connection.execute(f"INSERT INTO images SELECT {ids}, repeat('x', {IMAGE_SIZE})")


def check_rows(rows, row_count):
    assert sorted(row[0] for row in rows) == list(range(row_count))
    assert {row[1] for row in rows} == {"x" * IMAGE_SIZE}


def test_each_kind_of_request_reads_a_large_table(create_database):
    database = create_database(2, spares=0)
    with database.open_connection() as connection:
        create_images(connection, LARGE_ROW_COUNT)
        for query, parameters in ("TABLE images", None), (
            "SELECT * FROM images WHERE id > %s",
            [-1],
        ):
            cursor = connection.execute(query, parameters)
            assert cursor.statusmessage == f"SELECT {LARGE_ROW_COUNT}"
            check_rows(cursor.fetchall(), LARGE_ROW_COUNT)
    dump = run_tool("pg_dump", "--inserts", "--table=images", database.cluster.uri)
    assert dump.count("INSERT INTO public.images") == LARGE_ROW_COUNT


def test_cursor_sees_no_later_write_of_its_transaction(database, connection):
    create_images(connection, PAGED_ROW_COUNT)
    connection.execute("BEGIN; DECLARE export CURSOR FOR TABLE images", prepare=False)
    rows = connection.execute("FETCH 5 export").fetchall()
    connection.execute("UPDATE images SET image = 'y' WHERE id % 2 = 0")
    connection.execute("DELETE FROM images WHERE id % 3 = 0")
    connection.execute("INSERT INTO images SELECT generate_series(1000, 1030), 'z'")
    for key in database.keys * 3:
        connection.execute("SAVEPOINT page")
        fetch_owners(connection, [key])
        rows += connection.execute("FETCH 31 export").fetchall()
        connection.execute("ROLLBACK TO page")
    check_rows(rows + connection.execute("FETCH ALL export").fetchall(), PAGED_ROW_COUNT)
    assert connection.execute("FETCH export").fetchall() == []
    connection.execute("ROLLBACK; DROP TABLE images", prepare=False)


def test_cursor_keeps_its_locks_and_may_be_held(database):
    with database.open_connection() as connection, database.open_connection() as writer:
        create_images(connection, PAGED_ROW_COUNT)
        connection.execute("BEGIN; DECLARE export CURSOR FOR TABLE images")
        connection.execute("DECLARE held CURSOR WITH HOLD FOR TABLE images")
        writer.execute("SET lock_timeout = '20ms'")
        for row_id in range(PAGED_ROW_COUNT - 6, PAGED_ROW_COUNT + 6):
            with pytest.raises(errors.LockNotAvailable):
                writer.execute(f"INSERT INTO images VALUES ({-row_id})")
        assert connection.execute("MOVE ALL export").rowcount == PAGED_ROW_COUNT
        connection.execute("COMMIT")
        check_rows(connection.execute("FETCH ALL held").fetchall(), PAGED_ROW_COUNT)
        connection.execute("CLOSE held; DROP TABLE images")


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN READ ONLY DEFERRABLE"])
def test_cursor_survives_takeovers(create_database, begin):
    database = create_database(2)
    with database.open_connection() as connection:
        create_images(connection, PAGED_ROW_COUNT)
        connection.execute(f"{begin}; DECLARE export CURSOR FOR TABLE images")
        rows = []
        for pair_index in range(2):
            rows += connection.execute("FETCH 100 export").fetchall()
            database.cluster.kill_node("primary", pair_index)
        if "READ ONLY" in begin:
            with database.open_connection() as writer:
                writer.execute("UPDATE images SET image = 'y'")
        check_rows(rows + connection.execute("FETCH ALL export").fetchall(), PAGED_ROW_COUNT)
        connection.execute("COMMIT")


@pytest.mark.parametrize("condition", ["true", "day IN (1, 2)", "id < 100 OR day > 0"])
def test_scan_of_partitions_and_indexes_continues(database, condition):
    row_count = 30_000
    with database.open_connection() as connection:
        connection.execute(
            f"""DROP TABLE IF EXISTS notes;
            CREATE TABLE notes (id int NOT NULL, day int, body text) PARTITION BY HASH (id);
            SELECT create_distributed_table('notes', 'id'); CREATE INDEX ON notes (day);
            CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            INSERT INTO notes SELECT id, 1 + id % 2, repeat('x', 1000)
                FROM generate_series(1, {row_count}) id"""
        )
        query = f"SELECT id + length(body) - 1000 FROM notes WHERE {condition}"
        assert sorted(query_column(connection, query)) == list(range(1, row_count + 1))
        with pytest.raises(errors.DivisionByZero):
            connection.execute(f"SELECT body FROM notes WHERE 1 / (id - {row_count}) < 1")
        assert query_value(connection, "SELECT count(*) FROM notes") == row_count
        connection.execute("DROP TABLE notes")
