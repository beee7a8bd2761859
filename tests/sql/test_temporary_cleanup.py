"""Emptying and removing temporary tables uses up nothing, and cannot be stopped by one session."""

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value


@pytest.mark.parametrize("isolation", ["read committed", "repeatable read", "serializable"])
def test_on_commit_delete_rows_takes_no_ids_for_few_rows(create_cluster, isolation):
    connection = create_cluster(spares=0).open_connection()
    connection.execute(f"SET default_transaction_isolation = '{isolation}'")
    connection.execute(
        """CREATE TEMPORARY TABLE cart (id int PRIMARY KEY, seat int UNIQUE, tags int[])
            ON COMMIT DELETE ROWS;
        CREATE INDEX ON cart USING gin (tags);
        CREATE TEMPORARY TABLE notes (body text) ON COMMIT DELETE ROWS"""
    )

    def fill_tables(row_count):
        connection.execute(
            f"""BEGIN; INSERT INTO notes VALUES ('');
            INSERT INTO cart SELECT n, n, ARRAY[n] FROM generate_series(1, {row_count}) n;
            DECLARE held CURSOR WITH HOLD FOR SELECT FROM cart; COMMIT"""
        )
        assert connection.execute("MOVE ALL IN held; CLOSE held").rowcount == row_count
        for name in ("cart", "notes"):
            assert query_value(connection, f"SELECT holdfast_check_table('{name}')") == 0

    def allocate_id(name):
        connection.execute(f"CREATE TABLE {name} ()")
        return query_value(connection, f"SELECT '{name}'::regclass::oid::bigint")

    first_id = allocate_id("earlier")
    for _ in range(50):
        fill_tables(2)
    assert allocate_id("later") - first_id < 10
    fill_tables(5000)


def test_temporary_type_of_a_permanent_key_is_dropped(create_cluster):
    cluster = create_cluster(spares=0)
    with cluster.open_connection() as connection:
        # Dropping the key's type rewrites the table, whose index needs a session.
        connection.execute(
            """CREATE TYPE pg_temp.zone AS ENUM ('inner');
            CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN -$1; END';
            CREATE TABLE tariffs (zone pg_temp.zone PRIMARY KEY, fare int);
            CREATE UNIQUE INDEX ON tariffs (negate(fare));
            INSERT INTO tariffs VALUES ('inner', 2)"""
        )
    observer = cluster.open_connection()
    query = "SELECT count(*) FROM pg_type WHERE typname = 'zone'"
    wait_until(lambda: query_value(observer, query) == 0)
    assert query_value(observer, "SELECT fare FROM tariffs WHERE negate(fare) = -2") == 2
    with pytest.raises(psycopg.errors.UniqueViolation):
        observer.execute("INSERT INTO tariffs VALUES (2)")
    observer.execute("INSERT INTO tariffs VALUES (3)")
    assert query_value(observer, "SELECT holdfast_check_table('tariffs')") == 2


def test_schema_that_cannot_be_dropped_keeps_no_other(create_cluster):
    cluster = create_cluster(spares=0)
    observer = cluster.open_connection()
    with cluster.open_connection() as connection:
        connection.execute(
            """CREATE TYPE pg_temp.zone AS ENUM ('inner');
            CREATE TABLE tariffs (zone pg_temp.zone, fare int)"""
        )
        locker = cluster.open_connection()
        locker.execute("BEGIN; LOCK tariffs IN ACCESS SHARE MODE")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TEMPORARY TABLE cart (id int)")
    query = "SELECT count(*) FROM pg_class WHERE relname = 'cart'"
    wait_until(lambda: query_value(observer, query) == 0)
    assert query_value(observer, "SELECT count(*) FROM pg_type WHERE typname = 'zone'") == 1
