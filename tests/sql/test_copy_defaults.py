"""COPY gives an omitted column the default that INSERT does."""

import psycopg


def test_default_of_a_domain(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE SEQUENCE numbers;
            CREATE DOMAIN number AS int DEFAULT nextval('numbers');
            CREATE DOMAIN currency AS text DEFAULT 'EUR';
            CREATE DOMAIN local_currency AS currency;
            CREATE TABLE fares (price int, id number, a local_currency, b currency DEFAULT 'CHF')"""
        )
        with connection.cursor().copy("COPY fares (price) FROM STDIN") as copy:
            copy.write("5\n6\n")
        rows = connection.execute("TABLE fares ORDER BY price").fetchall()
        assert rows == [(5, 1, "EUR", "CHF"), (6, 2, "EUR", "CHF")]
