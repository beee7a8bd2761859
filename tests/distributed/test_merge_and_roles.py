"""MERGE, roles and user-defined aggregates work across pairs, or fail with 0A000."""

import pytest
from distributed_database import SEAT_COUNT, fetch_owners, sell_seat
from postgres_tools import query_value
from psycopg import errors


def test_statements_work_on_every_pair_or_are_refused(create_database):
    database = create_database(2)
    connection = database.open_connection()
    connection.execute(
        """CREATE FUNCTION add_one(int, int) RETURNS int IMMUTABLE RETURN $1 + 1;
        CREATE AGGREGATE count_rows(int) (SFUNC = add_one, STYPE = int, INITCOND = 0);
        CREATE FUNCTION ignore_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE VIEW free_seats AS SELECT * FROM seats WHERE owner IS NULL WITH CHECK OPTION;
        CREATE ROLE reader; CREATE ROLE clerk IN ROLE reader;
        GRANT SELECT (service_id, seat) ON seats TO reader"""
    )
    assert query_value(connection, "SELECT count_rows(seat) FROM seats") == SEAT_COUNT
    query = "SELECT count(*) FROM seats GROUP BY ROLLUP (service_id) ORDER BY 1 DESC LIMIT 1"
    assert query_value(connection, query) == SEAT_COUNT
    for statement in [
        "CREATE TEMP TABLE basket (id int)",
        "CREATE EVENT TRIGGER ignore_event ON ddl_command_end EXECUTE FUNCTION ignore_event()",
        "MERGE INTO seats USING generate_series(1, 60) id ON service_id = id"
        " WHEN MATCHED THEN DELETE",
    ]:
        with pytest.raises(errors.FeatureNotSupported):
            connection.execute(statement)
    for key in database.keys:
        with pytest.raises(errors.WithCheckOptionViolation):
            connection.execute(f"UPDATE free_seats SET owner = 'Ada' WHERE service_id = {key}")
    connection.execute("SET ROLE clerk")
    assert query_value(connection, "SELECT count(seat) FROM seats") == SEAT_COUNT
    for key in database.keys:
        with pytest.raises(errors.InsufficientPrivilege):
            sell_seat(connection, key, "Ada")
    connection.execute("RESET ROLE")
    assert fetch_owners(connection, database.keys) == [None, None]
