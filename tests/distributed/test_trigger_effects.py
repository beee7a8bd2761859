"""The effects of a trigger on sequences and settings count on whichever pair it runs."""

from contextlib import suppress

import pytest
from distributed_database import fetch_owners, sell_seat
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

KEYLESS_UPDATE = "UPDATE seats SET owner = 'Ada' WHERE seat = 1"


def create_trigger(connection, body):
    connection.execute(
        f"""DROP SEQUENCE IF EXISTS trigger_ids; CREATE SEQUENCE trigger_ids;
        CREATE OR REPLACE FUNCTION run_effect() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER effect BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION run_effect()""",
        prepare=False,
    )


def restrict_to_key(key, statements):
    return f"IF NEW.service_id = {key} THEN {statements}; END IF"


def draw_values(database):
    with database.open_connection() as connection:
        statement = "SELECT nextval('trigger_ids') FROM seats WHERE service_id = {} AND seat = 1"
        return sorted(query_value(connection, statement.format(key)) for key in database.keys)


@pytest.mark.parametrize("pair_index", [0, 1, 2])
@pytest.mark.parametrize("position", [10, 1000], ids=["back", "forward"])
def test_setval_sets_every_pair(database, connection, pair_index, position):
    setval = f"PERFORM setval('trigger_ids', {position})"
    create_trigger(connection, restrict_to_key(database.keys[pair_index], setval))
    connection.execute("SELECT setval('trigger_ids', 500)")
    assert connection.execute(KEYLESS_UPDATE).rowcount == 60
    assert query_value(connection, "SELECT currval('trigger_ids')") == position
    assert draw_values(database) == [position + 1, position + 2, position + 3]


@pytest.mark.parametrize("pair_index", [0, 1, 2])
def test_furthest_setval_prevails(database, connection, pair_index):
    position = f"CASE holdfast_key_pair(NEW.service_id) WHEN {pair_index + 1} THEN 900 ELSE 9 END"
    create_trigger(connection, f"PERFORM setval('trigger_ids', {position})")
    connection.execute(KEYLESS_UPDATE)
    assert draw_values(database) == [901, 902, 903]


def test_value_drawn_after_setval_does_not_repeat(database, connection):
    statements = "PERFORM setval('trigger_ids', 1000); PERFORM nextval('trigger_ids')"
    create_trigger(connection, restrict_to_key(database.keys[1], statements))
    connection.execute(KEYLESS_UPDATE)
    assert 1000 < query_value(connection, "SELECT lastval()") < min(draw_values(database))


@pytest.mark.parametrize("failing_index", [1, 2])
def test_failed_statement_keeps_setval(database, connection, failing_index):
    setval = restrict_to_key(database.keys[1], "PERFORM setval('trigger_ids', 1000)")
    failure = restrict_to_key(database.keys[failing_index], "PERFORM 1 / 0")
    create_trigger(connection, f"{setval}; {failure}")
    with pytest.raises(errors.DivisionByZero):
        connection.execute(KEYLESS_UPDATE)
    assert draw_values(database) == [1001, 1002, 1003]


@pytest.mark.parametrize("pair_index", [0, 1, 2])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_set_config_changes_the_session(database, connection, pair_index, ending):
    statements = """PERFORM set_config('app.lasting', 'a', false);
        PERFORM set_config('app.local', 'b', true); RESET lock_timeout"""
    create_trigger(connection, restrict_to_key(database.keys[pair_index], statements))
    query = """SELECT current_setting('app.lasting', true), current_setting('app.local', true),
        current_setting('lock_timeout')"""
    connection.execute("SET lock_timeout = '9s'")
    connection.execute("BEGIN")
    connection.execute(KEYLESS_UPDATE)
    assert connection.execute(query).fetchone() == ("a", "b", "0")
    connection.execute(ending)
    expected_values = ("a", "", "0") if ending == "COMMIT" else ("", "", "9s")
    assert connection.execute(query).fetchone() == expected_values


def test_function_of_a_query_of_all_pairs_has_its_effects(database, connection):
    create_trigger(connection, "NULL")
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION change_state() RETURNS bool LANGUAGE sql AS $$
            SELECT setval('trigger_ids', 1000) > 0 AND set_config('app.a', 'a', false) > '' $$;
        CREATE OR REPLACE FUNCTION check_seat(key int) RETURNS bool STABLE LANGUAGE plpgsql AS $$
            BEGIN RETURN CASE key WHEN {database.keys[1]} THEN change_state() END; END $$""",
        prepare=False,
    )
    connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[0]}")
    assert connection.execute("SELECT FROM seats WHERE check_seat(service_id)").rowcount == 5
    assert query_value(connection, "SHOW app.a") == "a"
    assert draw_values(database) == [1001, 1002, 1003]


def test_deferred_trigger_sees_the_flag_of_another_pair(database, connection):
    flag = "PERFORM set_config('app.is_dirty', 'on', true)"
    create_trigger(connection, restrict_to_key(database.keys[1], flag))
    connection.execute(
        """CREATE OR REPLACE FUNCTION check_flag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_setting('app.is_dirty', true) IS DISTINCT FROM 'on'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER flag AFTER UPDATE ON seats INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION check_flag()""",
        prepare=False,
    )
    with pytest.raises(errors.AssertFailure):
        connection.execute(KEYLESS_UPDATE)


def test_notices_of_each_pair_follow_ddl(connection):
    notices = []
    with connection.transaction():
        create_trigger(connection, "RAISE WARNING 'changed'")
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("DROP TABLE IF EXISTS absent")
        connection.execute(KEYLESS_UPDATE)
    assert notices == ['table "absent" does not exist, skipping'] + ["changed"] * 60


@pytest.mark.parametrize("table", ["tickets", "ticket_scans"])
@pytest.mark.parametrize("level", ["STATEMENT", "ROW"])
def test_trigger_never_sees_a_part_of_a_cascade(database, table, level):
    action = "ON DELETE CASCADE ON UPDATE CASCADE"
    with database.open_connection() as connection:
        connection.execute(
            f"""CREATE TABLE tickets (service_id int, seat int, PRIMARY KEY (service_id, seat));
            CREATE TABLE ticket_scans (LIKE tickets);
            SELECT create_distributed_table('tickets', 'service_id');
            SELECT create_distributed_table('ticket_scans', 'service_id');
            ALTER TABLE tickets ADD FOREIGN KEY (service_id, seat) REFERENCES seats {action};
            ALTER TABLE ticket_scans ADD FOREIGN KEY (service_id, seat) REFERENCES tickets {action};
            CREATE OR REPLACE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN RETURN NULL; END'"""
        )
        try:
            for event in "DELETE", "UPDATE":
                connection.execute(
                    f"""CREATE TRIGGER on_{event} AFTER {event} ON {table}
                    REFERENCING OLD TABLE rows FOR EACH {level} EXECUTE FUNCTION do_nothing()"""
                )
            for statement in "DELETE FROM seats", "UPDATE seats SET seat = 9":
                with pytest.raises(errors.FeatureNotSupported):
                    connection.execute(f"{statement} WHERE seat = 1")
            assert connection.execute(KEYLESS_UPDATE).rowcount == 60
            assert connection.execute("DELETE FROM seats WHERE service_id = 1").rowcount == 5
        finally:
            connection.execute("DROP TABLE tickets, ticket_scans")


@pytest.mark.parametrize("ending", ["", "PERFORM 1 / 0;"], ids=["commit", "failure"])
def test_deferred_trigger_of_a_vote_changes_the_session(database, connection, ending):
    create_trigger(connection, "NULL")
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_advisory_lock(5), nextval('trigger_ids'); {ending} RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER lock AFTER UPDATE ON seats INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION take_lock()""",
        prepare=False,
    )
    with suppress(errors.DivisionByZero), connection.transaction():
        sell_seat(connection, database.keys[0], "Ada")
        fetch_owners(connection, database.keys[1:])
    assert query_value(connection, "SELECT currval('trigger_ids')") == 1
    with database.open_connection() as rival:
        fetch_owners(rival, database.keys[1:])
        assert not query_value(rival, "SELECT pg_try_advisory_xact_lock(5)")
    assert query_value(connection, "SELECT pg_advisory_unlock(5)")


INCREMENT = "PERFORM set_config('app.count', (current_setting('app.count')::int + 1)::text, {})"


def add_after_trigger(connection, body):
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION run_late_effect() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {body}; RETURN NULL; END $$;
        CREATE TRIGGER late AFTER UPDATE ON seats
            FOR EACH ROW EXECUTE FUNCTION run_late_effect()""",
        prepare=False,
    )


@pytest.mark.parametrize("is_local", [False, True], ids=["session", "local"])
@pytest.mark.parametrize("skipped_pair", [0, 1, 2, 3])
@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
def test_trigger_counts_all_rows_in_a_setting(connection, timing, skipped_pair, is_local):
    bodies = [INCREMENT.format(is_local), "NULL"]
    create_trigger(connection, bodies[timing != "BEFORE"])
    add_after_trigger(connection, bodies[timing != "AFTER"])
    condition = f"seat = 1 AND holdfast_key_pair(service_id) <> {skipped_pair}"
    row_count = query_value(connection, f"SELECT count(*) FROM seats WHERE {condition}")
    connection.execute("SET app.count = 0")
    with connection.transaction():
        update = f"UPDATE seats SET owner = current_setting('app.count') WHERE {condition}"
        assert connection.execute(update).rowcount == row_count
        assert query_value(connection, "SHOW app.count") == str(row_count)
    assert query_value(connection, "SHOW app.count") == str(0 if is_local else row_count)
    owners = query_column(connection, f"SELECT owner::int FROM seats WHERE {condition} ORDER BY 1")
    assert owners == (list(range(row_count)) if timing == "BEFORE" else [0] * row_count)


def test_flag_that_before_triggers_set_and_after_triggers_clear_ends_cleared(database, connection):
    create_trigger(connection, "SET app.flag = 'on'")
    add_after_trigger(connection, restrict_to_key(database.keys[0], "SET app.flag = 'off'"))
    assert connection.execute(KEYLESS_UPDATE).rowcount == 60
    assert query_value(connection, "SHOW app.flag") == "off"


def test_count_of_both_before_and_after_triggers_is_refused(connection):
    create_trigger(connection, INCREMENT.format(False))
    add_after_trigger(connection, INCREMENT.format(False))
    connection.execute("SET app.count = 0")
    with pytest.raises(errors.FeatureNotSupported, match="both before and after"):
        connection.execute(KEYLESS_UPDATE)
    assert query_value(connection, "SHOW app.count") == "0"


def test_sequential_write_sees_no_row_that_its_trigger_inserts(database, connection):
    insert = "INSERT INTO seats (service_id, seat) VALUES ({}, 6)"
    inserts = "; ".join(insert.format(key) for key in database.keys[1:])
    create_trigger(connection, INCREMENT.format(False))
    add_after_trigger(connection, restrict_to_key(database.keys[0], inserts))
    connection.execute("SET app.count = 0")
    assert connection.execute(f"{KEYLESS_UPDATE} OR seat = 6").rowcount == 60
    assert query_column(connection, "SELECT owner FROM seats WHERE seat = 6") == [None, None]
    assert query_value(connection, "SHOW app.count") == "60"


def test_sequential_write_survives_takeovers(create_database):
    database = create_database(3)
    with database.open_connection() as connection, database.open_connection() as blocker:
        create_trigger(connection, INCREMENT.format(False))
        for session in connection, blocker:
            session.execute("SET app.count = 0")
        with blocker.transaction():
            sell_seat(blocker, database.keys[1], "Bob")
            update = start_call(connection.execute, KEYLESS_UPDATE)
            database.wait_for_waiters(1, 1)
            for pair_index in range(2):
                database.cluster.kill_node("primary", pair_index)
        assert update.result(timeout=60).rowcount == 60
        assert query_value(connection, "SHOW app.count") == "60"


@pytest.mark.xfail(raises=errors.AssertFailure, reason="later pairs have not written their rows")
def test_after_trigger_sees_the_count_of_all_before_triggers(database):
    with database.open_connection() as connection:
        create_trigger(connection, INCREMENT.format(False))
        add_after_trigger(connection, "ASSERT current_setting('app.count') = '60'")
        connection.execute(f"SET app.count = 0; {KEYLESS_UPDATE}")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE seats SET owner = (SELECT current_setting('app.count')) WHERE seat = 1",
        "UPDATE seats SET owner = '0' WHERE seat = 1 AND current_setting('app.count') = '0'",
        "UPDATE seats SET owner = '0' WHERE seat = 1 AND (SELECT get_count()) = '0'",
        """WITH start AS MATERIALIZED (SELECT current_setting('app.count') AS value)
            UPDATE seats SET owner = value FROM start WHERE seat = 1""",
        "UPDATE seats SET owner = value FROM get_count() value WHERE seat = 1",
    ],
    ids=["subquery", "condition", "routine", "cte", "from"],
)
def test_value_that_is_read_once_precedes_all_triggers(connection, statement):
    create_trigger(connection, INCREMENT.format(False))
    connection.execute(
        """SET app.count = 0; CREATE OR REPLACE FUNCTION get_count() RETURNS text STABLE
            LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.count'); END $$""",
        prepare=False,
    )
    assert connection.execute(statement).rowcount == 60
    assert query_column(connection, "SELECT owner FROM seats WHERE seat = 1") == ["0"] * 60


@pytest.mark.parametrize("is_before_local", [False, True])
@pytest.mark.parametrize("is_after_local", [False, True])
def test_after_trigger_clears_what_before_triggers_assign(
    connection, is_before_local, is_after_local
):
    create_trigger(connection, INCREMENT.format(is_before_local))
    add_after_trigger(connection, f"PERFORM set_config('app.count', '-1', {is_after_local})")
    connection.execute("SET app.count = 0")
    with connection.transaction():
        assert connection.execute(KEYLESS_UPDATE).rowcount == 60
        assert query_value(connection, "SHOW app.count") == "-1"
    expected_count = -1 if not is_after_local else 0 if is_before_local else 60
    assert query_value(connection, "SHOW app.count") == str(expected_count)


RUNS_IN_PARALLEL = pytest.mark.xfail(
    raises=AssertionError, reason="the pairs run the triggers in parallel", strict=True
)


@pytest.mark.parametrize(
    "condition",
    [
        "seat = current_setting('app.seat')::int",
        "seat = 1 AND current_setting('application_name') <> 'app.count'",
        "seat = get_seat()",
        pytest.param("seat = 1 AND current_setting('app.count') <> ''", marks=RUNS_IN_PARALLEL),
    ],
    ids=["other", "builtin", "routine", "same"],
)
def test_trigger_counts_all_rows_if_the_condition_reads_a_setting(connection, condition):
    create_trigger(connection, INCREMENT.format(False))
    connection.execute(
        """CREATE OR REPLACE FUNCTION get_seat() RETURNS int STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN current_setting('app.seat'); END $$;
        CREATE OR REPLACE FUNCTION choose_seat() RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN RETURN set_config('app.seat', '1', false); END $$;
        SET app.count = 0; SELECT choose_seat()""",
        prepare=False,
    )
    connection.execute(f"UPDATE seats SET owner = 'Ada' WHERE {condition}")
    assert query_value(connection, "SHOW app.count") == "60"


def test_read_after_an_undone_assignment_of_an_after_trigger_is_refused(connection):
    create_trigger(connection, INCREMENT.format(False))
    block = """BEGIN PERFORM set_config('app.count', '0', false); RAISE 'undo';
        EXCEPTION WHEN others THEN NULL; END"""
    add_after_trigger(connection, f"{block}; {INCREMENT.format(False)}")
    connection.execute("SET app.count = 0")
    with pytest.raises(errors.FeatureNotSupported, match="both before and after"):
        connection.execute(KEYLESS_UPDATE)


@RUNS_IN_PARALLEL
def test_trigger_counts_all_rows_in_a_builtin_setting(connection):
    create_trigger(connection, INCREMENT.format(False).replace("app.count", "application_name"))
    connection.execute(f"SET application_name = '0'; {KEYLESS_UPDATE}", prepare=False)
    assert query_value(connection, "SHOW application_name") == "60"


@RUNS_IN_PARALLEL
def test_deferred_trigger_counts_all_rows_in_a_setting(connection):
    create_trigger(connection, INCREMENT.format(True))
    connection.execute(
        """DROP TRIGGER effect ON seats; SET app.count = 0;
        CREATE CONSTRAINT TRIGGER effect AFTER UPDATE ON seats INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION run_effect()""",
        prepare=False,
    )
    with connection.transaction():
        connection.execute(KEYLESS_UPDATE)
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
        assert query_value(connection, "SHOW app.count") == "60"


@RUNS_IN_PARALLEL
def test_trigger_that_calls_setval_counts_all_rows_in_a_setting(connection):
    create_trigger(connection, f"PERFORM setval('trigger_ids', 5); {INCREMENT.format(False)}")
    connection.execute(f"SET app.count = 0; {KEYLESS_UPDATE}", prepare=False)
    assert query_value(connection, "SHOW app.count") == "60"


@pytest.mark.xfail(raises=AssertionError, reason="an override cannot be NULL", strict=True)
def test_setting_that_an_after_trigger_defines_is_null_for_all_rows(connection):
    add_after_trigger(connection, "PERFORM set_config('app.done', '1', true)")
    update = f"{KEYLESS_UPDATE} AND current_setting('app.done', true) IS NULL"
    assert connection.execute(update).rowcount == 60


@pytest.mark.xfail(raises=AssertionError, reason="an equal value leaves no override", strict=True)
def test_after_trigger_that_assigns_the_present_value_follows_later_pairs(database, connection):
    create_trigger(connection, restrict_to_key(database.keys[1], "SET app.flag = 'on'"))
    add_after_trigger(connection, restrict_to_key(database.keys[0], "SET app.flag = 'off'"))
    connection.execute("SET app.flag = 'off'")
    connection.execute(KEYLESS_UPDATE)
    assert query_value(connection, "SHOW app.flag") == "off"


CHANGE_PHASE = "PERFORM set_config('app.phase', '1', false)"
READ_PHASE = "current_setting('app.phase')"
HIDDEN_SETTING_NAMES = {
    "stored_reader": (CHANGE_PHASE, "read_stored()"),
    "nested_reader": (CHANGE_PHASE, "read_nested()"),
    "reader_of_view": (CHANGE_PHASE, "read_view()"),
    "computing_reader": (CHANGE_PHASE, "read_computed()"),
    "computing_condition": (CHANGE_PHASE, "current_setting(concat('app.', 'phase'))"),
    "stored_setter": ("PERFORM change_stored()", READ_PHASE),
    "setter_of_view": ("PERFORM phase FROM changed_phase", READ_PHASE),
    "computing_setter": ("PERFORM set_config('app.' || 'phase', '1', false)", READ_PHASE),
    "dynamic_setter": ("EXECUTE format('SET app.%s = 1', 'phase')", READ_PHASE),
}


@pytest.mark.parametrize("case", HIDDEN_SETTING_NAMES)
def test_value_that_is_read_once_precedes_triggers_if_its_name_is_hidden(database, case):
    body, value = HIDDEN_SETTING_NAMES[case]
    with database.open_connection() as connection, connection.transaction(force_rollback=True):
        connection.execute(
            f"""CREATE VIEW phases AS SELECT {READ_PHASE} AS phase;
            CREATE VIEW changed_phase AS SELECT set_config('app.phase', '1', false) AS phase;
            CREATE FUNCTION change_stored() RETURNS text RETURN set_config('app.phase', '1', false);
            CREATE FUNCTION read_stored() RETURNS text STABLE RETURN {READ_PHASE};
            CREATE FUNCTION read_nested() RETURNS text STABLE LANGUAGE plpgsql
                AS $$ BEGIN RETURN read_stored(); END $$;
            CREATE FUNCTION read_view() RETURNS text STABLE LANGUAGE plpgsql
                AS $$ BEGIN RETURN (SELECT phase FROM phases); END $$;
            CREATE FUNCTION read_computed() RETURNS text STABLE LANGUAGE plpgsql
                AS $$ BEGIN RETURN current_setting('app.' || 'phase'); END $$;
            SET app.phase = 0""",
            prepare=False,
        )
        create_trigger(connection, body)
        assert connection.execute(f"{KEYLESS_UPDATE} AND (SELECT {value}) = '0'").rowcount == 60


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE TRIGGER phase BEFORE UPDATE ON seats FOR EACH ROW WHEN ({call} = '1')"
        " EXECUTE FUNCTION run_effect()",
        "ALTER TABLE seats ADD CHECK ({call} || owner <> '')",
    ],
    ids=["trigger_condition", "check"],
)
def test_value_that_is_read_once_precedes_a_change_in_a_definition(database, definition):
    with database.open_connection() as connection, connection.transaction(force_rollback=True):
        create_trigger(connection, "NULL")
        # Without any routine that changes a setting, the pairs would run in parallel.
        connection.execute("CREATE PROCEDURE change_other() LANGUAGE sql AS 'SET app.other = 1'")
        connection.execute(definition.format(call="set_config('app.phase', '1', false)"))
        connection.execute("SET app.phase = 0")
        assert (
            connection.execute(f"{KEYLESS_UPDATE} AND (SELECT {READ_PHASE}) = '0'").rowcount == 60
        )


NEEDLESS_PARALLELISM = pytest.mark.xfail(
    raises=AssertionError, reason="the definition counts as a change of every setting"
)


@pytest.mark.parametrize(
    "definition",
    [
        pytest.param("SELECT", id="none"),
        pytest.param(
            "ALTER TABLE seats ADD CHECK (set_config('app.other', '1', false) || owner <> '')",
            marks=NEEDLESS_PARALLELISM,
            id="check",
        ),
        pytest.param(
            """CREATE FUNCTION is_equal(int, int) RETURNS bool LANGUAGE sql AS 'SELECT $1 = $2';
            CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = is_equal)""",
            marks=NEEDLESS_PARALLELISM,
            id="operator",
        ),
    ],
)
def test_trigger_counts_all_rows_beside_an_unrelated_definition(database, definition):
    next_count = "(current_setting('app.count')::int + 1)::text"
    with database.open_connection() as connection, connection.transaction(force_rollback=True):
        create_trigger(connection, f"PERFORM set_config('app.count', {next_count}, false)")
        connection.execute(f"{definition}; SET app.count = 0; SET app.phase = 0", prepare=False)
        connection.execute(f"{KEYLESS_UPDATE} AND {READ_PHASE} = '0'")
        assert query_value(connection, "SHOW app.count") == "60"
