"""Values that should have a domain's scale and constraints, but have others or none."""

import pytest
from postgres_tools import query_value
from psycopg import errors

expects_lost_domain = pytest.mark.xfail(strict=True, reason="the value's domain is not recorded")


@pytest.fixture
def connection(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE > 0)")
    return connection


@expects_lost_domain
def test_polymorphic_result(connection):
    connection.execute(
        "CREATE FUNCTION negate(anyelement) RETURNS anyelement AS 'SELECT -$1' LANGUAGE sql"
    )
    with pytest.raises(errors.CheckViolation):
        connection.execute("SELECT negate(1::amount)")


@expects_lost_domain
def test_field_of_a_record(connection):
    with pytest.raises(errors.CheckViolation):
        connection.execute(
            "DO 'DECLARE item record; BEGIN SELECT 1::amount AS a INTO item; item.a := 0; END'"
        )


def test_prepared_parameter_after_a_change_of_the_search_path(connection):
    connection.execute(
        """CREATE DOMAIN rate AS numeric(6, 2);
        CREATE SCHEMA other;
        CREATE DOMAIN other.rate AS numeric(6, 0);
        PREPARE echo (rate) AS SELECT $1::text;
        SET search_path = other"""
    )
    assert query_value(connection, "EXECUTE echo(1.25)") == "1.25"


@pytest.mark.xfail(strict=True, raises=errors.UndefinedObject, reason="the name is resolved again")
def test_prepared_parameter_after_a_rename_of_its_domain(connection):
    connection.execute(
        """CREATE DOMAIN rate AS numeric(6, 2);
        PREPARE echo (rate) AS SELECT $1::text;
        ALTER DOMAIN rate RENAME TO old_rate"""
    )
    assert query_value(connection, "EXECUTE echo(1.25)") == "1.25"
