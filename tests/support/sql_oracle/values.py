"""Value domains, and statement shapes whose literals are drawn again for each execution.

In a shape, `«int4#7»` marks a literal with the identifier 7, and `«int4#7?»` an untyped one.
"""

import re

from psycopg import postgres

COLUMN_TYPES = {
    **{name: name for name in "int2 int4 int8 float8 bool text bytea date timestamp".split()},
    **{name: name for name in "timestamptz interval uuid jsonb int4[]".split()},
    "numeric": "numeric(12,2)",
    "varchar": "varchar(8)",
    "bpchar": "char(4)",
}

SMALL_INTEGERS = "-2|-1|0|1|2|3|4|5|6|7|9|12"
STRINGS = "|a|ab|abc|abd|b|B|a b|a%|é|it's|10"
TIMESTAMPS = (
    "2024-01-31 00:00:00|2024-02-29 12:30:00|2024-03-31 00:00:00|2024-03-31 02:30:00|"
    "2024-03-31 03:00:00|2024-03-31 03:15:00|2024-10-27 02:30:00|1999-12-31 23:59:59.5"
)

# Equal values of a domain have one text, so it does not matter which represents its group. The
# floats add up without rounding.
COMMON_VALUES = {
    "int2": SMALL_INTEGERS,
    "int4": SMALL_INTEGERS,
    "int8": SMALL_INTEGERS + "|5000000000",
    "numeric": "-1.50|0.00|1.00|2.00|2.50|3.25|7.00|100.01",
    "float8": "-1.5|0|0.25|1|2|2.5|7|1024",
    "bool": "true|false",
    "text": STRINGS + "|ab ",
    "varchar": STRINGS,
    "bpchar": STRINGS,
    "bytea": r"\x|\x00|\x0001|\x61|\x6100|\xff|\xff00",
    "date": "1999-12-31|2024-01-31|2024-02-29|2024-03-31|2024-10-27|2025-01-01",
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS + "|2024-10-27 00:30:00+00|2024-10-27 00:45:00+00",
    "interval": "0|1 day|-1 day|90 minutes|1 mon 1 second|2 years 3 days|0.5 seconds",
    "uuid": "|".join(f"{digit * 8}-0000-4000-8000-00000000000{digit}" for digit in "019af"),
    "jsonb": 'null|1|"a"|true|[]|[1, 2]|["a", {"b": 1}]|{}|{"a": 1}|{"a": {"b": [1]}, "b": null}',
    "int4[]": "{}|{1}|{1,2,3}|{3,3,0}|{2,NULL}|{7,5,-1,12}",
    "text[]": '{}|{a}|{a,b}|{a,b,0}|{"a b",NULL,ab}',
    "pattern": r"%|a%|ab%|ab_|%b|a\%|_|é%|A%|abc|%a%",
    "count": "0|1|2|3|5|20",
    "id": "|".join(map(str, range(40))),
    "amount": "-1234.567|-0.04|0.0|0.5|12.345|999.995|123456.7",
    "finite_time": TIMESTAMPS,
    "time_text": "2024-02-29|2024-2-3 4:05:06|2023-02-29|20240331|31/01/2024|5 Mar 24|2024-13-01|"
    "2024-10-27 14:30:15.12|2024-01-01 01:02 PM|2024-01-01 10:00:00 -05:30|12 march 1999|x||2024",
    "time_format": "YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS|YYYYMMDD|DD/MM/YYYY|DD Mon YY|DD Month YYYY|"
    "yyyy-mm-dd hh24:mi:ss.ms|YYYY-MM-DD HH12:MI AM|YYYY-MM-DD HH24:MI:SS TZH:TZM|YYYY-DDD",
    "unit": "year|quarter|month|week|day|hour|minute|second",
    "zone": "UTC|America/New_York|Asia/Kolkata|Australia/Lord_Howe",
}

EDGE_TIMESTAMPS = (
    "infinity|-infinity|0001-01-01 00:00:00|0044-03-15 12:00:00 BC|2020-12-31 23:59:59.999999|"
    "2021-01-03T04:05:06Z|1890-06-01 10:00|2100-07-01 12:00-08"
)
EDGE_VALUES = {
    "int2": "32767|-32768|100",
    "int4": "2147483647|-2147483648|65536|-100|31",
    "int8": "9223372036854775807|-9223372036854775808|2147483648",
    "numeric": "0.5|-0.5|1.005|0.000001|99999999999999999999.999|1e3|-2147483649.5|NaN|Infinity",
    "float8": "NaN|Infinity|-Infinity|-0|1e308|1e-300|0.1|3.5|2147483647.5|1e15",
    "text": ' 12 |1.5e2|2024-02-30|2024-02-03 04:05|t|a,b,,c|{"a": 1}|Hello World|日本語|a\\b|{1,2}',
    "varchar": "ab  ",
    "date": "infinity|-infinity|0001-01-01|0044-03-15 BC|2021-01-03|20000-01-01",
    "timestamp": EDGE_TIMESTAMPS,
    "timestamptz": EDGE_TIMESTAMPS,
    "interval": "1 mon|30 days|24 hours|-1 mon 3 days -04:05:06.7|1.5 weeks|P1Y2M3DT4H|100 years",
    "jsonb": '1.50|1e2|"é\\n"|[[1], [2, [3]], null]|{"b": 2, "aa": [], "a": "x"}|false',
    "pattern": "a\\|%\\_%",
    "unit": "century|decade|milliseconds|microseconds|millennium",
}
DOMAIN_TYPES = {
    "pattern": "text",
    "unit": "text",
    "zone": "text",
    "count": "int4",
    "id": "int4",
    "amount": "numeric",
    "finite_time": "timestamptz",
    "time_text": "text",
    "time_format": "text",
}
LITERAL_MARKER = re.compile(r"«([^#]+)#(\d+)(\??)»")


def get_domain_type(domain):
    return DOMAIN_TYPES.get(domain, domain)


def get_type_oid(type_name):
    info = postgres.types[type_name.removesuffix("[]")]
    return info.array_oid if type_name.endswith("[]") else info.oid


def draw_value(random, domain, has_edge_values=False):
    """Return the text of a value, or None for NULL."""
    if domain not in DOMAIN_TYPES and random.random() < 0.06:
        return None
    is_edge_value = has_edge_values and domain in EDGE_VALUES and random.random() < 0.4
    return random.choice((EDGE_VALUES if is_edge_value else COMMON_VALUES)[domain].split("|"))


def format_literal(domain, value, is_typed=True):
    type_name = get_domain_type(domain)
    number_pattern = {"int4": r"-?\d+", "numeric": r"-?\d+\.\d+"}.get(type_name)
    if value is not None and number_pattern and re.fullmatch(number_pattern, value):
        return f"({value})" if value.startswith("-") else value
    text = "NULL" if value is None else "'" + value.replace("'", "''") + "'"
    return f"{text}::{COLUMN_TYPES.get(type_name, type_name)}" if is_typed else text


def draw_literals(random, shape, has_edge_values=False):
    """Return the domain, the value and the typedness of each marker, in order of appearance."""
    return {
        match[0]: (match[1], draw_value(random, match[1], has_edge_values), not match[3])
        for match in LITERAL_MARKER.finditer(shape)
    }


def insert_literals(shape, literals):
    return LITERAL_MARKER.sub(lambda match: format_literal(*literals[match[0]]), shape)


def insert_parameters(shape):
    numbers = {}

    def format_parameter(match):
        parameter = f"${numbers.setdefault(match[0], len(numbers) + 1)}"
        return f"{parameter}::char(4)" if match[1] == "bpchar" and not match[3] else parameter

    return LITERAL_MARKER.sub(format_parameter, shape)
