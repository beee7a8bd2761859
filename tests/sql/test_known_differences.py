"""Open differences from PostgreSQL. A fixed one moves to scripts/."""

import pytest
from sql_oracle.comparison import EXACT_ORDER

DOMAIN_SCHEMA = ["CREATE DOMAIN price AS int CHECK (VALUE > 0)", "CREATE TABLE fares (price price)"]
SCRIPTS_BY_CAUSE = {
    "a variable declared by %TYPE lacks its domain": [
        *DOMAIN_SCHEMA,
        "DO 'DECLARE amount fares.price%TYPE; BEGIN amount := 0; END'",
    ],
    "dropping a referenced partition checks rows instead of dependencies": [
        "CREATE TABLE services (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE first_services PARTITION OF services FOR VALUES IN (1)",
        "CREATE TABLE stops (service_id int REFERENCES services)",
        "INSERT INTO services VALUES (1)",
        "INSERT INTO stops VALUES (1)",
        "DROP TABLE first_services",
    ],
}


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(script, id=cause, marks=pytest.mark.xfail(raises=AssertionError, reason=cause))
        for cause, script in SCRIPTS_BY_CAUSE.items()
    ],
)
def test_statements_match_postgres(servers, statements):
    for statement in statements:
        servers.compare_statement(statement, EXACT_ORDER)
    assert not servers.differences, "\n".join(servers.differences)
