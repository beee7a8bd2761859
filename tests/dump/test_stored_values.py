"""Values whose text needs care survive a dump and a restore."""

import psycopg
import pytest
from dump_tools import read_contents
from postgres_tools import query_column, query_value, run_psql, run_tool

OBJECTS = """
    CREATE SCHEMA "Sales"; CREATE TYPE "Sales".status AS ENUM (E'\\uFEFFsold');
    CREATE TABLE "Sales"."a, b" (id int);
    CREATE TABLE stations (code text); INSERT INTO stations VALUES (E'\\uFEFFBER'), (E'\\uFEFF');
    CREATE TABLE states (state "Sales".status); INSERT INTO states VALUES (E'\\uFEFFsold');
    CREATE TABLE audit (relation regclass, type regtype, schema regnamespace,
        relations regclass[] DEFAULT '{pg_class}', types regtype[], schemas regnamespace[]);
    INSERT INTO audit VALUES
        ('"Sales"."a, b"', '"Sales".status[]', '"Sales"',
         ARRAY['"Sales"."a, b"', NULL, 'stations']::regclass[],
         '{integer,"\\"char\\""}', '{public}'),
        ('-', '-', '-', DEFAULT, '{}', NULL);
    CREATE VIEW audited AS SELECT relation FROM audit WHERE relations <> '{audit}'"""


def test_names_and_byte_order_marks(tools, holdfast_uri, tmp_path):
    source_uri = tools.create_database()
    tools.run_psql(source_uri, f"-c{OBJECTS}")
    tools.copy_database(source_uri, holdfast_uri, tmp_path / "dump.sql")
    copy_uri = tools.copy_database(holdfast_uri, tools.create_database(), tmp_path / "dump.sql")
    assert read_contents(holdfast_uri) == read_contents(source_uri)
    assert read_contents(copy_uri) == read_contents(source_uri)


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(HEADER)"])
def test_copy_keeps_a_leading_byte_order_mark(holdfast_uri, options):
    with psycopg.connect(holdfast_uri) as connection:
        connection.execute("CREATE TABLE stations AS SELECT E'\\uFEFFBER'::text AS code")
        with connection.cursor().copy(f"COPY stations TO STDOUT {options}") as copy:
            data = b"".join(map(bytes, copy))
        with connection.cursor().copy(f"COPY stations FROM STDIN {options}") as copy:
            copy.write(data)
        assert query_column(connection, "SELECT code FROM stations") == ["\ufeffBER"] * 2


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_copy_keeps_the_lower_bound_of_an_array(holdfast_uri, options):
    with psycopg.connect(holdfast_uri) as connection:
        connection.execute("CREATE TABLE keys AS SELECT '7 8'::int2vector::int2[] AS columns")
        with connection.cursor().copy(f"COPY keys TO STDOUT {options}") as copy:
            data = b"".join(map(bytes, copy))
        with connection.cursor().copy(f"COPY keys FROM STDIN {options}") as copy:
            copy.write(data)
        assert query_column(connection, "SELECT columns[0] FROM keys") == [7, 7]


def test_byte_order_mark_of_an_editor_is_skipped_or_reported(holdfast_uri):
    with psycopg.connect(holdfast_uri) as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("CREATE TABLE stations (id int, code text)")
        for clause, data, warning_count in [
            ("FROM STDIN", "1\tBER\r\n", 0),
            ("(code) FROM STDIN (HEADER MATCH)", "code\nBER\n", 0),
            ("FROM STDIN (FORMAT csv)", "1,BER\n", 0),
            ("(code) FROM STDIN (FORMAT csv, HEADER)", "code\r\nBER\r\n", 0),
            ("(code) FROM STDIN (FORMAT csv)", "BER\n", 1),
            ("(code) FROM STDIN", "BER\r\n", 0),
            ("(code) FROM STDIN", "HAM\n\ufeffHAM\n", 1),
        ]:
            notices.clear()
            with connection.cursor().copy(f"COPY stations {clause}") as copy:
                copy.write("\ufeff" + data)
            assert ["byte order mark" in notice for notice in notices] == [True] * warning_count
        assert (
            query_column(connection, "SELECT code FROM stations") == ["BER"] * 6 + ["\ufeffHAM"] * 2
        )


@pytest.mark.parametrize(
    "expression, text_size",
    [
        (
            "decode(repeat('ab', 17 << 20), 'hex') || decode(repeat('cd', 17 << 20), 'hex')",
            (68 << 20) + 2,
        ),
        ("ARRAY[repeat('\"', 33 << 20)]", (66 << 20) + 4),
    ],
    ids=["bytea", "array"],
)
def test_value_whose_text_exceeds_the_value_limit(holdfast_uri, tmp_path, expression, text_size):
    with psycopg.connect(holdfast_uri, autocommit=True) as connection:
        connection.execute(f"CREATE TABLE scans AS SELECT {expression} AS content")
        assert len(connection.execute("SELECT * FROM scans").pgresult.get_value(0, 0)) == text_size
        with connection.cursor().copy("COPY scans TO STDOUT") as copy:
            assert len(list(copy)) == 1
        run_tool("pg_dump", holdfast_uri, "--format=custom", f"--file={tmp_path / 'dump'}")
        run_tool(
            "pg_restore",
            f"--dbname={holdfast_uri}",
            "--clean",
            "--exit-on-error",
            tmp_path / "dump",
        )
        assert query_value(connection, f"SELECT content = {expression} FROM scans")


def test_large_row_of_an_uncompressed_archive(holdfast_uri, tmp_path):
    archive_path = tmp_path / "dump"
    rows = "VALUES ('first'), (repeat(E'\\n', 33 << 20)), ('last')"
    run_psql(holdfast_uri, f"-cCREATE TABLE scans (content) AS {rows}")
    run_tool("pg_dump", holdfast_uri, "--format=custom", "--compress=0", f"--file={archive_path}")
    run_tool("pg_restore", f"--dbname={holdfast_uri}", "--clean", "--exit-on-error", archive_path)
    with psycopg.connect(holdfast_uri) as connection:
        restored, expected = (
            query_column(connection, f"SELECT md5(content) FROM {source} t(content) ORDER BY 1")
            for source in ("scans", f"({rows})")
        )
    assert restored == expected


def test_default_with_an_array_of_names_follows_a_rename(holdfast_uri):
    run_psql(
        holdfast_uri,
        "-cCREATE TABLE seats (); CREATE TABLE audit (relations regclass[] DEFAULT '{seats}')",
        "-cALTER TABLE seats RENAME TO places; INSERT INTO audit DEFAULT VALUES",
    )


def test_definitions_with_rows_floats_and_arrays_of_names(tools, holdfast_uri, tmp_path):
    source_uri = tools.create_database()
    tools.run_psql(
        source_uri,
        """-cCREATE SCHEMA fleet; CREATE TABLE fleet.speeds (id int, speed float8);
        INSERT INTO fleet.speeds VALUES (1, 0.1), (2, NULL);
        CREATE UNIQUE INDEX ON fleet.speeds ((speed::text));
        CREATE TABLE visits (relations regclass[] DEFAULT '{fleet.speeds,NULL}');
        CREATE VIEW documents AS SELECT to_json(s)::text AS row, to_json(nested)::text AS nested,
            to_json(CASE WHEN id = 1 THEN s END)::text AS first, ROW(s, 1)::text AS pair
            FROM (SELECT id, s, (SELECT t FROM fleet.speeds t WHERE t.id = s.id) AS nested
                  FROM fleet.speeds s) r""",
    )
    tools.copy_database(source_uri, holdfast_uri, tmp_path / "dump.sql")
    copy_uri = tools.copy_database(holdfast_uri, tools.create_database(), tmp_path / "dump.sql")
    results = []
    for uri in (source_uri, holdfast_uri, copy_uri):
        with psycopg.connect(uri) as connection:
            results.append(
                connection.execute("SELECT * FROM documents ORDER BY 1").fetchall()
                + query_column(
                    connection, "INSERT INTO visits DEFAULT VALUES RETURNING relations::text"
                )
            )
    assert results == [results[0]] * 3


@pytest.mark.xfail(raises=psycopg.errors.ProgramLimitExceeded, reason="a row is one message")
def test_row_with_a_long_text_is_dumped(holdfast_uri):
    with psycopg.connect(holdfast_uri, autocommit=True) as connection:
        # Each of the seven levels doubles the 3 MiB of quotes.
        value, type_name = "repeat('\"', 3 << 20)", "text"
        for level in range(7):
            connection.execute(f"CREATE TYPE level_{level} AS (content {type_name})")
            type_name = f"level_{level}"
            value = f"ROW({value})::{type_name}"
        connection.execute(f"CREATE TABLE scans AS SELECT {value} AS content")
        with connection.cursor().copy("COPY scans TO STDOUT") as copy:
            assert len(list(copy)) == 1


@pytest.mark.xfail(raises=AssertionError, reason="a spreadsheet's file has the same bytes")
def test_csv_of_postgres_keeps_a_leading_byte_order_mark(holdfast_uri):
    with psycopg.connect(holdfast_uri) as connection:
        connection.execute("CREATE TABLE stations (code text)")
        with connection.cursor().copy("COPY stations FROM STDIN (FORMAT csv)") as copy:
            copy.write("\ufeffBER\n")
        assert query_column(connection, "SELECT code FROM stations") == ["\ufeffBER"]
