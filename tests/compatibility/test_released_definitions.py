"""The expressions that the releases stored (create_definition_fixture.py) keep their meaning."""

import lzma
import shutil

import psycopg
import pytest
from postgres_tools import query_value, run_tool
from released_data import COMPATIBILITY_DIRECTORY


@pytest.fixture
def restore_backup(create_cluster, tmp_path):
    def restore(release=""):
        archive_path = COMPATIBILITY_DIRECTORY / "definitions" / release / "backup.xz"
        path = tmp_path / "backup"
        path.write_bytes(lzma.decompress(archive_path.read_bytes()))
        return create_cluster(spares=0, buffer_pool="16MB", backups=[path])

    return restore


@pytest.fixture
def connection(restore_backup):
    with restore_backup().open_connection() as connection:
        yield connection


def get_outcome(connection, statement):
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def check_outcomes(connection, outcomes_by_statement):
    assert {
        text: get_outcome(connection, text) for text in outcomes_by_statement
    } == outcomes_by_statement


def test_re2_patterns_are_translated(connection):
    check_outcomes(
        connection,
        {
            "UPDATE names SET visit_count = 1": "UPDATE 1",
            "INSERT INTO names VALUES ('Z-o-ë')": "23505",
            "INSERT INTO names VALUES ('Zoé')": "INSERT 0 1",
            "UPDATE stations SET visit_count = 1": "UPDATE 1",
            "INSERT INTO stations VALUES ('Ωμ]-7')": "INSERT 0 1",
            "INSERT INTO stations VALUES ('écône')": "23514",
            "INSERT INTO stations VALUES ('Bern (x)')": "23514",
            "INSERT INTO remarks VALUES ('xx'), (repeat('x', 300))": "INSERT 0 2",
            "INSERT INTO remarks VALUES (repeat('a', 255))": "INSERT 0 1",
            "INSERT INTO remarks VALUES ('x')": "23514",
            "INSERT INTO remarks VALUES (repeat('x', 301))": "23514",
            "INSERT INTO remarks VALUES (repeat('a', 256))": "23514",
        },
    )
    assert query_value(connection, "SELECT holdfast_check_table('names')") == 2


def test_upsert_finds_an_index_that_kept_ascii_rules(connection):
    upsert = """INSERT INTO subscribers VALUES ('{}')
        ON CONFLICT (lower(email)) WHERE email LIKE '%@%'
        DO UPDATE SET visit_count = subscribers.visit_count + 1 RETURNING visit_count"""
    emails = ["ADA@a", "ADA@a", "ZOË@a", "bob@a"]
    assert [query_value(connection, upsert.format(email)) for email in emails] == [1, 2, 1, 0]


def test_check_keeps_ascii_rules_only_if_its_rows_need_them(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    check_outcomes(
        connection,
        {
            "UPDATE customers SET visit_count = 1": "UPDATE 1",
            "INSERT INTO customers VALUES ('ADA')": "23514",
            "UPDATE agents SET visit_count = 1": "UPDATE 1",
            "INSERT INTO agents VALUES ('zoË')": "23514",
        },
    )
    assert len(notices) == 1 and '"customers_email_check" now uses COLLATE "C"' in notices[0]


def test_nullif_of_two_time_types_keeps_its_meaning(connection):
    lookup = "SELECT id FROM journeys WHERE NULLIF(day, cancelled_at) = '2020-01-01'"
    assert query_value(connection, "SELECT day::text FROM days") == "2020-01-01 00:00:00"
    assert query_value(connection, lookup) == 1
    check_outcomes(
        connection,
        {
            "INSERT INTO journeys VALUES (2, '2020-01-01', '2021-01-01')": "23505",
            "INSERT INTO journeys VALUES (2, '2020-01-02', '2021-01-01')": "INSERT 0 1",
        },
    )
    assert query_value(connection, lookup) == 1
    assert query_value(connection, "SELECT holdfast_check_table('journeys')") == 2


def test_recursive_view_with_two_type_modifiers_is_readable(connection):
    assert query_value(connection, "SELECT sum(fare) FROM totals") == 25


@pytest.mark.parametrize(
    "repair",
    [
        "ALTER TABLE notes DROP CONSTRAINT notes_body_check; UPDATE notes SET visit_count = 1",
        "ALTER TABLE trips ALTER value SET DEFAULT now(); INSERT INTO trips VALUES (2)",
    ],
)
def test_refused_expression_can_be_replaced(connection, repair):
    connection.execute(repair)


def test_flag_in_the_middle_of_a_pattern(connection):
    check_outcomes(connection, {"UPDATE notes SET visit_count = 1": "UPDATE 1"})


def test_default_keeps_its_value_unless_it_is_ambiguous(connection):
    check_outcomes(
        connection,
        {"INSERT INTO trips VALUES (2)": "INSERT 0 1", "INSERT INTO laps VALUES (2)": "55000"},
    )
    assert query_value(connection, "SELECT count(DISTINCT value) FROM trips") == 1


def test_invalid_views_do_not_prevent_a_dump(restore_backup):
    cluster = restore_backup()
    assert "WINDOW w AS (), w AS" in run_tool("pg_dump", cluster.uri)
    cluster.open_connection().execute("DROP VIEW repeated_window, unused_window")


def test_ddl_on_an_invalid_view_does_not_change_other_definitions(restore_backup):
    cluster = restore_backup()
    for statement in (
        "CREATE SCHEMA retired",
        "ALTER VIEW repeated_window SET SCHEMA retired",
        "ALTER VIEW retired.repeated_window RENAME TO invalid",
        "DROP SCHEMA retired CASCADE",
    ):
        connection = cluster.open_connection()
        connection.execute(statement)
        assert get_outcome(connection, "TABLE clock") == "55000", statement


def check_stored_results(connection, name):
    """Compare the view `name` with the rows that the release computed for it."""
    expected, actual = (
        connection.execute(f"SELECT * FROM {relation} ORDER BY 1").fetchall()
        for relation in (f"{name}_results", name)
    )
    assert actual == expected


def check_literals(connection):
    check_stored_results(connection, "times")
    check_stored_results(connection, "nested_times")
    connection.execute("INSERT INTO defaults DEFAULT VALUES")
    assert len(set(connection.execute("SELECT defaults::text FROM defaults"))) == 1
    check_constraint_literals(connection)


def check_constraint_literals(connection):
    check_outcomes(
        connection,
        {
            "UPDATE vectors SET id = id + 1": "UPDATE 1",
            "INSERT INTO vectors VALUES (2, '7 8')": "23505",
            "UPDATE stops SET visit_count = visit_count + 1": "UPDATE 1",
            "INSERT INTO stops (wait, arrival) VALUES ('2:31:00', '2025-01-01')": "23514",
            "INSERT INTO stops (wait, arrival) VALUES ('2:30:00', '2025-01-01')": "23505",
            "INSERT INTO stops (wait, arrival) VALUES ('2:30:00', '2024-01-01')": "INSERT 0 1",
            "DELETE FROM stops WHERE arrival = '2024-01-01'": "DELETE 1",
        },
    )
    assert query_value(connection, "SELECT holdfast_check_table('stops')") == 1


def test_first_release_keeps_only_the_literals_that_the_second_read_alike(restore_backup):
    """c5539ba can add a view or a default to this catalog without leaving a trace."""
    connection = restore_backup("4c65a43").open_connection()
    query = "SELECT array_agg(name::text ORDER BY name) FROM holdfast_refused_definitions"
    expected = ["clock", "minutes", "moscow", "patterns", "start", "times"]
    assert query_value(connection, query) == expected
    check_outcomes(
        connection, {"TABLE clock": "55000", "DELETE FROM slots WHERE start = '08:00'": "55000"}
    )
    check_constraint_literals(connection)
    connection.execute(
        "INSERT INTO defaults (minutes, moscow) SELECT minutes, moscow FROM defaults"
    )
    assert len(set(connection.execute("SELECT defaults::text FROM defaults"))) == 1


def test_time_literals_keep_their_values(restore_backup):
    connection = restore_backup("c5539ba").open_connection()
    check_literals(connection)
    # These changes store the upgraded text, which must not be upgraded again.
    connection.execute(
        """ALTER TABLE defaults ADD CHECK (true); ALTER TABLE stops RENAME code TO label;
        CREATE VIEW later AS SELECT FROM times, nested_times"""
    )
    check_literals(connection)


def test_dump_has_the_values_of_time_literals(restore_backup, create_cluster, tmp_path):
    source, target = restore_backup("c5539ba"), create_cluster(spares=0, buffer_pool="16MB")
    run_tool("pg_dump", source.uri, "--format=custom", f"--file={tmp_path / 'dump'}")
    run_tool("pg_restore", f"--dbname={target.uri}", "--exit-on-error", tmp_path / "dump")
    check_literals(target.open_connection())


def test_view_keeps_its_value_without_the_constraints_of_the_release(restore_backup):
    connection = restore_backup("c5539ba").open_connection()
    connection.execute(
        """DROP TABLE stops, runs, vectors CASCADE;
        ALTER TABLE slots DROP CONSTRAINT slots_pkey, ADD PRIMARY KEY (start)"""
    )
    assert query_value(connection, "SELECT value::text FROM clock") == "00:10:30.5"


def test_new_text_in_an_old_definition_has_current_rules(restore_backup):
    connection = restore_backup("4c65a43").open_connection()
    connection.execute(
        """ALTER TABLE runs ADD length interval DEFAULT interval '02:30.0';
        ALTER TABLE runs ADD finish time DEFAULT '10:30.5', ALTER start SET DEFAULT '10:30:00.5';
        DROP VIEW patterns; CREATE OR REPLACE VIEW clock AS SELECT time '10:30.5' AS value"""
    )
    assert (
        connection.execute(
            """WITH run AS (INSERT INTO runs DEFAULT VALUES RETURNING *)
        SELECT start::text, length::text, finish::text, value::text FROM run, clock"""
        ).fetchall()
        == [("10:30:00.5", "00:02:30", "00:10:30.5", "00:10:30.5")]
    )


def test_re2_patterns_of_views_and_defaults(restore_backup):
    connection = restore_backup("4c65a43").open_connection()
    # Two patterns are valid in both syntaxes, so the view is refused. The others are translated.
    definition = query_value(connection, "SELECT pg_get_viewdef('patterns')")
    connection.execute(f"CREATE OR REPLACE VIEW patterns AS {definition}")
    query = "SELECT to_jsonb(result) - 'leading_flag' - 'hexadecimal' FROM {} result ORDER BY body"
    expected = connection.execute(query.format("patterns_results")).fetchall()
    assert connection.execute(query.format("patterns")).fetchall() == expected
    assert query_value(connection, "INSERT INTO codes DEFAULT VALUES RETURNING code") == "ab"


@pytest.mark.parametrize("name", ["computed_pattern", "computed_interval"])
def test_computed_input_keeps_its_meaning(restore_backup, name):
    connection = restore_backup("4c65a43").open_connection()
    assert get_outcome(connection, f"SELECT * FROM {name}").startswith("SELECT")
    check_stored_results(connection, name)


def test_default_is_refused_if_its_zone_has_changed(restore_backup, monkeypatch, tmp_path):
    (tmp_path / "Europe").mkdir()
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", tmp_path / "Europe/Moscow")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    with restore_backup("c5539ba").open_connection() as connection:
        check_outcomes(
            connection,
            {
                "INSERT INTO defaults DEFAULT VALUES": "55000",
                "INSERT INTO defaults (moscow) SELECT moscow FROM defaults": "INSERT 0 1",
            },
        )


def test_literal_keeps_its_value_through_a_length_and_an_array(restore_backup):
    check_stored_results(restore_backup("ambiguous").open_connection(), "indirect_casts")


def test_relative_day_keeps_its_time(restore_backup):
    check_stored_results(restore_backup("ambiguous").open_connection(), "relative_time")


@pytest.mark.parametrize("name", ["similar_pattern", "function_text", "exact_length"])
def test_input_from_a_constant_expression_keeps_its_meaning(restore_backup, name):
    check_stored_results(restore_backup("ambiguous").open_connection(), name)


def test_ambiguous_view_is_refused_until_it_is_replaced(restore_backup):
    connection = restore_backup("ambiguous").open_connection()
    query = "SELECT array_agg(name::text ORDER BY name) FROM holdfast_refused_definitions"
    assert query_value(connection, query) == ["clock", "stored_pattern"]
    check_outcomes(connection, {"TABLE clock": "55000", "TABLE stored_pattern": "55000"})
    connection.execute("CREATE OR REPLACE VIEW clock AS SELECT time '10:30:00.5'")
    check_stored_results(connection, "clock")
    assert query_value(connection, query) == ["stored_pattern"]


@pytest.mark.parametrize("release", ["4c65a43", "c5539ba"])
def test_array_keys_accept_zero_based_arrays(restore_backup, release):
    connection = restore_backup(f"array_keys/{release}").open_connection()
    check_outcomes(
        connection,
        {
            "INSERT INTO routes VALUES ('{7,8}', NULL)": "23505",
            "INSERT INTO routes VALUES ('{9}', '{7,8}')": "23505",
            "INSERT INTO routes VALUES ('[0:1]={7,8}', '[0:1]={7,8}')": "INSERT 0 1",
        },
    )
    arrays = ["{}", "{7}", "{7,7,NULL}", "[0:1]={7,8}", "{7,8}", "{7,8,0}"]

    def select_arrays(column, condition):
        query = f"SELECT concat({column}) FROM routes WHERE {column} {condition} ORDER BY {column}"
        return [text for (text,) in connection.execute(query)]

    for column in ("stops", "labels"):
        for index, bound in enumerate(arrays):
            assert select_arrays(column, f"< '{bound}'") == arrays[:index]
            assert select_arrays(column, f"= '{bound}'") == [bound]
            assert select_arrays(column, f">= '{bound}'") == arrays[index:]
    assert query_value(connection, "SELECT holdfast_check_table('routes')") == len(arrays)


@pytest.mark.parametrize("release", ["4c65a43", "c5539ba"])
def test_index_on_a_skipped_hour_is_rebuilt(restore_backup, release):
    connection = restore_backup(f"zone_keys/{release}").open_connection()
    lookup = "SELECT FROM departures WHERE local_time AT TIME ZONE {} = '2011-03-26 22:30+00'"
    lookups = {lookup.format(zone): "SELECT 1" for zone in ("'MSK'", "zone")}
    check_outcomes(connection, lookups)
    check_outcomes(
        connection,
        {
            "INSERT INTO departures VALUES ('2011-03-27 01:30', 'MSK')": "23505",
            "INSERT INTO departures VALUES ('2011-03-27 03:30', 'MSK')": "INSERT 0 1",
            **lookups,
            "SELECT FROM arrivals": "SELECT 2",
            "DELETE FROM arrivals WHERE false": "23505",
            "DROP INDEX arrivals_timezone_idx": "DROP INDEX",
            "DELETE FROM arrivals": "DELETE 2",
        },
    )
    assert query_value(connection, "SELECT holdfast_check_table('departures')") == 2


def test_upsert_finds_an_index_on_a_polymorphic_call(restore_backup):
    upsert = "INSERT INTO fares VALUES ({}) ON CONFLICT {} DO NOTHING"
    nested_key = "(get_last_digit(get_first(discount, price))) WHERE get_last_digit(discount) > 0"
    check_outcomes(
        restore_backup("polymorphic_calls/9d83aa21").open_connection(),
        {
            upsert.format("2, 11, 2", "(get_last_digit(price))"): "INSERT 0 0",
            upsert.format("2, 2, 11", nested_key): "INSERT 0 0",
            upsert.format("2, 2, 2", "(get_last_digit(price))"): "INSERT 0 1",
            upsert.format("3, 3, 3", "(get_last_digit(discount))"): "42P10",
        },
    )


def test_unchanged_view_with_a_polymorphic_call_is_replaced(restore_backup):
    connection = restore_backup("polymorphic_calls/9d83aa21").open_connection()
    replace = "CREATE OR REPLACE VIEW {} AS SELECT {}".format
    for _ in range(2):
        check_outcomes(
            connection,
            {
                replace("prices", "get_first(price, discount) AS price FROM fares"): "CREATE VIEW",
                replace("copied_prices", "price FROM prices"): "CREATE VIEW",
                replace("first_price", "first(price) FROM fares"): "CREATE VIEW",
                replace("ids", "get_first(price, price) AS id FROM fares"): "42P16",
                "SELECT FROM copied_prices, first_price WHERE price = first": "SELECT 1",
            },
        )


@pytest.mark.parametrize(
    "definition",
    [
        pytest.param(
            """parsed_price AS
                SELECT price FROM jsonb_to_record('{"price": 1}') r(price quantity)""",
            marks=pytest.mark.xfail(raises=AssertionError, reason="it has stored the base type"),
        ),
        "prices AS SELECT get_first(price, discount) AS price FROM fares WHERE id > 0",
    ],
    ids=["column_definition_list", "changed_query"],
)
def test_view_that_lost_a_domain_is_replaced(restore_backup, definition):
    statement = f"CREATE OR REPLACE VIEW {definition}"
    connection = restore_backup("polymorphic_calls/9d83aa21").open_connection()
    assert get_outcome(connection, statement) == "CREATE VIEW"


@pytest.mark.xfail(raises=AssertionError, reason="the stored call has only the base type")
def test_query_uses_an_index_on_a_polymorphic_call(restore_backup):
    connection = restore_backup("polymorphic_calls/9d83aa21").open_connection()
    connection.execute("DELETE FROM fares WHERE false")  # Rebuilds the index.
    plan = connection.execute("EXPLAIN SELECT * FROM fares WHERE get_last_digit(price) = 1")
    assert "fares_get_last_digit_idx" in str(plan.fetchall())
