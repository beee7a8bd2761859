"""Values and failing statements for the tables of tests/clients/schema.sql."""

from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

# A typical and an extreme value for each column of the table samples, by type name.
SAMPLE_VALUES = {
    "bool": [True, False],
    "int2": [7, -(2**15)],
    "int4": [70_000, 2**31 - 1],
    "int8": [5_000_000_000, -(2**63) + 1],
    "float8": [0.1, -1.5e300],
    "numeric": [Decimal("12.50"), Decimal("-123456789012345678901234567890.000000001")],
    "text": ["Zürich 🚆", 'it\'s "a",\tb\\n\n{c}'],
    "varchar": ["window", ""],
    "char": ["ab  ", "äöüß"],
    "bytea": [b"\x00\xff\\'", b""],
    "date": [date(2024, 2, 29), date(1, 1, 1)],
    "timestamp": [datetime(2024, 3, 31, 2, 30, 0, 123456), datetime(1969, 12, 31, 23, 59, 59)],
    "timestamptz": [
        datetime(2024, 10, 27, 2, 30, tzinfo=timezone(timedelta(hours=2))),
        datetime(9999, 1, 1, 0, 0, 0, 1, tzinfo=timezone(-timedelta(hours=9, minutes=30))),
    ],
    "interval": [timedelta(days=1, seconds=90), timedelta(microseconds=-1)],
    "uuid": [UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), UUID(int=0)],
    "jsonb": [{"legs": [1, 2.5, None], "name": "Zoë"}, {}],
}

# The rows of those values, and one of NULLs, in the order of SAMPLE_QUERY.
SAMPLE_ROWS = [*zip(*SAMPLE_VALUES.values()), (None,) * len(SAMPLE_VALUES)]
SAMPLE_QUERY = "SELECT * FROM samples ORDER BY int4_value"

# Each entry is a statement, its SQLSTATE, and the table, column and constraint fields of its error.
FAILING_STATEMENTS = [
    ("INSERT INTO bookings (seat) VALUES (NULL)", "23502", ("bookings", "seat", None)),
    ("INSERT INTO bookings (seat) VALUES (999)", "23503", ("bookings", None, "bookings_seat_fkey")),
    ("INSERT INTO seats VALUES (1)", "23505", ("seats", None, "seats_pkey")),
    ("INSERT INTO seats VALUES (0)", "23514", ("seats", None, "seats_seat_check")),
    ("SELECT 'aisle'::int", "22P02", (None, None, None)),
    ("SELECT absent_column FROM seats", "42703", (None, None, None)),
]


def convert_jsonb(row, convert):
    """Return a row of samples in which `convert` has been applied to the jsonb value."""
    *values, jsonb_value = row
    return (*values, None if jsonb_value is None else convert(jsonb_value))


def get_error_fields(error):
    """Return the fields of FAILING_STATEMENTS from an error of either psycopg."""
    return error.diag.table_name, error.diag.column_name, error.diag.constraint_name
