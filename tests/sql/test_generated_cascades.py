"""Foreign key actions beside triggers and deferrable unique keys, compared with PostgreSQL 18."""

import pytest
from postgres_server import install_postgres_18, run_postgres
from sql_oracle.cascades import EQUAL, OTHER_ROW_ORDER, compare_seeds

# journal/bugs/action-checks-precede-triggers.md describes these classes.
KNOWN_CLASSES = {
    "0A000 instead of 23503",
    "0A000 instead of 23505",
    "0A000 instead of rows",
    "23503 instead of 0A000",
    "23503 instead of 23505",
    "23505 instead of 23503",
    "rows instead of 0A000",
    "rows instead of 23503",
    "rows instead of 23505",
}
TRAINS = "CREATE TABLE trains (id int PRIMARY KEY); INSERT INTO trains VALUES (1)"
PARTITIONED_TRAINS = """CREATE TABLE trains (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE first_train PARTITION OF trains FOR VALUES IN (1);
    CREATE TABLE other_trains PARTITION OF trains DEFAULT; INSERT INTO trains VALUES (1)"""
TRIPS = """CREATE TABLE trips (id int PRIMARY KEY,
        train int REFERENCES trains ON UPDATE CASCADE, rank int UNIQUE DEFERRABLE);
    INSERT INTO trips VALUES (1, 1, 1), (2, 1, 2)"""
CARS = """CREATE TABLE cars (id int PRIMARY KEY, next int REFERENCES cars ON UPDATE SET NULL);
    INSERT INTO cars VALUES (1, NULL), (2, NULL)"""
SEATS = """CREATE TABLE seats (id int PRIMARY KEY,
        next int UNIQUE DEFERRABLE REFERENCES seats ON UPDATE SET NULL INITIALLY DEFERRED);
    INSERT INTO seats VALUES (1, NULL), (2, NULL), (3, NULL)"""

# The setup, the statement, and its SQLSTATE in PostgreSQL.
DIFFERENCES = {
    "restrict": (
        f"{TRAINS}; CREATE TABLE trips (train int REFERENCES trains ON DELETE RESTRICT);"
        "INSERT INTO trips VALUES (1)",
        "DELETE FROM trains",
        "23001",
    ),
    "two_violations_of_an_update": (
        f"{TRAINS}; {TRIPS}",
        "UPDATE trips SET train = 9, rank = 1 WHERE id = 2",
        "23503",
    ),
    "two_violations_of_an_insert": (
        f"{TRAINS}; {TRIPS}",
        "INSERT INTO trips VALUES (3, 1, 1), (4, 9, 4)",
        "23505",
    ),
    "reference_that_an_action_repairs": (CARS, "UPDATE cars SET id = -id, next = 2", "23503"),
    "duplicate_that_an_action_removes": (
        SEATS,
        "UPDATE seats SET id = id + id / 3, next = CASE WHEN id < 3 THEN 3 END",
        "23505",
    ),
    "move_of_a_referenced_row": (f"{PARTITIONED_TRAINS}; {TRIPS}", "UPDATE trains SET id = 2", ""),
    "move_on_conflict": (
        PARTITIONED_TRAINS,
        "INSERT INTO trains VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2",
        "0A000",
    ),
}


def test_generated_writes_differ_only_in_known_classes(create_cluster):
    cluster = create_cluster(spares=0)
    # An index scan would not return the rows in the order of their insertion.
    settings = ["enable_indexscan=off", "enable_bitmapscan=off", "autovacuum=off"]
    with run_postgres(*settings, binary_directory=install_postgres_18()) as postgres_uri:
        for class_name, description in compare_seeds(postgres_uri, cluster.uri, range(20)):
            assert class_name in {EQUAL, OTHER_ROW_ORDER, *KNOWN_CLASSES}, description


@pytest.mark.xfail(raises=AssertionError, reason="a known difference from PostgreSQL 18")
@pytest.mark.parametrize("name", DIFFERENCES)
def test_outcome_matches_postgres(servers_18, name):
    setup, statement, expected_sqlstate = DIFFERENCES[name]
    if servers_18.compare_statement(setup).sqlstate or servers_18.differences:
        pytest.fail(f"the setup of {name} has failed")
    if servers_18.compare_statement(statement).sqlstate != expected_sqlstate:
        pytest.fail(f"PostgreSQL has an unexpected SQLSTATE for {statement}")
    assert not servers_18.differences, "\n".join(servers_18.differences)
