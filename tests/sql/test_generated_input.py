"""Seeded regular expressions and date and time texts, compared with PostgreSQL."""

import itertools
import os
import random

import psycopg
import pytest
from sql_oracle.comparison import read_outcome

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:3").split(":")))
CASES_PER_SEED = 1500
QUANTIFIERS = ["", "", "?", "*", "+", "{0,2}", "{1,3}", "{2}", "??", "*?", "+?", "{0,2}?"]
DATES = ["2024-01-15", "01-15-2024", "2024/01/15", "01/15/2024", "2024.01.15", "20240115"]
DATES += ["15-Jan-2024", "15/Jan/2024", "Jan-15-2024", "Jan/15/2024", "Jan 15, 2024", "2024-Jan-15"]
DATE_FIELDS = ["3", "03", "003", "12", "26", "026", "99", "2026", "260103", "Jan", "March"]
DATE_SEPARATORS = ["-", "/", ".", " ", ", ", ". ", ""]
TIMES = ["", "10:30", "10:30:00", "12:00", "00:15", "12:59:59.9999999", "11:59:59.9999999"]
TIMES += ["11:59:60", "13:00", "103000", "10:30.5", "10:30.0", "24:00", "05"]
INTERVAL_PARTS = ["02:30", "02:30.0", "02:30.", "02:30.1", "1:02:30.0", "1.5:30", "1:2.5:3"]
INTERVAL_PARTS += ["-02:30.00", "1-2", "1.5-2", "1-2.0", "3", "3.0", "2 days", "1.5 months", "4 h"]
INTERVAL_FIELDS = ["", "hour", "minute", "second", "hour to minute", "minute to second", "day"]


def generate_pattern(generator, depth):
    if depth == 0 or generator.random() < 0.25:
        atom = generator.choice(["a", "b", ",", ".", "[ab]"])
    else:
        parts = [generate_pattern(generator, depth - 1) for _ in range(generator.randint(1, 2))]
        atom = (
            generator.choice(["(", "(", "(?:"]) + generator.choice(["", "", "|"]).join(parts) + ")"
        )
    return atom + generator.choice(QUANTIFIERS)


def generate_timestamp(generator):
    """Omit the forms in which PostgreSQL takes a T or a zone for a part of the word before it."""
    date = generator.choice(DATES)
    separators = [" ", " ", "-", ", "] + ([] if "Jan" in date else ["T", "+"])
    separator = generator.choice(separators)
    time = generator.choice(TIMES) + generator.choice(["", "", " AM ", " PM ", "pm "])
    return date + separator + time + generator.choice(["", "", "+02", "-05", " -05:30", " UTC"])


def generate_date(generator):
    first, second, third = generator.choices(DATE_FIELDS, k=3)
    separator = generator.choice(DATE_SEPARATORS)
    return (
        first
        + separator
        + second
        + generator.choice([separator, generator.choice(DATE_SEPARATORS)])
        + third
    )


def compare_accepted_input(servers, statement):
    """Holdfast reads fewer formats than PostgreSQL, but must never read one differently."""
    outcome = read_outcome(servers.holdfast, servers.holdfast.exec_(statement.encode()))
    if not outcome.sqlstate.startswith("22"):
        servers.compare_statement(statement)


@pytest.mark.parametrize("seed", SEEDS)
def test_groups_match_postgres(servers, seed):
    generator = random.Random(seed)
    for _ in range(CASES_PER_SEED):
        pattern = generator.choice(["{}", "^{}$"]).format(generate_pattern(generator, depth=3))
        text = "".join(generator.choices("aab,", k=generator.randint(0, 7)))
        servers.compare_statement(f"SELECT regexp_match('{text}', '{pattern}')")
    assert not servers.differences, "\n".join(servers.differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_accepted_times_match_postgres(servers, seed):
    generator = random.Random(seed)
    for _ in range(CASES_PER_SEED):
        type_name = generator.choice(["timestamp", "timestamptz", "date"])
        compare_accepted_input(servers, f"SELECT {type_name} '{generate_timestamp(generator)}'")
        interval = " ".join(generator.sample(INTERVAL_PARTS, generator.randint(1, 2)))
        fields = generator.choice(INTERVAL_FIELDS)
        compare_accepted_input(servers, f"SELECT interval '{interval}' {fields}")
    assert servers.counts["with rows"] > CASES_PER_SEED / 2
    assert not servers.differences, "\n".join(servers.differences)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("field_order", ["MDY", "DMY"])
def test_accepted_date_fields_match_postgres(servers, field_order, seed):
    generator = random.Random(seed)
    servers.compare_statement(f"SET DateStyle = 'ISO, {field_order}'")
    for _ in range(CASES_PER_SEED):
        compare_accepted_input(servers, f"SELECT date '{generate_date(generator)}'")
    assert servers.counts["with rows"] > CASES_PER_SEED / 20
    assert not servers.differences, "\n".join(servers.differences)


def test_iso_intervals_match_postgres(servers):
    dates = ["", "1Y2M", "3W", "0001-02-03", "1-14", "2", "1.5-2.5-3.5", "00010203", "-00010203.5"]
    dates += ["-1--2--3", "1-2-3-4", "1Y2", "1-2D", "1-", "0010203"]
    times = ["", "T4H5M", "T04:05:06", "T4:75", "T4", "T1.5:2.5:3.5", "T040506", "T-040506"]
    times += ["T-4:-5", "T4:5:6:7", "T4H5", "T4:5S", "T4:", "T04050"]
    for date, time in itertools.product(dates, times):
        servers.compare_statement(f"SELECT interval 'P{date}{time}'")
    assert not servers.differences, "\n".join(servers.differences)


def test_abbreviations_of_the_session_zone_match_postgres(servers_18):
    zones = ["Europe/Dublin", "Europe/Moscow", "Asia/Kolkata", "Asia/Shanghai", "Asia/Manila"]
    zones += ["Asia/Seoul", "Asia/Jakarta", "America/Havana", "America/New_York", "UTC"]
    names = ["IST", "ist", "CST", "CDT", "PST", "MSK", "MSD", "KST", "WIB", "LMT", "BST", "EWT"]
    names += ["GMT"]
    days = [(1850, 1, 1), (1916, 7, 1), (1958, 1, 1), (2012, 7, 1), (2026, 7, 1), (2300, 1, 1)]
    for zone in zones:
        servers_18.compare_statement(f"SET TimeZone = '{zone}'")
        for name, (year, month, day) in itertools.product(names, days):
            for expression in (
                f"timestamptz '{year}-{month}-{day} 08:00 {name}'",
                f"timestamp '{year}-{month}-{day} 08:00 {name}'",
                f"'{{{year}-{month}-{day} 08:00 {name}}}'::timestamptz[]",
                f"make_timestamptz({year}, {month}, {day}, 8, 0, 0, '{name}')",
                f"timestamp '{year}-{month}-{day} 08:00' AT TIME ZONE '{name}'",
                f"timezone(btrim('{name}'), timestamptz '{year}-{month}-{day} 08:00Z')",
                f"date_trunc('day', timestamptz '{year}-{month}-{day} 08:00Z', '{name}')",
            ):
                servers_18.compare_statement(f"SELECT {expression} -- {zone}")
    assert not servers_18.differences, "\n".join(servers_18.differences)


def test_lookup_by_a_zone_does_not_depend_on_the_writer(server_uris):
    with psycopg.connect(server_uris[1]) as connection, connection.transaction(force_rollback=True):
        connection.execute(
            """CREATE TABLE arrivals (instant timestamptz);
            CREATE UNIQUE INDEX by_abbreviation ON arrivals ((instant AT TIME ZONE 'CST'));
            CREATE INDEX by_name ON arrivals ((instant AT TIME ZONE 'Asia/Tokyo'));
            INSERT INTO arrivals VALUES ('2030-01-01 12:00Z')"""
        )
        upsert = connection.execute(
            "INSERT INTO arrivals VALUES ('2030-01-01 12:00Z')"
            " ON CONFLICT ((instant AT TIME ZONE 'CST')) DO NOTHING"
        )
        assert upsert.rowcount == 0
        connection.execute("SET LOCAL TimeZone = 'Asia/Shanghai'")
        lookup = (
            "SELECT count(*) FROM arrivals WHERE instant AT TIME ZONE '{}' = '2030-01-01 {}:00'"
        )
        assert connection.execute(lookup.format("CST", 20)).fetchall() == [(1,)]
        assert connection.execute(lookup.format("Asia/Tokyo", 21)).fetchall() == [(1,)]
        plan = connection.execute("EXPLAIN " + lookup.format("Asia/Tokyo", 21)).fetchall()
        assert "by_name" in str(plan)


def test_upsert_by_an_abbreviation_from_another_zone_matches_postgres(servers_18):
    insert = "INSERT INTO arrivals VALUES ('2030-01-01 12:00Z')"
    upsert = f"{insert} ON CONFLICT ((instant AT TIME ZONE 'CST')) DO NOTHING RETURNING true"
    for statement in (
        "SET TimeZone = 'UTC'",
        "CREATE TABLE arrivals (instant timestamptz)",
        "CREATE UNIQUE INDEX ON arrivals ((instant AT TIME ZONE 'CST'))",
        insert,
        "SET TimeZone = 'Asia/Shanghai'",
        upsert,
        upsert,
        "SELECT count(*) FROM arrivals",
        "DROP TABLE arrivals",
    ):
        servers_18.compare_statement(statement)
    assert not servers_18.differences, "\n".join(servers_18.differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_accepted_punctuation_matches_postgres(servers, seed):
    generator = random.Random(seed)
    separators = ["/", "-", " ", ",", "_", "(", ")", '"', "@", "T", "//", "/ ", " /", "", ""]
    edges = [""] * 20 + separators
    for _ in range(CASES_PER_SEED):
        prefix, suffix = generator.choices(edges, k=2)
        separator = generator.choice(separators)
        timestamp = generator.choice(DATES) + separator + generator.choice(["10:00", "10:00:01.5"])
        compare_accepted_input(servers, f"SELECT timestamp '{prefix}{timestamp}{suffix}'")
        interval = generator.choice(["P1D", "1 day", "1h"]) + separator
        interval += generator.choice(["", "2 min", "03:00"])
        compare_accepted_input(servers, f"SELECT interval '{prefix}{interval}{suffix}'")
    assert servers.counts["with rows"] > CASES_PER_SEED / 5
    assert not servers.differences, "\n".join(servers.differences)
