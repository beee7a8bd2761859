"""Runs pg_dump, pg_restore and psql of one PostgreSQL version, beside a server of that version."""

import re
import uuid

import psycopg
from postgres_tools import query_column, run_tool

RELATION_NAMES_QUERY = """
    SELECT format('%I.%I', nspname, relname)
    FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = ANY ('{kinds}') AND nspname !~ '^(pg_|information_schema)'"""


class DumpTools:
    """The role `holdfast` owns the databases, so that dumps name the same owner as Holdfast's."""

    def __init__(self, binary_directory, server_uri):
        self.binary_directory = binary_directory
        self.server_uri = server_uri
        self.run_psql(server_uri, "-cCREATE ROLE holdfast SUPERUSER LOGIN; CREATE ROLE application")

    def run_program(self, name, uri, *arguments):
        return run_tool(self.binary_directory / name, f"--dbname={uri}", *arguments)

    def run_psql(self, uri, *arguments):
        return self.run_program("psql", uri, "-XAtq", "--set=ON_ERROR_STOP=1", *arguments)

    def create_database(self):
        """Return the connection string of an empty PostgreSQL database."""
        name = f"database_{uuid.uuid4().hex}"
        self.run_psql(self.server_uri, f"-cCREATE DATABASE {name}")
        uri = f"{self.server_uri} dbname={name} user=holdfast"
        self.run_psql(uri, "-cALTER SCHEMA public OWNER TO holdfast")
        return uri

    def copy_database(self, source_uri, target_uri, dump_path, *dump_options):
        """Load a plain dump of `source_uri` into `target_uri`, and return `target_uri`."""
        self.run_program("pg_dump", source_uri, f"--file={dump_path}", *dump_options)
        self.run_psql(target_uri, f"--file={dump_path}")
        return target_uri

    def dump_schema(self, uri):
        """Return the lines of a schema dump, with each run of GRANT statements sorted."""
        text = self.run_program("pg_dump", uri, "--schema-only")
        # pg_dump omits the names of NOT NULL constraints from a server that reports version 15.
        text = re.sub(r"CONSTRAINT \w+_not_null (?=NOT NULL)", "", text)
        text = re.sub(
            r"(?m)(^GRANT .*\n)+", lambda run: "".join(sorted(run[0].splitlines(True))), text
        )
        return [line for line in text.splitlines() if line and not line.startswith(("--", "\\"))]


def read_contents(uri):
    """Return the header and the sorted rows of each table, view and sequence."""
    contents = {}
    with psycopg.connect(uri, options="-cTimeZone=UTC", autocommit=True) as connection:
        for kinds, columns in [("{r,v}", "*"), ("{S}", "last_value, is_called")]:
            for name in query_column(connection, RELATION_NAMES_QUERY.format(kinds=kinds)):
                statement = f"COPY (SELECT {columns} FROM {name}) TO STDOUT (HEADER)"
                with connection.cursor().copy(statement) as copy:
                    header, *rows = b"".join(map(bytes, copy)).splitlines()
                contents[name] = (header, sorted(rows))
    return contents
