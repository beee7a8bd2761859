"""What the demos use to verify their results."""

import psycopg

from holdfast_tools.cluster import Connection


class DemoError(Exception):
    """An observed value differs from the expected one."""


def verify_value(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise DemoError(f"{description}: expected {expected}, got {actual}")
    print(f"  ok  {description}: {actual}")


def query_column(connection: Connection, statement: str) -> list[object]:
    return [row[0] for row in connection.execute(statement.encode())]


def get_sqlstate(connection: Connection, statement: str) -> str | None:
    try:
        connection.execute(statement.encode())
    except psycopg.Error as error:
        return error.sqlstate
    return None
