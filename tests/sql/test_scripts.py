"""PostgreSQL is the oracle for the statements in scripts/, one on each line.

A script named NAME.18.sql is compared with PostgreSQL 18, and the others with 15.
"""

from pathlib import Path

import psycopg
import pytest
from sql_oracle.comparison import EXACT_ORDER

SCRIPT_PATHS = sorted(Path(__file__).with_name("scripts").glob("*.sql"))


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_matches_postgres(request, path):
    servers = request.getfixturevalue("servers_18" if ".18" in path.suffixes else "empty_servers")
    for line in path.read_text().splitlines():
        if line and not line.startswith("--"):
            servers.compare_statement(line, EXACT_ORDER)
    assert not servers.differences, "\n".join(servers.differences)


@pytest.mark.parametrize("value", [b"now", b"today", b"tomorrow"])
def test_relative_time_parameter_uses_the_transaction_time(servers, value):
    statement = b"SELECT $1::timestamptz = '%s'::text::timestamptz" % value
    outcome = servers.compare_request(
        statement.decode(), lambda connection: connection.exec_params(statement, [value])
    )
    assert (outcome.rows, servers.differences) == (((b"t",),), [])


def test_comparison_matches_an_explicit_cast_in_a_group_key_and_an_index(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute("CREATE TABLE cast_days AS SELECT date '2020-10-05' AS day")
        connection.execute("CREATE INDEX cast_days_index ON cast_days ((day::timestamp))")
        query = "SELECT count(*) FROM cast_days GROUP BY day::timestamptz HAVING day < now()"
        assert connection.execute(query).fetchall() == [(1,)]
        query = "EXPLAIN SELECT * FROM cast_days WHERE day = timestamp '2020-10-05'"
        assert "cast_days_index" in str(connection.execute(query).fetchall())


def test_now_in_copy_is_the_transaction_time(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute("CREATE TABLE copied_times (time timestamptz)")
        with connection.cursor().copy("COPY copied_times FROM STDIN") as copy:
            copy.write("now\n")
        assert connection.execute("SELECT time = now() FROM copied_times").fetchall() == [(True,)]


@pytest.mark.parametrize(
    "action",
    [
        "ADD PRIMARY KEY (id)",
        "DROP COLUMN note",
        "RENAME TO renamed_children",
    ],
)
def test_ddl_keeps_a_deferred_check(server_uris, action):
    """PostgreSQL refuses such DDL, so it cannot be the oracle here."""
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE TABLE parents (id int PRIMARY KEY);
            CREATE TABLE children (id int, note text,
                parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO parents VALUES (7);
            INSERT INTO children VALUES (1, 'a', 5)"""
        )
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute(f"ALTER TABLE children {action}; COMMIT")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT enum_last(NULL::anyenum)",
        "SELECT array_length(NULL::anyarray, 1)",
        "PREPARE first_label (anyenum) AS SELECT enum_first($1)",
        "SELECT DISTINCT ROW(n, '{}'::json) FROM generate_series(1, 2) n",
        "SELECT to_char(interval '1 hour', 'HH24')",
        "SELECT random(1.5, 6)",
        "SELECT setseed(0)",
    ],
)
def test_unimplemented_expression_is_reported_as_such(server_uris, statement):
    with psycopg.connect(server_uris[1]) as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(statement)


@pytest.mark.parametrize(
    "array",
    [
        "'{a}'",
        "ARRAY(SELECT 'a'::code)",
        "coalesce(ARRAY['a'::code], '{}')",
        "CASE WHEN true THEN ARRAY['a'::code] END",
    ],
)
def test_array_comparison_does_not_ignore_an_operator_on_a_domain(server_uris, array):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE DOMAIN code AS varchar;
            CREATE FUNCTION is_equal(code, code) RETURNS bool RETURN lower($1) = lower($2);
            CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)"""
        )
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT 'A'::code = ANY ({array})")


@pytest.mark.parametrize(
    "operand", ["ARRAY['A']", "ARRAY['A'::mail.code, NULL]", "SELECT 'A'::text", "'{A}'::text[]"]
)
def test_any_does_not_ignore_the_operator_of_the_written_schema(server_uris, operand):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE SCHEMA mail; CREATE DOMAIN mail.code AS text;
            CREATE FUNCTION is_equal(mail.code, mail.code) RETURNS bool
                RETURN lower($1) = lower($2);
            CREATE OPERATOR mail.= (
                LEFTARG = mail.code, RIGHTARG = mail.code, FUNCTION = is_equal)"""
        )
        query = f"SELECT 'a'::mail.code OPERATOR(pg_catalog.=) ANY ({operand})"
        assert not connection.execute(query).fetchone()[0]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(query.replace("pg_catalog", "mail"))


PUBLIC_DOMAIN_OPERATOR = """CREATE EXTENSION citext; CREATE DOMAIN code AS text;
    CREATE FUNCTION is_equal(code, code) RETURNS bool RETURN lower($1) = lower($2);
    CREATE OPERATOR public.= (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)"""


def test_qualified_citext_operator_precedes_an_operator_on_a_domain(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(PUBLIC_DOMAIN_OPERATOR)
        for expression in (
            "'a'::citext OPERATOR(public.=) ANY (ARRAY['A'::citext])",
            "'a'::citext OPERATOR(public.=) ANY (SELECT 'A'::citext)",
            "'a'::citext OPERATOR(public.=) ALL ('{A}')",
            "'a' OPERATOR(public.=) ANY (ARRAY['A'::citext])",
            "('a'::citext, 'b'::citext) OPERATOR(public.=) ('A'::citext, 'B')",
        ):
            assert connection.execute(f"SELECT {expression}").fetchone()[0], expression
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("SELECT 'a'::citext OPERATOR(public.=) ANY (ARRAY['A'::text])")


def test_qualified_citext_comparison_calls_only_an_exactly_matching_domain_operator(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE EXTENSION citext; CREATE DOMAIN code AS text; CREATE DOMAIN label AS citext;
            CREATE FUNCTION is_equal(code, code) RETURNS bool RETURN false;
            CREATE FUNCTION is_equal(label, label) RETURNS bool RETURN false;
            CREATE OPERATOR public.= (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal);
            CREATE OPERATOR public.= (LEFTARG = label, RIGHTARG = label, FUNCTION = is_equal)"""
        )
        row = connection.execute(
            """SELECT 'a'::citext OPERATOR(public.=) 'A'::citext,
                'a'::citext OPERATOR(public.=) 'A', 'a'::label OPERATOR(public.=) 'A'::citext,
                'a'::label OPERATOR(public.=) 'A'::label, 'a'::label OPERATOR(public.=) 'A'"""
        ).fetchone()
        connection.rollback()
        assert row == (True, True, True, False, False)


def test_row_comparison_does_not_ignore_the_operator_of_the_written_schema(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(PUBLIC_DOMAIN_OPERATOR)
        query = "SELECT ('a'::code, 'a'::code) OPERATOR(pg_catalog.=) ('A'::text, 'A'::text)"
        assert not connection.execute(query).fetchone()[0]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(query.replace("pg_catalog", "public"))


def test_values_has_the_column_limit_of_a_query(servers):
    for column_count in (1664, 1665):
        servers.compare_statement(f"VALUES ({', '.join(['1'] * column_count)})")
    assert (servers.counts["errors"], servers.differences) == (1, [])


def test_zone_abbreviations_match_postgres(servers):
    for (name,) in servers.query_postgres("SELECT abbrev FROM pg_timezone_abbrevs"):
        for date in ("2012-01-15", "2024-07-15"):
            servers.compare_statement(f"SELECT timestamptz '{date} 10:00 {name.decode()}'")
    assert (servers.counts["errors"], servers.differences) == (0, [])


def test_array_of_names_as_a_parameter(servers):
    statement = b"SELECT $1::regclass[]::oid[]::text"
    outcome = servers.compare_request(
        statement.decode(), lambda connection: connection.exec_params(statement, [b"{pg_class}"])
    )
    assert (outcome.rows, servers.differences) == (((b"{1259}",),), [])


@pytest.mark.parametrize(
    "statement, values, types",
    [
        (b"CREATE TABLE copied AS SELECT $2 AS label WHERE 2 > $1", [b"1", b"a"], None),
        (b"SELECT $1 AS id, $2::date INTO copied ORDER BY $1 LIMIT $1", [b"2", None], [20, 0]),
        (b"CREATE TABLE copied AS SELECT $2::int", [b"1", b"2"], None),
        (b"CREATE VIEW copied AS SELECT $1", [b"1"], [23]),
        (b"SELECT * FROM upper($1, $2) AS result", [None, b"a"], [2278, 25]),
    ],
)
def test_parameters_of_a_table_creation_and_of_type_void(empty_servers, statement, values, types):
    empty_servers.compare_request(
        statement.decode(), lambda connection: connection.exec_params(statement, values, types)
    )
    empty_servers.compare_statement("SELECT * FROM copied ORDER BY 1", EXACT_ORDER)
    assert not empty_servers.differences, "\n".join(empty_servers.differences)


def test_view_that_casts_a_domain_to_its_base_type_uses_the_index(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute("CREATE DOMAIN cast_code AS varchar(8)")
        connection.execute("CREATE TABLE cast_codes (id int PRIMARY KEY, code cast_code)")
        connection.execute("CREATE INDEX cast_codes_index ON cast_codes (code)")
        connection.execute("CREATE VIEW cast_texts AS SELECT code::varchar(8) FROM cast_codes")
        query = "EXPLAIN SELECT * FROM cast_texts WHERE code = 'a'"
        assert "cast_codes_index" in str(connection.execute(query).fetchall())


def test_view_that_casts_an_expression_to_its_base_type_uses_the_index(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE DOMAIN merged_code AS varchar(8);
            CREATE TABLE merged_codes (id int PRIMARY KEY, a merged_code, b merged_code);
            CREATE INDEX merged_codes_index ON merged_codes (coalesce(a, b));
            CREATE VIEW merged_ids AS
                SELECT id FROM merged_codes WHERE coalesce(a, b)::varchar(8) = '5'"""
        )
        plan = connection.execute("EXPLAIN SELECT * FROM merged_ids").fetchall()
        connection.rollback()
        assert "merged_codes_index" in str(plan)


def test_shared_plan_does_not_hide_the_element_domain_of_an_empty_literal(server_uris):
    with psycopg.connect(server_uris[1], autocommit=True) as connection:
        connection.execute("CREATE DOMAIN shared_amount AS numeric(6, 2)")
        query = "SELECT pg_typeof(coalesce(ARRAY[1::shared_amount], '{%d}'))::text"
        for number in range(5):
            connection.execute(query % number)
        assert connection.execute(query.replace("%d", "")).fetchone() == ("shared_amount[]",)
