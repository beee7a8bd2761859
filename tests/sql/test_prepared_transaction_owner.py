"""A prepared transaction belongs to the role that was current at PREPARE TRANSACTION."""

import pytest
from postgres_tools import query_column


@pytest.mark.parametrize("setting", ["ROLE", "SESSION AUTHORIZATION"])
def test_role_finishes_its_own_transaction(create_cluster, setting):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE ROLE clerk")
    connection.execute(f"SET {setting} clerk")
    connection.execute("BEGIN; PREPARE TRANSACTION 'sale'")
    assert query_column(connection, "SELECT owner FROM pg_prepared_xacts") == ["clerk"]
    connection.execute("COMMIT PREPARED 'sale'")
