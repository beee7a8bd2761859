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


@pytest.mark.xfail(
    strict=True,
    raises=asyncpg.OutdatedSchemaCacheError,
    reason="a binary record names the base type of a domain",
)
def test_reads_a_composite_value_with_a_domain(cluster):
    cluster.open_connection().execute(
        "CREATE DOMAIN cents AS int; CREATE TYPE fare AS (amount cents)"
    )
    assert tuple(fetch_value(cluster.uri, "SELECT ROW(490)::fare")) == (490,)
