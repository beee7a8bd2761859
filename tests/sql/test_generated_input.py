"""Seeded regular expressions and date and time texts, compared with PostgreSQL."""

import os
import random

import pytest
from sql_oracle.comparison import read_outcome

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:3").split(":")))
CASES_PER_SEED = 1500
QUANTIFIERS = ["", "", "?", "*", "+", "{0,2}", "{1,3}", "{2}", "??", "*?", "+?", "{0,2}?"]
DATES = ["2024-01-15", "01-15-2024", "2024/01/15", "01/15/2024", "2024.01.15", "20240115"]
DATES += ["15-Jan-2024", "15/Jan/2024", "Jan-15-2024", "Jan/15/2024", "Jan 15, 2024", "2024-Jan-15"]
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
