"""A row that another pair stores has the role and the input line of its statement."""

import pytest
from postgres_tools import query_value
from psycopg import errors


@pytest.mark.parametrize("is_distributed", [True, False], ids=["distributed", "copied"])
def test_row_of_a_definer_is_indexed_with_its_role(database, is_distributed):
    with database.open_connection() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS customers; DROP ROLE IF EXISTS shop; CREATE ROLE shop;
            CREATE OR REPLACE FUNCTION normalize_email(text) RETURNS text LANGUAGE sql IMMUTABLE
                AS 'SELECT lower($1)';
            REVOKE ALL ON FUNCTION normalize_email FROM PUBLIC;
            CREATE TABLE customers (id int PRIMARY KEY, email text);
            CREATE INDEX ON customers (normalize_email(email));
            CREATE OR REPLACE FUNCTION add_customers() RETURNS void LANGUAGE sql SECURITY DEFINER
                AS $$ INSERT INTO customers SELECT generate_series(1, 20), 'A@b' $$"""
        )
        if is_distributed:
            connection.execute("SELECT create_distributed_table('customers', 'id')")
        connection.execute("SET ROLE shop; SELECT add_customers(); RESET ROLE")
        query = "SELECT count(*) FROM customers WHERE normalize_email(email) = 'a@b'"
        assert query_value(connection, query) == 20


def test_copy_names_the_line_of_a_duplicate(database, connection):
    for key in database.keys:
        with pytest.raises(errors.UniqueViolation) as failure:
            with connection.cursor().copy("COPY seats (service_id, seat) FROM STDIN") as copy:
                copy.write(f"{key}\t9\n{key}\t1\n")
        assert failure.value.diag.context.startswith("COPY seats, line 2")
