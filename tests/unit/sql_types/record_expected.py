#!/usr/bin/python3
"""Rewrites the expected results in data files with the answers of a PostgreSQL 15 server.

Usage: record_expected.py URI FILE...
The database must have the locale C.UTF-8. Each line of a file is a select list,
optionally followed by " => " and its result: the type, the rows and the first row in binary format,
or the SQLSTATE.
"""

import sys
from pathlib import Path

import psycopg
from psycopg.rows import TupleRow

SEPARATOR = " => "
BINARY_FORMAT = 1


def describe_result(connection: psycopg.Connection[TupleRow], select_list: str) -> str:
    query = f"SELECT {select_list}".encode()
    result = connection.pgconn.exec_(query)
    sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    if sqlstate:
        return f"ERROR {sqlstate.decode()}"
    type_query = "SELECT typname FROM pg_type WHERE oid = %s"
    type_name = connection.execute(type_query, [result.ftype(0)]).fetchall()[0][0]
    values = [result.get_value(row_index, 0) for row_index in range(result.ntuples)]
    text = ";".join("NULL" if value is None else value.decode() for value in values)
    binary = b""
    if values:
        binary_result = connection.pgconn.exec_params(query, [], result_format=BINARY_FORMAT)
        binary = binary_result.get_value(0, 0) or b""
    # These frequent result types would only repeat their text in hexadecimal.
    is_text = type_name in ("text", "json", "_text", "bool")
    return f"{type_name} <{text}>".replace("\n", "\\n") + ("" if is_text else f" x{binary.hex()}")


def main() -> None:
    with psycopg.connect(sys.argv[1], autocommit=True, options="-c TimeZone=UTC") as connection:
        for path in map(Path, sys.argv[2:]):
            cases = [line.split(SEPARATOR)[0] for line in path.read_text().splitlines()]
            lines = [f"{case}{SEPARATOR}{describe_result(connection, case)}\n" for case in cases]
            path.write_text("".join(lines))


if __name__ == "__main__":
    main()
