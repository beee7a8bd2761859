"""Usage: lost_session.py URI FUNCTION. One of the programs of test_rollback_code.py."""

import asyncio
import sys

import asyncpg
import django.conf
import django.db.transaction
import psycopg
import psycopg2
import sqlalchemy

QUERY = "SELECT * FROM seats FOR SHARE"


def wait_for_session_loss():
    print("ready", flush=True)
    input()


def commit_with_psycopg(uri):
    try:
        with psycopg.connect(uri) as connection, connection.pipeline() as pipeline:
            connection.execute(QUERY)
            pipeline.sync()
            wait_for_session_loss()
            connection.execute(QUERY).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def commit_with_psycopg2(uri):
    try:
        with psycopg2.connect(uri) as connection, connection.cursor() as cursor:
            cursor.execute(QUERY)
            wait_for_session_loss()
            cursor.execute(QUERY)
    except psycopg2.Error as error:
        return error.pgcode


def commit_with_asyncpg(uri):
    async def run_transaction():
        async with asyncpg.create_pool(uri, min_size=1) as pool:
            async with pool.acquire() as connection, connection.transaction():
                await connection.fetch(QUERY)
                wait_for_session_loss()
                await connection.fetch(QUERY)

    try:
        asyncio.run(run_transaction())
    except asyncpg.PostgresError as error:
        return error.sqlstate


def commit_with_sqlalchemy(uri):
    try:
        with sqlalchemy.create_engine(uri).begin() as connection:
            connection.exec_driver_sql(QUERY)
            wait_for_session_loss()
    except sqlalchemy.exc.DBAPIError as error:
        return error.orig.pgcode


def commit_with_django(uri):
    options = psycopg2.extensions.parse_dsn(uri)
    database = {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname")}
    django.conf.settings.configure(DATABASES={"default": database | {"OPTIONS": options}})
    try:
        with django.db.transaction.atomic():
            django.db.connection.cursor().execute(QUERY)
            wait_for_session_loss()
    except django.db.Error as error:
        return error.__cause__.pgcode


if __name__ == "__main__":
    print(globals()[sys.argv[2]](sys.argv[1]))
