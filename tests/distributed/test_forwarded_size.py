"""What a statement sends to other pairs is limited while it is collected."""

import pytest
from distributed_database import sell_seat
from psycopg import errors


def test_notifications_fail_at_the_transfer_limit(database):
    """The statement fails before it reaches its division by zero."""
    with database.open_connection() as connection:
        connection.execute("BEGIN")
        sell_seat(connection, database.keys[1], "Ada")
        with pytest.raises(errors.ProgramLimitExceeded):
            connection.execute(
                f"""SELECT count(pg_notify('sales', rpad((1 / (10000 - n))::text, 7000)))
                FROM seats, generate_series(1, 10000) n
                WHERE service_id = {database.keys[1]} AND seat = 1"""
            )
        connection.execute("ROLLBACK")
