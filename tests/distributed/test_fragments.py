"""What each pair runs of a query that has no shard key."""

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column, query_value
from psycopg import errors


@pytest.fixture
def connection(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE SCHEMA fragment_tests; SET search_path = fragment_tests, public;
            CREATE ROLE viewer; GRANT USAGE ON SCHEMA fragment_tests TO viewer;
            GRANT ALL ON seats TO viewer;
            CREATE VIEW free_seats AS SELECT * FROM seats WHERE owner IS NULL"""
        )
        yield connection
        connection.rollback()
        connection.execute(
            """RESET ROLE; DROP SCHEMA fragment_tests CASCADE;
            REVOKE ALL ON seats FROM viewer; DROP ROLE viewer"""
        )


def add_policy(connection, condition):
    connection.execute(
        f"""ALTER TABLE seats ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON seats USING ({condition}); SET ROLE viewer"""
    )


def count_locked_seats(database):
    with database.open_connection() as observer:
        return SEAT_COUNT - observer.execute("SELECT FROM seats FOR KEY SHARE SKIP LOCKED").rowcount


def test_explain_runs_no_fragment(database, connection):
    connection.execute("BEGIN")
    lines = query_column(connection, "EXPLAIN SELECT * FROM seats WHERE seat = 1 FOR UPDATE")
    assert count_locked_seats(database) == 0
    assert "Gathered Rows $1, on every pair:" in lines
    lines = query_column(connection, "EXPLAIN ANALYZE SELECT * FROM seats WHERE seat = 1")
    assert "Actual Rows: 60" in lines


# All rows of `padded_seats` have 60 MB, which exceeds what a statement may move.
@pytest.mark.parametrize(
    "query, row_count",
    [
        ("SELECT * FROM padded_seats WHERE service_id + 0 = 7", 5),
        ("SELECT count(padding) FROM padded_seats", 1),
        ("SELECT * FROM padded_seats ORDER BY seat LIMIT 2 OFFSET 1", 2),
        ("SELECT WHERE EXISTS (SELECT * FROM padded_seats)", 1),
        ("WITH s AS (TABLE padded_seats) SELECT * FROM s WHERE service_id + 0 = 7", 5),
        ("SELECT * FROM (TABLE padded_seats ORDER BY seat) s WHERE service_id < 2", 5),
        ("SELECT * FROM (TABLE padded_seats UNION ALL TABLE padded_seats) s WHERE seat > 5", 0),
    ],
)
def test_each_pair_filters_the_rows_of_a_view(connection, query, row_count):
    connection.execute(
        """CREATE VIEW padded_seats AS
            SELECT *, repeat('x', 200000 + seat) padding FROM seats WHERE seat > 0"""
    )
    assert connection.execute(query).rowcount == row_count


@pytest.mark.parametrize(
    "outputs, row_count",
    [("DISTINCT *", 60), ("DISTINCT ON (seat) *", 1), ("*, rank() OVER (PARTITION BY seat)", 60)],
    ids=["distinct", "distinct_on", "window"],
)
def test_each_pair_filters_below_distinct_or_a_window(connection, outputs, row_count):
    connection.execute(
        f"""CREATE VIEW wide_seats AS
            SELECT {outputs} FROM (SELECT *, repeat('x', 300000 + seat) FROM seats) s"""
    )
    assert connection.execute("SELECT * FROM wide_seats WHERE seat = 2").rowcount == row_count


def test_each_pair_applies_a_policy_before_the_conditions(connection):
    add_policy(connection, "seat <> 3")
    query = "SELECT count(*) FROM seats WHERE 1 / (seat - 3) = 1"
    assert query_value(connection, query) == 60
    plan = "\n".join(query_column(connection, f"EXPLAIN {query}"))
    assert "Aggregate" in plan.partition("on every pair:")[2]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM v a LEFT JOIN v b ON b.service_id = a.service_id AND b.seat = a.seat + 3",
        "SELECT * FROM v a JOIN v b ON b.service_id = a.seat WHERE a.service_id < 9",
        "SELECT * FROM (VALUES (1), (9)) n (seat) LEFT JOIN v USING (seat) WHERE twice IS NULL",
        "SELECT * FROM v a FULL JOIN v b ON a.service_id = b.service_id AND a.seat = b.twice",
        "SELECT seat, count(*), sum(twice) FROM v GROUP BY 1 HAVING min(service_id) < 3",
        "SELECT * FROM (SELECT seat, count(*) n FROM v GROUP BY 1) s WHERE seat > 1 AND n > 50",
        "SELECT * FROM (SELECT count(*) n FROM v) s WHERE n < 200",
        "SELECT * FROM (SELECT seat, count(*) FROM v GROUP BY ROLLUP (1)) s WHERE seat IS NULL",
        "SELECT * FROM (SELECT * FROM v ORDER BY 1, 2 LIMIT 9) s WHERE seat = 2",
        "SELECT * FROM (SELECT *, rank() OVER (ORDER BY seat) FROM v) s WHERE seat = 2",
        "SELECT * FROM (SELECT *, row_number() OVER (ORDER BY 1, seat, service_id) n FROM v) s"
        " WHERE n < 4 AND service_id > 1",
        "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY seat) n FROM v) s"
        " WHERE seat = 2 AND service_id < 9 AND n > 50",
        "SELECT * FROM (SELECT *, sum(seat) OVER (PARTITION BY seat), count(*) OVER () FROM v) s"
        " WHERE seat = 2",
        "SELECT * FROM (SELECT seat, rank() OVER (ORDER BY seat) FROM v GROUP BY 1) s"
        " WHERE seat = 2",
        "SELECT * FROM (SELECT DISTINCT seat, service_id < 9 low FROM v) s WHERE low AND seat > 1",
        "SELECT * FROM (SELECT DISTINCT seat FROM v ORDER BY 1 LIMIT 2) s WHERE seat > 1",
        "SELECT * FROM (SELECT DISTINCT count(*) n FROM v GROUP BY seat) s WHERE n > 1",
        "SELECT * FROM (SELECT DISTINCT ON (seat) * FROM v ORDER BY 2, 1) s WHERE service_id > 1",
        "SELECT * FROM (SELECT DISTINCT ON (seat) * FROM v ORDER BY seat, 1) s WHERE seat > 1",
        "SELECT * FROM v ORDER BY twice DESC, 1 LIMIT 3 OFFSET 58",
        "SELECT * FROM v a WHERE NOT EXISTS (SELECT * FROM v WHERE service_id = a.twice * 7)",
        "SELECT * FROM v a, LATERAL (SELECT * FROM v WHERE service_id = a.twice LIMIT 0) b",
        """WITH a AS (TABLE v), b AS (SELECT * FROM a WHERE seat = 2), c AS (TABLE b)
           SELECT * FROM c JOIN c d USING (service_id)""",
        """WITH RECURSIVE a AS (TABLE v), r (n) AS
               (SELECT 1 UNION SELECT twice FROM r JOIN a ON seat = n) TABLE r""",
        "SELECT * FROM (TABLE v UNION ALL SELECT 1, 2, 3) s WHERE twice < 4 AND service_id < 9",
    ],
)
def test_view_has_the_rows_of_one_on_a_copied_table(connection, query):
    connection.execute("CREATE TABLE copied_seats AS TABLE seats")
    results = []
    for table in ("seats", "copied_seats"):
        connection.execute(
            f"""CREATE OR REPLACE VIEW v AS
                SELECT service_id, seat, 2 * seat twice FROM {table} WHERE seat <> 3"""
        )
        results.append(sorted(connection.execute(query), key=repr))
    assert results[0] == results[1]


@pytest.mark.parametrize(
    "clauses, row_count",
    [
        ("free_seats s WHERE seat = 1", 60),
        ("free_seats s WHERE seat = 1 LIMIT 2", 2),
        ("free_seats s JOIN (VALUES (1), (2)) v (seat) USING (seat) WHERE service_id < 9", 16),
        ("seats s WHERE service_id IN (SELECT id FROM selected_services)", 10),
        ("free_seats s JOIN selected_services ON id = seat + 6", 120),
        ("seats s WHERE seat = 1 + (random() * 0)::int", 60),
        ("seats s LIMIT 0 OFFSET 2", 0),
    ],
)
@pytest.mark.parametrize("has_policy", [False, True])
def test_skip_locked_locks_only_the_returned_rows(
    database, connection, clauses, row_count, has_policy
):
    connection.execute(
        """CREATE TABLE selected_services (key int PRIMARY KEY, id int);
        SELECT create_distributed_table('selected_services', 'key');
        INSERT INTO selected_services VALUES (1, 7), (2, 8);
        GRANT ALL ON selected_services, free_seats TO viewer"""
    )
    if has_policy:
        add_policy(connection, "seat > 0")
    connection.execute("BEGIN")
    query = f"SELECT s.* FROM {clauses} FOR UPDATE OF s SKIP LOCKED"
    assert connection.execute(query).rowcount == row_count
    assert count_locked_seats(database) == row_count


def test_error_of_a_subquery_waits_until_it_is_reached(connection):
    query = """SELECT EXISTS (SELECT FROM seats WHERE seat = {})
        OR (SELECT count(*) > 0 FROM seats WHERE 1 / (seat - 3) = 0)"""
    assert query_value(connection, query.format(1)) is True
    with pytest.raises(errors.DivisionByZero):
        connection.execute(query.format(9))


def test_condition_reads_the_setting_of_a_statement_trigger(connection):
    connection.execute(
        """CREATE TABLE batch (seat int); SET app.seat = 1;
        CREATE FUNCTION choose_seat() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN SET LOCAL app.seat = 2; RETURN NULL; END $$;
        CREATE TRIGGER choose BEFORE INSERT ON batch EXECUTE FUNCTION choose_seat()"""
    )
    statement = """INSERT INTO batch SELECT max(seat) FROM seats
        WHERE seat = current_setting('app.seat')::int RETURNING seat"""
    assert query_value(connection, statement) == 2


@pytest.mark.parametrize("trigger_table", ["batch", "batch_rows"])
def test_condition_reads_the_setting_of_a_row_trigger(connection, trigger_table):
    connection.execute(
        f"""CREATE TABLE batch (seat int) PARTITION BY LIST (seat); SET app.is_filled = false;
        CREATE TABLE batch_rows PARTITION OF batch DEFAULT;
        CREATE FUNCTION fill_batch() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN SET LOCAL app.is_filled = true; RETURN NEW; END $$;
        CREATE TRIGGER fill BEFORE INSERT ON {trigger_table}
            FOR EACH ROW EXECUTE FUNCTION fill_batch()"""
    )
    statement = """INSERT INTO batch SELECT seat FROM seats
        WHERE seat = 1 AND (service_id < 0) = current_setting('app.is_filled')::bool"""
    assert connection.execute(statement).rowcount == 1


LATEST_DAY = """(SELECT max(extract(day FROM timestamptz '2020-01-01 20:00+00'
    + seat * interval '1 s')) FROM seats)"""


def test_aggregate_reads_the_time_zone_that_its_statement_sets(connection):
    connection.execute("SET timezone = 'UTC'")
    query = f"SELECT set_config('timezone', 'Asia/Tokyo', true), {LATEST_DAY}"
    assert connection.execute(query).fetchone()[1] == 2


def test_routine_cannot_change_a_setting_that_a_fragment_has_read(connection):
    connection.execute(
        """SET timezone = 'UTC'; CREATE FUNCTION set_value(text, text) RETURNS text
            LANGUAGE plpgsql AS $$ BEGIN RETURN set_config($1, $2, true); END $$"""
    )
    assert connection.execute(f"SELECT set_value('app.seat', '1'), {LATEST_DAY}").fetchone()[1] == 1
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute(f"SELECT set_value('timezone', 'Asia/Tokyo'), {LATEST_DAY}")


def declare_cursor(connection, query, begin="BEGIN"):
    """Declare the cursor `numbers`, and then change `app.seat` from 1 to 2."""
    connection.execute(
        f"SET app.seat = 1; {begin}; DECLARE numbers CURSOR FOR {query}; SET app.seat = 2"
    )


SEAT_CONDITION = "seat = current_setting('app.seat')::int"
SEAT_QUERY = f"SELECT seat FROM seats WHERE {SEAT_CONDITION}"


@pytest.mark.parametrize(
    "begin", ["BEGIN", "BEGIN READ ONLY DEFERRABLE", "BEGIN ISOLATION LEVEL READ COMMITTED"]
)
def test_cursor_filters_by_the_setting_of_its_first_fetch(connection, begin):
    declare_cursor(connection, SEAT_QUERY, begin)
    assert query_column(connection, "FETCH 7 FROM numbers") == [2] * 7
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 53


def test_cursor_that_reads_a_setting_sees_no_later_write(connection):
    declare_cursor(connection, SEAT_QUERY)
    connection.execute("DELETE FROM seats")
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


@pytest.mark.parametrize("order", ["", "ORDER BY service_id"])
def test_unread_cursor_that_reads_a_setting_survives_takeovers(create_database, order):
    database = create_database(2)
    with database.open_connection() as connection:
        declare_cursor(connection, f"{SEAT_QUERY} {order}")
        for pair_index in range(2):
            database.cluster.kill_node("primary", pair_index)
        assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN READ ONLY DEFERRABLE"])
def test_sorted_cursor_filters_by_the_setting_of_its_first_fetch(database, connection, begin):
    declare_cursor(connection, f"{SEAT_QUERY} ORDER BY service_id", begin)
    connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[1]}")
    assert query_column(connection, "FETCH 7 FROM numbers") == [2] * 7
    connection.execute("SET app.seat = 3")
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 53


def test_policy_of_a_cursor_reads_the_setting_of_its_first_fetch(connection):
    add_policy(connection, SEAT_CONDITION)
    declare_cursor(connection, "SELECT seat FROM seats")
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


def test_sorted_cursor_sees_no_write_after_a_changed_setting(connection):
    declare_cursor(connection, "SELECT seat FROM seats ORDER BY seat")
    connection.execute("DELETE FROM seats")
    assert connection.execute("FETCH ALL FROM numbers").rowcount == SEAT_COUNT


@pytest.mark.xfail(raises=errors.FeatureNotSupported, reason="the fragments run at the DECLARE")
def test_sorted_cursor_of_a_writer_filters_by_the_setting_of_its_first_fetch(connection):
    declare_cursor(connection, f"{SEAT_QUERY} ORDER BY service_id")
    connection.execute("INSERT INTO stations VALUES ('Bern')")
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


@pytest.mark.parametrize(
    "declaration, statement",
    [
        (f"FOR {SEAT_QUERY} ORDER BY service_id", "INSERT INTO stations VALUES ('Bern')"),
        (f"FOR {SEAT_QUERY} ORDER BY service_id", "SET timezone = 'Asia/Tokyo'"),
        (f"FOR {SEAT_QUERY} FOR UPDATE", "SELECT"),
        (f"WITH HOLD FOR {SEAT_QUERY}", "SELECT"),
        ("WITH HOLD FOR SELECT seat FROM seats WHERE seat = get_chosen_seat()", "SELECT"),
    ],
    ids=["write", "builtin_setting", "lock", "hold", "routine"],
)
@pytest.mark.parametrize("name", ["app.seat", "app.unread"])
def test_cursor_never_filters_by_an_outdated_setting(connection, declaration, statement, name):
    create_stable_functions(connection)
    connection.execute(f"BEGIN; DECLARE numbers CURSOR {declaration}; SET {name} = 2; {statement}")
    if name == "app.seat":
        with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
            connection.execute("FETCH 7 FROM numbers")
    else:
        assert query_column(connection, "FETCH 7 FROM numbers") == [1] * 7
        connection.execute("SET app.seat = 3")
        assert query_column(connection, "FETCH ALL FROM numbers") == [1] * 53


@pytest.mark.parametrize("first_count", [0, 7])
def test_held_cursor_keeps_the_rows_of_a_local_setting(connection, first_count):
    connection.execute(
        f"BEGIN; SET LOCAL app.seat = 1; DECLARE numbers CURSOR WITH HOLD FOR {SEAT_QUERY}"
    )
    if first_count > 0:
        connection.execute(f"FETCH {first_count} FROM numbers")
    connection.execute("COMMIT")
    connection.execute("SET app.seat = 2")
    assert query_column(connection, "FETCH ALL FROM numbers") == [1] * (60 - first_count)


@pytest.mark.xfail(raises=errors.FeatureNotSupported, reason="the fragments run at the DECLARE")
def test_sorted_cursor_filters_by_the_time_zone_of_its_first_fetch(connection):
    time = "timestamptz '2020-01-01 20:00+00' + seat * interval '1 s'"
    connection.execute(
        f"""SET timezone = 'UTC'; BEGIN; DECLARE numbers CURSOR FOR
            SELECT seat FROM seats WHERE seat = extract(day FROM {time}) ORDER BY service_id;
        SET timezone = 'Asia/Tokyo'"""
    )
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


@pytest.mark.parametrize("change", ["SET timezone = 'Asia/Tokyo'", "SET ROLE viewer"])
def test_cursor_is_refused_only_after_a_change_that_its_functions_read(connection, change):
    connection.execute(
        f"""SET timezone = 'UTC'; BEGIN; DECLARE numbers CURSOR FOR
            SELECT seat FROM seats WHERE seat = length(current_user) % 5 + 1 ORDER BY service_id;
        {change}"""
    )
    if "ROLE" in change:
        with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
            connection.execute("FETCH ALL FROM numbers")
    else:
        assert connection.execute("FETCH ALL FROM numbers").rowcount == 60


def test_held_cursor_keeps_the_rows_of_a_local_time_zone(connection):
    connection.execute(
        f"""SET timezone = 'UTC'; BEGIN; SET LOCAL timezone = 'Asia/Tokyo'; SET LOCAL ROLE viewer;
        DECLARE numbers CURSOR WITH HOLD FOR SELECT {LATEST_DAY},
            (SELECT count(*) FROM seats WHERE seat < length(current_user)); COMMIT"""
    )
    assert connection.execute("FETCH ALL FROM numbers").fetchall() == [(2, SEAT_COUNT)]


def create_stable_functions(connection):
    connection.execute(
        """SET app.seat = 1; CREATE FUNCTION choose_seat() RETURNS text STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN set_config('app.seat', '2', true); END $$;
        CREATE FUNCTION delegate_choice() RETURNS text STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN choose_seat(); END $$;
        CREATE FUNCTION get_chosen_seat() RETURNS int STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN current_setting('app.seat'); END $$"""
    )


@pytest.mark.parametrize(
    "condition",
    [SEAT_CONDITION, "seat = get_chosen_seat()"],
    ids=["direct", "routine"],
)
def test_condition_reads_the_setting_of_a_stable_routine(connection, condition):
    create_stable_functions(connection)
    query = f"SELECT choose_seat(), (SELECT max(seat) FROM seats WHERE {condition})"
    assert connection.execute(query).fetchone() == ("2", 2)


def test_condition_reads_the_time_zone_of_a_stable_routine(connection):
    connection.execute(
        """SET timezone = 'UTC'; CREATE FUNCTION choose_zone() RETURNS text STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN set_config('timezone', 'Asia/Tokyo', true); END $$"""
    )
    query = """SELECT choose_zone(), (SELECT max(extract(day FROM
        timestamptz '2020-01-01 20:00+00' + seat * interval '1 s')) FROM seats)"""
    assert connection.execute(query).fetchall() == [("Asia/Tokyo", 2)]
    connection.execute(
        """CREATE FUNCTION delegate_zone() RETURNS text STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN choose_zone(); END $$"""
    )
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute(query.replace("choose_zone", "delegate_zone"))


@pytest.mark.parametrize("is_cursor", [False, True], ids=["query", "cursor"])
@pytest.mark.parametrize("pair_number", [1, 2])
def test_each_pair_filters_by_a_routine_that_caches_in_a_setting(
    connection, pair_number, is_cursor
):
    connection.execute(
        """CREATE FUNCTION get_cached(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
            RETURN coalesce(nullif(current_setting('app.cache', true), ''),
                            set_config('app.cache', '2', true)); END $$"""
    )
    is_on_pair = f"holdfast_key_pair(service_id) = {pair_number}"
    row_count = query_value(connection, f"SELECT count(*) FROM seats WHERE {is_on_pair}") // 5
    query = f"""SELECT get_cached(seat) FROM seats
        WHERE CASE WHEN {is_on_pair} THEN seat = get_cached(seat) END"""
    plan = "\n".join(query_column(connection, f"EXPLAIN {query}"))
    assert "Filter" in plan.partition("on every pair:")[2]
    if is_cursor:
        connection.execute(f"BEGIN; DECLARE numbers CURSOR WITH HOLD FOR {query}")
    assert query_column(connection, "FETCH ALL numbers" if is_cursor else query) == [2] * row_count


@pytest.mark.parametrize(
    "condition",
    [SEAT_CONDITION, "seat = get_chosen_seat()", "seat = current_setting(concat('app.seat'))::int"],
    ids=["direct", "routine", "computed_name"],
)
def test_indirect_change_by_a_stable_routine_is_refused(connection, condition):
    create_stable_functions(connection)
    query = f"SELECT delegate_choice(), (SELECT max(seat) FROM seats WHERE {condition})"
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute(query)
    connection.execute("SET app.seat = 2")
    assert connection.execute(query).fetchone() == ("2", 2)


def test_each_pair_filters_by_a_setting_that_a_stable_routine_keeps(connection):
    create_stable_functions(connection)
    connection.execute("SET app.row = 3")
    query = """SELECT choose_seat() FROM seats WHERE seat = current_setting('App.Row')::int
        AND current_setting('app.unset', true) IS NULL"""
    assert connection.execute(query).rowcount == 60
    plan = "\n".join(query_column(connection, f"EXPLAIN {query}"))
    assert "current_setting" in plan.partition("on every pair:")[2]


TEN_SEATS = "SELECT * FROM seats ORDER BY service_id, seat LIMIT 10 FOR UPDATE SKIP LOCKED"


@pytest.mark.parametrize(
    "query, row_count, locked_count",
    [
        (f"SELECT * FROM ({TEN_SEATS}) claimed LIMIT 2", 2, 2),
        (f"SELECT * FROM ({TEN_SEATS}) claimed LIMIT 20", 10, 10),
        (f"SELECT * FROM ({TEN_SEATS}) claimed LIMIT 2 OFFSET 1", 2, 3),
        (f"SELECT * FROM ({TEN_SEATS}) claimed WHERE seat = 3 LIMIT 1", 1, 3),
        (f"SELECT * FROM ({TEN_SEATS}) claimed ORDER BY seat DESC LIMIT 2", 2, 10),
        (f"WITH claimed AS ({TEN_SEATS}) SELECT * FROM claimed LIMIT 2", 2, 2),
    ],
    ids=["smaller", "larger", "offset", "condition", "sort", "cte"],
)
def test_skip_locked_stops_at_an_outer_limit(database, connection, query, row_count, locked_count):
    connection.execute("BEGIN")
    assert connection.execute(query).rowcount == row_count
    assert count_locked_seats(database) == locked_count


@pytest.mark.xfail(raises=AssertionError, reason="a volatile outer condition cannot be traced")
def test_skip_locked_stops_at_an_outer_limit_with_a_volatile_condition(database, connection):
    connection.execute(f"BEGIN; SELECT * FROM ({TEN_SEATS}) claimed WHERE random() < 2 LIMIT 2")
    assert count_locked_seats(database) == 2


@pytest.mark.xfail(raises=AssertionError, reason="a routine's implicit reads are not recorded")
def test_routine_of_a_cursor_reads_the_time_zone_of_its_first_fetch(connection):
    connection.execute(
        """CREATE FUNCTION get_day(timestamptz) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN extract(day FROM $1); END'"""
    )
    connection.execute(
        """SET timezone = 'UTC'; BEGIN; DECLARE numbers CURSOR FOR
            SELECT seat FROM seats WHERE seat = get_day('2020-01-01 20:00+00');
        SET timezone = 'Asia/Tokyo'"""
    )
    assert query_column(connection, "FETCH ALL FROM numbers") == [2] * 60


TIME = "(timestamptz '2020-01-01 20:00+00' + seat * interval '1 s')"


@pytest.mark.parametrize(
    "condition, read_names",
    [
        (f"{TIME} < now() - interval '1 hour'", ["timezone"]),
        (f"{TIME}::date < current_date", ["timezone"]),
        (f"extract(day FROM {TIME}) > 0", ["timezone"]),
        (f"{TIME}::text <> ''", ["timezone", "datestyle"]),
        ("concat(seat, 'a') <> ''", []),
        ("concat(seat * interval '1 s') <> ''", ["intervalstyle"]),
        ("concat(seat::float8) <> ''", ["extra_float_digits"]),
    ],
)
def test_cursor_allows_changes_of_the_settings_that_it_does_not_read(
    connection, condition, read_names
):
    values = {
        "timezone": "Asia/Tokyo",
        "datestyle": "ISO, DMY",
        "intervalstyle": "iso_8601",
        "extra_float_digits": "0",
    }
    refused_names = []
    for name, value in values.items():
        connection.execute(
            f"""BEGIN; DECLARE numbers CURSOR FOR SELECT seat FROM seats WHERE {condition}
                ORDER BY service_id; SET {name} = '{value}'"""
        )
        try:
            assert connection.execute("FETCH ALL FROM numbers").rowcount == SEAT_COUNT
        except errors.FeatureNotSupported:
            refused_names.append(name)
        connection.execute("ROLLBACK")
    assert refused_names == read_names


def test_routine_reads_the_setting_that_it_has_assigned(connection):
    connection.execute(
        """CREATE FUNCTION parse_bound(value int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('app.bound', value::text, true);
            RETURN current_setting('app.bound')::int; END $$"""
    )
    query = "SELECT parse_bound(100), (SELECT count(*) FROM seats WHERE seat = parse_bound(5))"
    assert connection.execute(query).fetchall() == [(100, 60)]


def test_routine_of_a_cursor_reads_its_set_clause(database, connection):
    connection.execute(
        """CREATE FUNCTION get_bound() RETURNS int STABLE LANGUAGE plpgsql SET app.bound = '5'
            AS $$ BEGIN RETURN current_setting('app.bound')::int; END $$"""
    )
    declaration = "DECLARE {} CURSOR FOR SELECT seat FROM seats WHERE seat = {} ORDER BY service_id"
    connection.execute("SET app.bound = 0; BEGIN")
    connection.execute(f"UPDATE seats SET owner = 'Ada' WHERE service_id = {database.keys[0]}")
    connection.execute(declaration.format("own", "get_bound()"))
    connection.execute(
        declaration.format("mixed", "get_bound() - current_setting('app.bound')::int")
    )
    connection.execute("SET LOCAL app.bound = 1")
    assert query_column(connection, "FETCH ALL FROM own") == [5] * 60
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute("FETCH ALL FROM mixed")
