"""The types and values of parameters, compared with PostgreSQL."""

import psycopg
import pytest
from postgres_tools import query_value

SCHEMA = """
CREATE DOMAIN station_code AS varchar(3);
CREATE DOMAIN day_count AS interval day;
CREATE DOMAIN rate AS numeric(6, 2) NOT NULL CHECK (VALUE > 0);
CREATE DOMAIN small_rate AS rate CHECK (VALUE < 1);
CREATE DOMAIN station_codes AS varchar(3)[];
CREATE TYPE amount AS (cents int, currency text);
CREATE DOMAIN price AS amount CHECK ((VALUE).cents > 0);
CREATE TYPE validity AS (days day_count, fee amount);
CREATE TABLE tickets (seat int, state text, price amount, days day_count, validity validity);
CREATE UNIQUE INDEX ON tickets (seat) WHERE state = 'held';
CREATE UNIQUE INDEX ON tickets (seat) WHERE state = 'sold';
CREATE TABLE fares (id int, rate rate);
CREATE FUNCTION format_days(day_count) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
CREATE FUNCTION pick(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $2';
CREATE FUNCTION book(new_seat int, new_state text) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO tickets VALUES (new_seat, new_state)
        ON CONFLICT (seat) WHERE state = new_state DO NOTHING;
    RETURN count(*) FROM tickets;
END $$;
CREATE PROCEDURE show_days(days day_count, INOUT result text) LANGUAGE sql AS 'SELECT days::text'
"""

UPSERT = "INSERT INTO tickets VALUES (1, $2) ON CONFLICT (seat) WHERE state = $1 DO NOTHING"

CASES = {
    "domains": [
        ("SELECT $1::station_code::text", "YRK"),
        ("SELECT $1::station_code::text", "YORK"),
        ("SELECT $1::text::station_code::text", "YORK"),
        ("SELECT $1::station_codes::text", "{YORK}"),
        ("SELECT $1::day_count::text", "5"),
        ("SELECT $1::rate, $1 * 2, pg_typeof($1)::text", "1.256"),
        ("SELECT $1::rate WHERE false", "-1"),
        ("SELECT $1::rate WHERE false", None),
        ("SELECT $1::small_rate WHERE false", "0.001"),
        ("SELECT $1::price::text", "(5,EUR)"),
        ("SELECT $1::price WHERE false", "(0,EUR)"),
        ("INSERT INTO tickets (days) VALUES ($1) RETURNING days", "5"),
        ("INSERT INTO tickets (days) SELECT $1 RETURNING days", "5"),
        ("UPDATE tickets SET days = $1 RETURNING days", "6"),
        ("UPDATE fares SET rate = $1", "-1"),
        ("SELECT format_days($1)", "5"),
        ("CALL show_days($1, NULL)", "5"),
        ("SELECT pick(1::rate, $1)", "1.256"),
        ("CREATE TABLE copied AS SELECT $1::day_count AS days, $1 AS same_days", "5"),
        ("SELECT *, pg_typeof(same_days)::text FROM copied",),
        ("BEGIN",),
        ("DECLARE rows CURSOR FOR SELECT $1::day_count", "5"),
        ("FETCH rows",),
        ("COMMIT",),
    ],
    "rows": [
        ("INSERT INTO tickets (price) VALUES (ROW($1, 'EUR')) RETURNING price", "150"),
        ("INSERT INTO tickets (price) VALUES (($1, $2)), (($1, $2)) RETURNING price", "1", "EUR"),
        ("INSERT INTO tickets (price) VALUES (ROW($1, 'EUR'))", "many"),
        ("INSERT INTO tickets (price) VALUES (ROW($1::text, 'EUR'))", "150"),
        ("INSERT INTO tickets (price) VALUES (ROW($1, $1))", "150"),
        ("UPDATE tickets SET validity = ($1, ($2, $3)) RETURNING validity", "5", "7", "EUR"),
        ("SELECT ROW($1, ROW($2, NULL))::validity", "5", "7"),
        ("SELECT coalesce(ROW($1, 'EUR'), NULL::amount)", "150"),
    ],
    "conflict_predicates": [
        (UPSERT, "held", "held"),
        (UPSERT, "held", "held"),
        (UPSERT, "sold", "sold"),
        (UPSERT, "sold", "held"),
        (UPSERT, "held", "sold"),
        (UPSERT, "free", "free"),
        (UPSERT, None, "held"),
        ("SELECT book(1, 'held'), book(1, 'sold'), book(2, 'sold')",),
        ("SELECT book(1, 'free')",),
    ],
}


@pytest.mark.parametrize("name", CASES)
def test_parameters_are_treated_as_in_postgres(servers_18, name):
    assert not servers_18.compare_statement(SCHEMA).sqlstate
    for statement, *texts in CASES[name]:
        values = [text and text.encode() for text in texts]
        servers_18.compare_request(
            f"{statement} with {texts}",
            lambda connection: connection.exec_params(statement.encode(), values),
        )
    assert not servers_18.differences, "\n".join(servers_18.differences)


def test_domain_of_a_parameter_can_lock_rows(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute(
        """CREATE TABLE stations (code text PRIMARY KEY); INSERT INTO stations VALUES ('YRK');
        CREATE FUNCTION lock_station(text) RETURNS bool LANGUAGE sql
            AS 'SELECT EXISTS (SELECT FROM stations WHERE code = $1 FOR KEY SHARE)';
        CREATE DOMAIN station_code AS text CHECK (lock_station(VALUE));
        CREATE TABLE stops (station station_code)"""
    )
    assert connection.execute("INSERT INTO stops VALUES (%s)", ["YRK"]).rowcount == 1
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("INSERT INTO stops VALUES (%s)", ["LDS"])


def test_describe_reports_a_domain_only_if_the_client_has_named_it(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE DOMAIN rate AS numeric(6, 2) CHECK (VALUE > 0)")
    domain_oid = query_value(connection, "SELECT 'rate'::regtype::oid")
    raw_connection = connection.pgconn
    raw_connection.prepare(b"add", b"SELECT $1 + $2::rate", [domain_oid, 0])
    description = raw_connection.describe_prepared(b"add")
    numeric_oid = psycopg.postgres.types["numeric"].oid
    assert [description.param_type(index) for index in (0, 1)] == [domain_oid, numeric_oid]
    assert raw_connection.exec_prepared(b"add", [b"1.256", b"1.256"]).get_value(0, 0) == b"2.52"
    failure = raw_connection.exec_prepared(b"add", [b"-1", b"1"])
    assert failure.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"23514"
