"""Compares the results for whole classes of unusual values with PostgreSQL 18."""

import random
import string

from sql_oracle.comparison import EXACT_ORDER


def check_outcomes(servers):
    assert not servers.differences, "\n".join(servers.differences)
    assert servers.counts["errors"] == 0


def test_float_text_avoids_a_rounding_boundary(servers_18):
    for type_name, first_exponent in (("float8", 8), ("float4", 3)):
        servers_18.compare_statement(
            f"""SELECT (sign || digits || 'e' || exponent)::{type_name}
            FROM unnest(ARRAY['', '-']) sign, generate_series({first_exponent}, 26) exponent, (
                SELECT n FROM generate_series(1, 200) n
                UNION ALL SELECT 7919 * n * n FROM generate_series(1, 500) n) AS numbers (digits)"""
        )
    check_outcomes(servers_18)


def test_unaccent_of_each_character(servers_18):
    servers_18.compare_statement("CREATE EXTENSION unaccent")
    servers_18.compare_statement(
        """SELECT n, unaccent(chr(n)) FROM generate_series(1, 131071) n
        WHERE n NOT BETWEEN 55296 AND 57343 AND unaccent(chr(n)) <> chr(n) ORDER BY n""",
        EXACT_ORDER,
    )
    check_outcomes(servers_18)


def test_time_input_ignores_punctuation_around_fields(servers_18):
    inputs = [
        ("timestamptz", ["2027-01-06", "10:20:30.5", "+02"]),
        ("timestamptz", ["06/Jan/2027", "10:20", "EST"]),
        ("timestamptz", ["Wed", "Jan", "6", "2027", "10:20", "pm", "Europe/Berlin"]),
        ("date", ["6", "January", "2027"]),
        ("date", ["infinity"]),
        ("time", ["10:20", "pm"]),
        ("timetz", ["10:20", "-03:30"]),
        ("interval", ["1", "day", "-2", "hours", "ago"]),
        ("interval", ["1-2", "3", "04:05"]),
    ]
    generator = random.Random(1)
    punctuation = sorted(set(string.punctuation) - set("+-./:_"))
    for type_name, fields in inputs * 40:
        text = "".join(field + generator.choice(punctuation) for field in ["", *fields])
        servers_18.compare_statement(f"SELECT $text${text} $text$::{type_name}")
    servers_18.compare_statement("SELECT timestamptz '[06/Jan/2027:10:00:00 +0100]'")
    servers_18.compare_statement("SELECT date 'today BC' < '0001-01-01'")
    check_outcomes(servers_18)


def test_abbreviation_in_a_column_follows_the_session(servers_18):
    servers_18.compare_statement(
        """CREATE TABLE departures AS SELECT timestamptz '2027-07-06 22:30+00' AS time, zone
            FROM unnest(ARRAY['CST', 'IST', 'GMT', 'BST', 'MSK', 'PST', 'Asia/Tokyo']) zone;
        CREATE INDEX ON departures ((time AT TIME ZONE zone));
        PREPARE convert AS SELECT zone, time AT TIME ZONE zone, date_trunc('day', time, zone),
            timestamp '2027-01-06 10:00' AT TIME ZONE zone FROM departures"""
    )
    for zone in ("UTC", "Asia/Shanghai", "Europe/Dublin", "Europe/London", "Asia/Manila", "UTC"):
        servers_18.compare_statement(f"SET TIME ZONE '{zone}'")
        servers_18.compare_statement("EXECUTE convert")
    check_outcomes(servers_18)


def test_punctuation_splits_into_the_same_lexemes(servers_18):
    pieces = ["train", "ab", "x", "12", "3", "4b", "é", "com", "e5", "http://", "&amp;", "&#39;"]
    pieces += ["<b>", "<a href='>'>", "<!-- a -->", "<style>", "</style>", *"..--//_@:~+,<&  "]
    generator = random.Random(1)
    texts = ["".join(generator.choices(pieces, k=generator.randint(2, 7))) for _ in range(5000)]
    texts += ["24/7", "12/05/2027", "-1.2.3", "a < b and c > d"]
    values = ", ".join(f"$text${text}$text$" for text in texts)
    servers_18.compare_statement(
        f"SELECT text, to_tsvector('simple', text) FROM unnest(ARRAY[{values}]) text"
    )
    check_outcomes(servers_18)
