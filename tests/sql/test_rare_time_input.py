"""A day of the year, a Julian day, `allballs` and `DST` are read as in PostgreSQL."""

import itertools

import pytest

DAYS = ["2020-002", "2020.060", "2021/366", "2020 366", "0004-100", "2020-000", "2020-367"]
DAYS += ["J2458851", "j 2458851", "JD2458851", "julian 0", "J2458851.5", "J2458851.123456789"]
DAYS += ["J2458851-08", "J2147483647", "J2147483648", "J", "J2458851/2", "2020-01-02"]
SUFFIXES = ["", " 10:00:01", "T10:00:01.5", " 100001", " BC", " 10:00 PM", " 10:00+02", " +02"]
SUFFIXES += [" Asia/Tokyo", " today", " Jan", " 2020-01-02", " allballs", " allballs UTC", " 5"]
ZONES = ["MET", "EST", "UTC", "+01", "-05:30", "CEST", "MSK", "Europe/Berlin", "", "MET DST"]
TIMES = ["allballs", "ALLBALLS", "allballs 10:00", "allballs +02", "allballs pm", "allballs dst"]
TIMES += ["2020-01-02 allballs", "allballs 2020-01-02", "allballs-05", "allballs5"]
TIMES += [f"{date}10:00:01 {zone} DST" for date in ("", "2020-01-02 ") for zone in ZONES]


@pytest.mark.parametrize("type_name", ["date", "timestamp", "timestamptz"])
def test_numbered_day_matches_postgres(servers_18, type_name):
    servers_18.compare_statement("SET TIME ZONE 'Europe/Berlin'")
    for day, suffix in itertools.product(DAYS, SUFFIXES):
        servers_18.compare_statement(f"SELECT {type_name} '{day}{suffix}'")
    assert not servers_18.differences, "\n".join(servers_18.differences)


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin", "America/New_York"])
def test_time_keyword_matches_postgres(servers_18, zone):
    servers_18.compare_statement(f"SET TIME ZONE '{zone}'")
    for type_name, text in itertools.product(["time", "timetz", "timestamp", "timestamptz"], TIMES):
        servers_18.compare_statement(f"SELECT {type_name} '{text}'")
    assert not servers_18.differences, "\n".join(servers_18.differences)
