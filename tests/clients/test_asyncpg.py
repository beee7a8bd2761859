"""asyncpg, which describes each statement first and then uses only the binary format."""

import asyncio
import io
import json

import asyncpg
import pytest
from driver_samples import (
    FAILING_STATEMENTS,
    SAMPLE_QUERY,
    SAMPLE_ROWS,
    SAMPLE_VALUES,
    convert_jsonb,
)

ENCODED_ROWS = [convert_jsonb(row, json.dumps) for row in SAMPLE_ROWS]


@pytest.fixture
def run_with_connection(booking_uri):
    """A function that runs a coroutine function on a connection of a new pool."""

    async def run_in_pool(function):
        async with asyncpg.create_pool(booking_uri) as pool, pool.acquire() as connection:
            await function(connection)

    return lambda function: asyncio.run(run_in_pool(function))


async def fetch_samples(connection):
    return [convert_jsonb(row, json.loads) for row in await connection.fetch(SAMPLE_QUERY)]


def test_values_round_trip(run_with_connection):
    async def check_values(connection):
        placeholders = ", ".join(f"${index + 1}" for index in range(len(SAMPLE_VALUES)))
        await connection.executemany(f"INSERT INTO samples VALUES ({placeholders})", ENCODED_ROWS)
        assert await fetch_samples(connection) == SAMPLE_ROWS
        # Each array type makes asyncpg introspect pg_type with a recursive query.
        for type_name, values in zip(SAMPLE_VALUES, zip(*ENCODED_ROWS)):
            query = f"SELECT count(*) FROM samples WHERE {type_name}_value = ANY($1)"
            assert await connection.fetchval(query, values) == 2
        assert await connection.fetchval("SELECT array_agg(seat) FROM seats WHERE seat < 3") == [
            1,
            2,
        ]
        assert await connection.fetchval("SELECT ROW(1, 'Ada'::text)") == (1, "Ada")

        await connection.set_type_codec(
            "jsonb", schema="pg_catalog", encoder=json.dumps, decoder=json.loads
        )
        assert [tuple(row) for row in await connection.fetch(SAMPLE_QUERY)] == SAMPLE_ROWS

    run_with_connection(check_values)


def test_parameter_types_are_inferred(run_with_connection):
    async def check_types(connection):
        assert connection.get_server_version().major == 15
        for statement, expected_types in {
            "SELECT * FROM seats WHERE seat > $1 LIMIT $2 OFFSET $3": "int4 int8 int8",
            "SELECT * FROM seats WHERE passenger = $1 OR passenger LIKE $2 || '%'": "text text",
            "INSERT INTO seats VALUES ($1, $2), ($3, $4)": "int4 varchar int4 varchar",
            "INSERT INTO bookings (seat, fare) SELECT $1, $2": "int4 numeric",
            "UPDATE bookings SET fare = fare * $1, note = coalesce($2, note)": "numeric text",
            "SELECT * FROM seats WHERE $1::int IS NULL OR seat IN ($1, $2)": "int4 int4",
            "SELECT * FROM samples WHERE date_value BETWEEN $1 AND $2": "date date",
            "SELECT now() + $1, jsonb_value @> $2, $3 FROM samples": "interval jsonb text",
            "SELECT * FROM unnest($1::int[], $2::text[])": "int4[] text[]",
        }.items():
            parameters = (await connection.prepare(statement)).get_parameters()
            assert [parameter.name for parameter in parameters] == expected_types.split(), statement

    run_with_connection(check_types)


def test_errors_have_sqlstates_and_fields(run_with_connection):
    async def check_errors(connection):
        async with connection.transaction(isolation="serializable"):
            for statement, expected_sqlstate, expected_fields in FAILING_STATEMENTS:
                with pytest.raises(asyncpg.PostgresError) as failure:
                    async with connection.transaction():
                        await connection.fetch(statement)
                error = failure.value
                assert error.sqlstate == expected_sqlstate
                assert (error.table_name, error.column_name, error.constraint_name) == (
                    expected_fields
                )
        with pytest.raises(asyncpg.UniqueViolationError):
            await connection.executemany("INSERT INTO seats VALUES ($1)", [[101], [1], [102]])
        assert await connection.fetchval("SELECT max(seat) FROM seats") == 100

    run_with_connection(check_errors)


def test_cached_statement_is_prepared_again_after_a_migration(run_with_connection):
    async def check_statement(connection):
        query = "SELECT * FROM seats WHERE seat = $1"
        assert tuple(await connection.fetchrow(query, 1)) == (1, None)
        await connection.execute("ALTER TABLE seats ADD coach int DEFAULT 4")
        assert tuple(await connection.fetchrow(query, 1)) == (1, None, 4)

    run_with_connection(check_statement)


def test_copy_round_trip(run_with_connection):
    async def check_copy(connection):
        assert await connection.copy_records_to_table("samples", records=ENCODED_ROWS) == "COPY 3"
        data = io.BytesIO()
        await connection.copy_from_query(
            "SELECT * FROM samples WHERE int4_value > $1 OR int4_value IS NULL",
            0,
            output=data,
            format="csv",
            header=True,
        )
        await connection.execute("TRUNCATE samples")
        data.seek(0)
        await connection.copy_to_table("samples", source=data, format="csv", header=True)
        assert await fetch_samples(connection) == SAMPLE_ROWS

    run_with_connection(check_copy)


def test_timeout_cancels_a_lock_wait_and_release_resets_the_session(booking_uri):
    async def check_pool():
        async with asyncpg.create_pool(booking_uri, min_size=2, max_size=2) as pool:
            async with pool.acquire() as waiter:
                async with pool.acquire() as holder:
                    await holder.execute("SELECT pg_advisory_lock(7); SET lock_timeout = 500")
                    with pytest.raises(asyncio.TimeoutError):
                        await waiter.execute("SELECT pg_advisory_lock($1)", 7, timeout=0.2)
                assert await waiter.fetchval("SELECT pg_try_advisory_lock($1)", 7)
                assert await pool.fetchval("SHOW lock_timeout") == "0"

    asyncio.run(check_pool())


def test_cursor_moves_forward(run_with_connection):
    async def check_cursor(connection):
        query = "SELECT seat FROM seats WHERE seat > $1 ORDER BY seat"
        async with connection.transaction(readonly=True):
            cursor = await connection.cursor(query, 10)
            assert await cursor.forward(5) == 5
            assert (await cursor.fetchrow())["seat"] == 16
            assert [row[0] async for row in connection.cursor(query, 0)] == list(range(1, 101))

    run_with_connection(check_cursor)


def test_transaction_survives_takeover(run_with_connection, takeover):
    async def run_transaction(connection):
        update = await connection.prepare("UPDATE seats SET passenger = $1 WHERE seat = $2")
        async with connection.transaction():
            await connection.execute("SELECT * FROM seats WHERE seat = $1 FOR UPDATE", 1)
            await update.fetch("Ada", 2)
            cursor = await connection.cursor("SELECT seat FROM seats ORDER BY seat")
            rows = await cursor.fetch(10)
            takeover.kill_primary()
            assert [row[0] for row in rows + await cursor.fetch(1000)] == list(range(1, 101))
            assert await connection.fetchval("SELECT passenger FROM seats WHERE seat = 2") == "Ada"
            await update.fetch("Grace", 1)

    run_with_connection(run_transaction)
    takeover.check_commit()
