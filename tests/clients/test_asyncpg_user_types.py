"""asyncpg checks the OIDs of types against the catalog and against the range of built-in types."""

import asyncio

import asyncpg


def fetch_value(uri, query, *arguments):
    async def run_query():
        connection = await asyncpg.connect(uri)
        try:
            return await connection.fetchval(query, *arguments)
        finally:
            await connection.close()

    return asyncio.run(run_query())


def test_reads_and_binds_citext(cluster):
    cluster.open_connection().execute(
        """CREATE EXTENSION citext;
        CREATE TABLE users (name citext); INSERT INTO users VALUES ('Ada')"""
    )
    assert fetch_value(cluster.uri, "SELECT name FROM users WHERE name = $1", "ADA") == "Ada"
    query = "SELECT array_agg(name) FROM users WHERE name = ANY ($1)"
    assert fetch_value(cluster.uri, query, ["ada"]) == ["Ada"]
    query = """SELECT ARRAY[atttypid, pg_typeof(name)::oid, 'citext'::regtype::oid] <@ ARRAY[t.oid]
        AND format_type(t.oid, NULL) = 'citext' AND t.typarray::regtype::text = 'citext[]'
        FROM users, pg_attribute, pg_type t
        WHERE attrelid = 'users'::regclass AND attname = 'name' AND typname = 'citext'"""
    assert fetch_value(cluster.uri, query) is True


def test_reads_composite_values_with_domains(cluster):
    cluster.open_connection().execute(
        """CREATE DOMAIN cents AS int; CREATE TYPE fare AS (amount cents, currency text);
        CREATE TABLE tickets (dropped int, fee cents, fare fare, upgrades fare[]);
        ALTER TABLE tickets DROP dropped;
        INSERT INTO tickets VALUES (NULL, '(490,EUR)', ARRAY[NULL, '(5,)']::fare[])"""
    )
    assert tuple(fetch_value(cluster.uri, "SELECT fare FROM tickets")) == (490, "EUR")
    [(fee, fare, upgrades)] = fetch_value(cluster.uri, "SELECT array_agg(tickets) FROM tickets")
    assert (fee, tuple(fare), upgrades[0], tuple(upgrades[1])) == (
        None,
        (490, "EUR"),
        None,
        (5, None),
    )
