"""Expression templates. `{int4}` stands for an operand, and `{T}` for one of the result's type."""


def split_templates(text):
    return [template.strip() for template in text.split(";") if template.strip()]


GENERIC_TEMPLATES = split_templates(
    """coalesce({T}, {T}); CASE WHEN {bool} THEN {T} ELSE {T} END; greatest({T}, {T});
    least({T}, {T}); CASE {int4} WHEN {int4} THEN {T} WHEN {int2} THEN {T} END"""
)

# By result type. These cannot fail on COMMON_VALUES, so the order of evaluation has no effect.
TOTAL_TEMPLATES = {
    type_name: split_templates(text)
    for type_name, text in {
        "int2": "abs({int2}); {int2} - {int2}",
        "int4": """{int4} + {int4}; {int4} - {int2}; {int4} * {int4} % 7; - {int4}; length({text});
            {int4} / nullif({int4}, 0); length({bpchar}); {date} - {date}; {bool}::int4;
            {int4[]}[{int4}]; cardinality({int4[]}); {numeric}::int4; nullif({int4}, {int4})""",
        "int8": "{int8} + {int4}; {int8} % 5; {int4}::int8; {int2} - {int8}",
        "numeric": "{numeric} + {numeric}; {numeric} - {int4}; round({numeric} / 3, 2)",
        "float8": "{float8} + {float8}; {float8} - {int4}; abs({float8}); {int2}::float8",
        "bool": """{bool} AND {bool}; {bool} OR {bool}; NOT {bool}; {bool} IS NOT TRUE;
            {bool} IS UNKNOWN; {text} LIKE {pattern}; {varchar} NOT ILIKE {pattern};
            {jsonb} @> {jsonb}; {jsonb} ? {text}; {int4} = ANY ({int4[]}); {text} ~ '^a.';
            {int8} <> ALL ({int4[]}); {int4[]} && {int4[]}; {text} = ANY ({text[]})""",
        "text": """left({text} || {text}, 6); lower({text}); upper({varchar}); {int4}::text;
            substring({text} FROM {int4} FOR 2); {jsonb} ->> {text}; {bpchar}::text; trim({text});
            to_char({date}, 'YYYY-MM'); jsonb_typeof({jsonb}); nullif({text}, {text})""",
        "varchar": "{text}::varchar(2)",
        "bpchar": "{text}::char(4)",
        "bytea": "substring({bytea} || {bytea} FOR 3)",
        "date": "{date} + {int2}; {timestamp}::date; {timestamptz}::date",
        "timestamp": """{timestamp} + {interval}; date_trunc({unit}, {timestamp});
            {timestamptz} AT TIME ZONE {zone}; {date}::timestamp""",
        "timestamptz": """{timestamptz} - {interval}; date_trunc({unit}, {timestamptz});
            {timestamp}::timestamptz""",
        "interval": "- {interval}",
        "jsonb": "{jsonb} -> {text}; to_jsonb({int4}); jsonb_build_object('a', {text})",
        "int4[]": "ARRAY[{int4}, {int4}]; array_remove({int4[]}, {int4})",
    }.items()
}

# `{number}`, `{integer}`, `{string}`, `{time}` and `{any}` stand for any type of that group.
TYPE_GROUPS = {
    "integer": ["int2", "int4", "int8"],
    "number": ["int2", "int4", "int8", "numeric", "float8"],
    "string": ["text", "varchar", "bpchar"],
    "time": ["date", "timestamp", "timestamptz"],
}

# These are evaluated once, on edge values too, so that their errors are comparable.
SCALAR_TEMPLATES = split_templates(
    r"""{number} + {number}; {number} - {number}; {number} * {number}; {number} / {number};
    {number} % {number}; - {number}; abs({number}); round({number}); trunc({number});
    ceil({number}); floor({number}); sign({number}); round({numeric}, {count}); sqrt({number});
    trunc({numeric}, - {count}); mod({integer}, {integer}); div({numeric}, {numeric});
    {integer} & {integer}; {integer} | {integer}; {integer} # {integer}; {integer} << {count};
    power({amount}::float8, {count});
    {number} < {number}; {number} = {number}; {any} = {any};
    {any} <= {any}; {string} < {string}; {string} = {string}; {time} < {time}; {time} = {time};
    {number}::int2; {number}::int4; {number}::int8; {number}::float8; {number}::float4;
    {number}::numeric; {number}::numeric(5,2); {any}::text; {any}::varchar(3); {any}::char(5);
    {text}::int4; {any}::bool; {any}::numeric; {any}::date; {any}::timestamp; {any}::timestamptz;
    {any}::interval; {any}::uuid; {any}::jsonb; {any}::float8; {text}::bytea; {text}::int4[];
    {time}::timestamp(0); {timestamp}::time; coalesce({any}, {any}); nullif({number}, {number});
    greatest({number}, {number}); least({time}, {time}); coalesce({string}, {string});
    {string} || {any}; concat({any}, {any}); concat_ws({text}, {any}, {any}); length({string});
    format('%s %L %I', {any}, {any}, {text}); octet_length({string}); initcap({string});
    substring({string}, {int4}); substring({string}, {int4}, {int4}); left({string}, {int2});
    right({string}, {int2}); position({string} IN {string}); lpad({text}, {count}, {text});
    rpad({text}, {count}); btrim({text}, {text}); ltrim({string}); replace({text}, {text}, {text});
    translate({text}, {text}, {text}); repeat({text}, {count}); reverse({string}); md5({text});
    split_part({text}, {text}, {int2}); starts_with({text}, {text}); ascii({text});
    quote_literal({any}); quote_ident({text}); encode({bytea}, 'base64'); sha256({bytea});
    encode({bytea}, 'escape'); {string} LIKE {pattern}; {string} ILIKE {pattern};
    {text} SIMILAR TO '(a|b)%'; regexp_replace({text}, '[a-c]', '<\&>', 'g');
    regexp_match({text}, '(a)(b)?'); string_to_array({text}, {text}); {time} - {time};
    array_to_string({text[]}, {text}); {time} + {interval}; {time} - {interval}; {date} + {int4};
    {interval} + {interval}; {interval} * {numeric}; {interval} / {int2}; {interval} < {interval};
    date_trunc({unit}, {time}); date_trunc({unit}, {interval}); date_part({unit}, {time});
    date_part({unit}, {interval}); extract(epoch FROM {time}); extract(epoch FROM {interval});
    extract(dow FROM {time}); extract(isoyear FROM {time}); extract(second FROM {time});
    extract(doy FROM {time}); extract(year FROM {time}); age({finite_time}, {finite_time});
    isfinite({time});
    {time} AT TIME ZONE {zone}; make_date({int4}, {int2}, {int2}); to_timestamp({float8});
    to_char({time}, 'YYYY-MM-DD HH24:MI:SS.MS Dy Mon IW Q HH12 AM');
    to_char({amount}, 'FM990.00');
    to_char({amount}, '9,999.9'); to_jsonb({any}); to_json({any}); {jsonb} -> {int4};
    jsonb_build_array({any}, {any}); json_build_object({text}, {any}); {jsonb} #> {text[]};
    {jsonb} #>> {text[]}; {jsonb} || {jsonb}; {jsonb} - {text}; {jsonb} - {int4};
    {jsonb} #- {text[]}; {jsonb} ?| {text[]}; {jsonb} ?& {text[]}; {jsonb} <@ {jsonb};
    {jsonb} < {jsonb}; jsonb_set({jsonb}, {text[]}, {jsonb}); jsonb_strip_nulls({jsonb});
    jsonb_array_length({jsonb}); jsonb_array_elements({jsonb}); jsonb_object_keys({jsonb});
    {int4[]} || {int4}; {int4[]} @> {int4[]}; {int4[]}[{int2}:{int2}]; unnest({text[]});
    array_position({int4[]}, {int4}); ARRAY[{number}, {number}]; ROW({any}, {any});
    {number} IN ({number}, {number}); {number} BETWEEN SYMMETRIC {number} AND {number};
    ({int4}, {text}) < ({number}, {string}); generate_series({count}, {count}, {int2});
    to_date({time_text}, {time_format}); to_timestamp({time_text}, {time_format});
    jsonb_pretty({jsonb}); row_to_json(ROW({any}, {any})); ROW({int4}, {text}) IS NULL"""
)

# PostgreSQL 18 casts bytea to integers, and gives a numeric power another scale than 15.
VERSION_18_TEMPLATES = split_templates(
    "{any}::int2; {any}::int4; {any}::int8; power({amount}, {count})"
)
