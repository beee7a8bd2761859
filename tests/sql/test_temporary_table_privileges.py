"""A role that may create a temporary table gains no privilege through its query."""

import pytest
from postgres_tools import query_column
from psycopg.errors import InsufficientPrivilege

STATEMENTS = [
    "CREATE TEMP TABLE copied AS TABLE fares",
    "CREATE TEMP TABLE copied (LIKE fares INCLUDING ALL)",
    "CREATE TEMP VIEW copied AS TABLE fares; LOCK TABLE copied",
    "SELECT * INTO TEMP copied FROM fares",
    "DO $$BEGIN CREATE TEMP TABLE copied AS TABLE fares; END$$",
    "CREATE TEMP TABLE copied AS WITH deleted AS (DELETE FROM fares RETURNING *) TABLE deleted",
]


def test_query_of_a_new_table_needs_its_privileges(create_cluster):
    cluster = create_cluster(spares=0, buffer_pool="16MB")
    admin = cluster.open_connection()
    admin.execute("CREATE TABLE fares AS SELECT 42; CREATE USER app PASSWORD 'app password'")
    app = cluster.open_connection(user="app", password="app password")
    for statement in STATEMENTS:
        with pytest.raises(InsufficientPrivilege):
            app.execute(statement)
    assert query_column(admin, "TABLE fares") == [42]
    admin.execute("GRANT SELECT ON fares TO app")
    app.execute(STATEMENTS[0])
    assert query_column(app, "TABLE copied") == [42]
    app.execute("CREATE TEMP TABLE empty_copy (LIKE fares)")
