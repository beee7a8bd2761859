"""Expected failures: each test asserts the correct behavior for an open bug."""

import pytest
from psycopg import errors

SCAN_COUNT = 800  # Of 100 kB, which is 76 MiB in total.
GATHERS_ROWS = pytest.mark.xfail(
    raises=errors.ProgramLimitExceeded, reason="one pair gathers all rows first"
)


@pytest.mark.parametrize(
    "statement",
    [
        "COPY scans TO STDOUT (FORMAT binary)",
        "COPY scans TO STDOUT (FORMAT csv, HEADER)",
        pytest.param("DECLARE export CURSOR FOR SELECT * FROM scans", marks=GATHERS_ROWS),
    ],
    ids=["binary", "header", "cursor"],
)
def test_table_of_76_mib_can_be_exported(create_database, statement):
    with create_database(2, spares=0).open_connection() as connection:
        connection.execute(
            """CREATE TABLE scans (id int PRIMARY KEY, image text);
            SELECT create_distributed_table('scans', 'id')"""
        )
        for first_id in range(0, SCAN_COUNT, 200):
            ids = f"generate_series({first_id}, {first_id + 199})"
            connection.execute(f"INSERT INTO scans SELECT {ids}, repeat('x', 100000)")
        cursor = connection.cursor()
        if statement.startswith("COPY"):
            with cursor.copy(statement) as copy:
                list(copy)
            assert cursor.rowcount == SCAN_COUNT
        else:
            cursor.execute(f"BEGIN; {statement}")
            row_count = 0
            while rows := cursor.execute("FETCH 100 FROM export").fetchall():
                row_count += len(rows)
            assert row_count == SCAN_COUNT
