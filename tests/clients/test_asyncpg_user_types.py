"""asyncpg checks the OIDs of types against the catalog and against the range of built-in types."""

import asyncio

import asyncpg
import pytest


def fetch_value(uri, query):
    async def run_query():
        connection = await asyncpg.connect(uri)
        try:
            return await connection.fetchval(query)
        finally:
            await connection.close()

    return asyncio.run(run_query())


@pytest.mark.xfail(
    strict=True, raises=asyncpg.UnsupportedClientFeatureError, reason="citext has the OID 9000"
)
def test_reads_citext(cluster):
    cluster.open_connection().execute("CREATE EXTENSION citext")
    assert fetch_value(cluster.uri, "SELECT 'Ada'::citext") == "Ada"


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
