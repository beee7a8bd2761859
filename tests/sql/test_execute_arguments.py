"""The arguments of EXECUTE read and write as a part of their transaction."""

import pytest
from postgres_tools import query_column, query_value
from psycopg import errors


@pytest.fixture
def connections(create_cluster):
    cluster = create_cluster(spares=0)
    caller, other = cluster.open_connection(), cluster.open_connection()
    caller.execute(
        """CREATE TABLE sales (seat int);
        CREATE FUNCTION count_sales() RETURNS int STABLE RETURN (SELECT count(*) FROM sales);
        CREATE FUNCTION sell() RETURNS int LANGUAGE sql
            AS 'INSERT INTO sales VALUES (7) RETURNING 7';
        PREPARE echo (int) AS SELECT $1"""
    )
    return caller, other


def test_serializable_argument_locks_what_it_reads(connections):
    caller, other = connections
    caller.execute("BEGIN; EXECUTE echo(count_sales())")
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SET lock_timeout = 20; INSERT INTO sales VALUES (1)")


def test_argument_continues_the_snapshot_phase(connections):
    caller, other = connections
    other.execute("INSERT INTO sales SELECT generate_series(1, 40000)")
    caller.execute("BEGIN; SELECT count(*) FROM sales")
    other.execute("DELETE FROM sales WHERE seat = 1")
    assert query_value(caller, "EXECUTE echo(count_sales() + 0)") == 40000
    assert caller.execute("COMMIT").statusmessage == "COMMIT"


def test_write_of_an_argument_validates_the_snapshot_phase(connections):
    caller, other = connections
    other.execute("INSERT INTO sales SELECT generate_series(1, 40000)")
    caller.execute("BEGIN; SELECT count(*) FROM sales")
    other.execute("DELETE FROM sales WHERE seat = 1")
    with pytest.raises(errors.SerializationFailure):
        caller.execute("EXECUTE echo(sell()); COMMIT")


def test_argument_writes(connections):
    caller, other = connections
    assert query_value(caller, "EXECUTE echo(sell())") == 7
    assert query_column(other, "TABLE sales") == [7]
