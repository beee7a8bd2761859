"""A prepared transaction holds no lock that would outlast a session's temporary objects."""

import psycopg
import pytest


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO basket VALUES (1)",
        "LOCK TABLE basket",
        "DROP TABLE basket",
        "CREATE TEMP SEQUENCE numbers",
        "CREATE TEMP TABLE seats (id int) ON COMMIT DROP",
        "CREATE TYPE pg_temp.class AS ENUM ('first')",
        "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1",
    ],
)
def test_prepare_refuses_a_temporary_object(server_uris, statement):
    with psycopg.connect(server_uris[1], autocommit=True) as connection:
        connection.execute("CREATE TEMP TABLE basket (id int)")
        connection.execute(f"BEGIN; {statement}")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("PREPARE TRANSACTION 'sale'")
        assert connection.execute("TABLE basket").fetchall() == []
        connection.execute("BEGIN; CREATE TABLE sales (id int); PREPARE TRANSACTION 'sale'")
        connection.execute("ROLLBACK PREPARED 'sale'")
