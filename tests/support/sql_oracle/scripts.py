"""Generates short scripts in which an earlier statement decides what a later one means.

Each maker yields the statements of one script, which runs in an empty schema.
"""

from random import Random

from .comparison import ANY_ORDER, DEFAULT_SETTINGS
from .values import COLUMN_TYPES, draw_value, format_literal

# The types of one list convert into each other, and so does each of its literals.
CONVERTIBLE_TYPES = [
    (["date", "timestamp", "timestamptz"], ["2024-03-31", "2024-03-31 02:30", "2024-04-01 12:00"]),
    (["real", "float8", "numeric", "numeric(6,1)"], ["0.1", "0.25", "2", "7.5"]),
    (["text", "varchar(6)", "char(4)"], ["a", "a ", "ab", "b  "]),
]
KEY_ACTIONS = ["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"]
SETTING_CHANGES = ["TimeZone = 'Asia/Tokyo'", "TimeZone = 'UTC'", "DateStyle = 'ISO, DMY'"]


def make_type_change(random):
    """Definitions and a prepared statement with literals outlive the type of their column."""
    types, values = random.choice(CONVERTIBLE_TYPES)

    def make_condition():
        return f"value {random.choice(['=', '<>', '<', '>='])} '{random.choice(values)}'"

    yield f"CREATE TABLE item (id int, value {random.choice(types)} DEFAULT '{values[1]}')"
    yield random.choice(
        [
            f"ALTER TABLE item ADD CHECK ({make_condition()})",
            f"CREATE UNIQUE INDEX ON item (id) WHERE {make_condition()}",
        ]
    )
    yield f"PREPARE lookup AS SELECT id FROM item WHERE {make_condition()}"
    yield f"ALTER TABLE item ALTER value TYPE {random.choice(types)}"
    for value in random.choices([f"'{value}'" for value in values] + ["DEFAULT"], k=6):
        yield f"INSERT INTO item VALUES (1, {value}) RETURNING value"
    yield "EXECUTE lookup"


def make_combined_actions(random):
    """The actions of one ALTER TABLE run in passes, and each USING reads the old row."""
    actions = [
        "ALTER net TYPE numeric USING net / 10.0",
        "ALTER tax TYPE numeric USING net + tax",
        "ALTER gross TYPE numeric(8,2)",
        "ADD CONSTRAINT positive CHECK (net > 0)",
        "DROP CONSTRAINT IF EXISTS positive",
        "ALTER tax SET DEFAULT 7",
        "ALTER tax DROP DEFAULT",
        "ADD valid_until timestamp(0) DEFAULT '294276-12-31 23:59:59.999999'",
    ]
    yield "CREATE TABLE fare (id int PRIMARY KEY, net int, tax int, gross int)"
    yield "INSERT INTO fare VALUES (1, 15, 3, 18)"
    yield f"ALTER TABLE fare {', '.join(random.sample(actions, random.randint(2, 4)))}"
    yield "INSERT INTO fare (id, net) VALUES (2, -1)"
    yield "INSERT INTO fare (id, net) VALUES (3, 1)"
    yield "UPDATE fare SET id = -id RETURNING id, net, tax, gross"


def make_generated_column(random):
    expression = random.choice(["net * 2", "net / 3", "length(id || note)"])
    yield (
        "CREATE TABLE fare (id int, net numeric, note text,"
        f" gross int GENERATED ALWAYS AS ({expression}) STORED)"
    )
    yield "INSERT INTO fare VALUES (1, 1.3, '')"
    yield f"ALTER TABLE fare ALTER gross TYPE {random.choice(['int8', 'numeric(8,2)'])}"
    for assignment in random.sample(["id = 22", "net = 2.2", "note = 'a'", "gross = DEFAULT"], 3):
        yield f"UPDATE fare SET {assignment} RETURNING gross"


def make_renamed_objects(random):
    """Views and defaults keep the columns and relations that their names once meant."""
    join = random.choice(["NATURAL JOIN sale", "JOIN sale USING (id)", "NATURAL LEFT JOIN sale"])
    default = random.choice(
        ["nextval('counter')", "setval('counter', 9)", "'seat'::regclass IS NULL"]
    )
    yield "CREATE SEQUENCE counter; CREATE SCHEMA other; CREATE SEQUENCE other.counter START 50"
    yield "CREATE TABLE seat (id int, coach int); CREATE TABLE sale (id int, price int)"
    yield f"CREATE TABLE note (id int, value int8 DEFAULT ({default})::int)"
    yield "INSERT INTO seat VALUES (1, 2), (2, 2); INSERT INTO sale VALUES (1, 30)"
    yield f"CREATE VIEW sold AS SELECT id FROM seat {join}"
    yield "CREATE VIEW named AS SELECT 'other'::regnamespace::text, 'counter'::regclass::text"
    changes = [
        "ALTER TABLE sale RENAME price TO coach",
        "ALTER TABLE sale ADD coach int",
        "ALTER TABLE sale RENAME TO old_sale",
        "ALTER SEQUENCE counter RENAME TO old_counter",
        "SET search_path = other, public",
        "CREATE VIEW outer_view AS TABLE sold; CREATE OR REPLACE VIEW sold AS TABLE outer_view",
        "DROP TABLE seat CASCADE",
    ]
    for change in random.sample(changes, 3):
        yield change
        yield from ["TABLE sold", "INSERT INTO note (id) VALUES (1) RETURNING value"]
    yield "SELECT last_value FROM other.counter"


def make_foreign_keys(random):
    """Several keys act on one row, and none was validated.

    PostgreSQL runs them in the text order of their OIDs, so a script at OID 100000 may differ.
    """
    yield "CREATE TABLE trip (id int PRIMARY KEY); INSERT INTO trip VALUES (1), (2), (3)"
    yield "CREATE TABLE leg (id int PRIMARY KEY, trip_id int, other_trip_id int)"
    yield "CREATE TABLE stop (id int PRIMARY KEY, trip_id int, leg_id int)"
    for table in ("leg", "stop"):
        rows = (f"({key}, {random.randint(1, 4)}, {random.randint(1, 3)})" for key in (1, 2, 3))
        yield f"INSERT INTO {table} VALUES {', '.join(rows)}"
    keys = [
        "leg ADD FOREIGN KEY (trip_id) REFERENCES trip",
        "leg ADD FOREIGN KEY (other_trip_id) REFERENCES trip",
        "stop ADD FOREIGN KEY (trip_id) REFERENCES trip",
        "stop ADD FOREIGN KEY (leg_id) REFERENCES leg",
    ]
    for key in random.sample(keys, 4):
        on_delete, on_update = random.choices(KEY_ACTIONS, k=2)
        yield f"ALTER TABLE {key} ON DELETE {on_delete} ON UPDATE {on_update} NOT VALID"
    for _ in range(4):
        table = random.choice(["trip", "trip", "leg", "stop"])
        write = random.choice([f"DELETE FROM {table}", f"UPDATE {table} SET id = id + 10"])
        yield f"{write} WHERE id = {random.randint(1, 3)}"
    yield from ["TABLE trip", "TABLE leg", "TABLE stop"]


def make_mixed_keys(random):
    """A key column meets a value or a column of another type, whose equality differs."""
    types, values = random.choice(CONVERTIBLE_TYPES)
    for table in ("low", "high"):
        columns = f"id int, value {random.choice(types)}"
        yield f"CREATE TABLE {table} ({columns}, PRIMARY KEY (id, value))"
        rows = ", ".join(f"({key}, '{value}')" for key in (1, 2) for value in values)
        yield f"INSERT INTO {table} VALUES {rows} ON CONFLICT DO NOTHING"
    for _ in range(3):
        value = f"'{random.choice(values)}'::{random.choice(types)}".replace(
            "::char(4)", "::bpchar"
        )
        yield f"SELECT * FROM low WHERE value = {value}"
        yield f"SELECT nullif(value, {value}) FROM low"
    kind = random.choice(["", "LEFT", "RIGHT", "FULL"])
    yield f"SELECT * FROM low {kind} JOIN high USING (id, value)"
    yield (
        f"WITH RECURSIVE steps (value, depth) AS (SELECT value, 0 FROM low UNION ALL"
        f" SELECT value::{random.choice(types)}, 1 FROM steps WHERE depth = 0) TABLE steps"
    )


def make_setting_changes(random):
    """A setting changes under a cursor, inside a statement, or until the end of a transaction."""
    name = f"app.n{random.getrandbits(48)}"
    yield "CREATE TABLE trip (id int PRIMARY KEY, departure timestamptz)"
    yield "INSERT INTO trip SELECT n, '2027-01-02 00:00Z'::timestamptz + n * interval '3 hours'" + (
        " FROM generate_series(1, 8) n"
    )
    yield "BEGIN"
    yield (
        "DECLARE trips CURSOR FOR SELECT id FROM trip WHERE departure < "
        + random.choice(["'2027-01-02 18:00'", "'01/02/2027 15:00'", "timestamptz '01/03/2027'"])
        + random.choice(["", " FOR UPDATE", " ORDER BY -id FOR SHARE"])
    )
    yield from ["FETCH trips", f"SET {random.choice(SETTING_CHANGES)}", "FETCH ALL trips"]
    yield "PREPARE identity (text) AS SELECT $1"
    changes = [
        f"SET LOCAL {name} = '1'",
        f"EXECUTE identity (set_config('{name}', '2', {random.choice(['true', 'false'])}))",
        f"SELECT set_config('{name}', concat(current_setting('{name}', true), id), false)"
        " FROM trip",
    ]
    yield from random.sample(changes, 2)
    yield f"SELECT current_setting('{name}', true)"
    yield random.choice(["COMMIT", "ROLLBACK"])
    yield f"SELECT current_setting('{name}', true)"


def make_time_input(random):
    """Assembles the text of a time value from optional parts."""

    def choose_part(alternatives):
        return random.choice(alternatives.split("|"))

    def make_clock():
        return choose_part(
            "02:30|2:3|11:59:59|12:00:00|00:00:60|11:59:60|23:59:59|24:00:00|10:30:00"
        ) + choose_part("|||.0|.5|.000|.9999999")

    field = choose_part("HOUR|MINUTE|SECOND|HOUR TO MINUTE|DAY TO SECOND|MINUTE TO SECOND")
    offset = choose_part("2|-3|5:30|-1:15")
    yield f"SET TIME ZONE INTERVAL '{offset}' {choose_part('HOUR|HOUR TO MINUTE')}"
    for _ in range(8):
        clock = make_clock() + choose_part("||| AM| PM")
        # Without the space, PostgreSQL takes `PM-05:30` for the name of a POSIX zone.
        zone = choose_part("|||| Z| +02| -05:30| IST| CEST| America/New_York")
        day = choose_part("2024-01-15 |2024-10-27T|2024-01-15-|15 Jan 2024 |01/02/2024 |20240115 ")
        type_name = choose_part("timestamp|timestamptz|timestamptz|timestamp(0)|date")
        yield f"SELECT '{day}{clock}{zone}'::{type_name}"
        yield f"SELECT '{clock}'::time"
        interval = f"'{choose_part('||-|1 day |2 ')}{make_clock()}'"
        yield f"SELECT interval {interval} {random.choice(['', '', field])}"


def make_rare_expressions(random):
    def make_subscript():
        bounds = random.choices(["", "0", "1", "2", "5"], k=2)
        return random.choice([f"[{':'.join(bounds)}]", f"[{random.randint(0, 3)}]"])

    yield "CREATE TABLE item (low int2, high int8, list int[])"
    yield "INSERT INTO item VALUES (1, 5, '{10,20,30}')"
    yield f"SELECT list{make_subscript()}{make_subscript()} FROM item"
    width, flag = random.choice(["6", "-4", "0", "NULL::int"]), random.choice(["", "-"])
    yield f"SELECT format('%{flag}*s|%2${flag}*1$L', {width}, 'A')"
    low, high = random.sample(["low", "high", "1", "2.5"], 2)
    yield f"PREPARE bounded AS SELECT low FROM item WHERE $1 BETWEEN {low} AND {high}"
    yield "EXECUTE bounded ('2')"
    # test_scripts.py has the expected failure of a float's text.
    type_name = random.choice([name for name in COLUMN_TYPES if name != "float8"])
    value = format_literal(type_name, draw_value(random, type_name))
    yield f"CREATE TABLE typed AS SELECT {value} AS value"
    yield "CREATE INDEX ON typed (('#'::text || value))"
    alias, name = random.choice(
        [("regclass", "item"), ("regtype", "int2"), ("regnamespace", "public")]
    )
    yield f"SELECT '{{{name}}}'::{alias}[], ARRAY['{name}'::{alias}]::text"


SCRIPT_MAKERS = [
    make_type_change,
    make_combined_actions,
    make_generated_column,
    make_renamed_objects,
    make_foreign_keys,
    make_mixed_keys,
    make_setting_changes,
    make_time_input,
    make_rare_expressions,
]
RESET_STATEMENTS = [
    "ROLLBACK",
    f"DEALLOCATE ALL; RESET search_path; {DEFAULT_SETTINGS}",
    "DROP SCHEMA IF EXISTS other CASCADE",
    "DROP VIEW IF EXISTS sold, named CASCADE",
    "DROP TABLE IF EXISTS item, fare, seat, sale, old_sale, note, trip, leg, stop",
    "DROP TABLE IF EXISTS low, high, typed",
    "DROP SEQUENCE IF EXISTS counter, old_counter",
]


def run_scripts(servers, make_script, seed, script_count):
    """Return the statements of the first script that differs, or an empty list."""
    random = Random(seed)
    for _ in range(script_count):
        statements = list(make_script(random))
        for statement in statements:
            servers.compare_statement(statement, ANY_ORDER)
        for statement in RESET_STATEMENTS:
            servers.compare_statement(statement)
        if servers.differences:
            return statements
    return []
