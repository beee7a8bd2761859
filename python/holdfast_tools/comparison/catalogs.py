"""Schema reflection, dumps and the planning of large joins, in a database of 2,000 tables."""

import subprocess
import time

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.servers import Server, StatementError, Timing

PUBLIC_TABLES = """pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    AND nspname = 'public' AND c.relname LIKE 'model%'"""


def make_join_chain(table_count: int, join: str) -> str:
    joins = "".join(
        f" {join} model{index} ON model{index}.id = model{index + 1}.parent_id"
        for index in reversed(range(1, table_count))
    )
    return f"SELECT * FROM model{table_count}{joins} WHERE model{table_count}.name = 'name 7'"


QUERIES = {
    "table names": f"""SELECT relname, obj_description(c.oid, 'pg_class') FROM {PUBLIC_TABLES}
        WHERE relkind IN ('r', 'p', 'v') AND pg_table_is_visible(c.oid) ORDER BY 1""",
    "columns of one table": """SELECT attname, format_type(atttypid, atttypmod),
        pg_get_expr(adbin, adrelid), attnotnull, collname, col_description(attrelid, attnum)
        FROM pg_attribute LEFT JOIN pg_attrdef ON attrelid = adrelid AND attnum = adnum
        LEFT JOIN pg_type t ON atttypid = t.oid
        LEFT JOIN pg_collation c ON attcollation = c.oid AND attcollation <> typcollation
        WHERE attrelid = 'model50'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum""",
    "columns by a table's name": f"""SELECT attname, typname FROM {PUBLIC_TABLES}
        JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
        WHERE relname = 'model50' AND attnum > 0 ORDER BY attnum""",
    "columns of all tables": f"""SELECT relname, attname, format_type(atttypid, atttypmod),
        (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid
            AND adnum = attnum AND atthasdef) FROM {PUBLIC_TABLES} LEFT JOIN pg_attribute
        ON attrelid = c.oid AND attnum > 0 WHERE relkind = 'r' ORDER BY relname, attnum""",
    "indexes of one table": f"""SELECT DISTINCT i.relname, indisunique, pg_get_indexdef(indexrelid)
        FROM {PUBLIC_TABLES} JOIN pg_index ON c.oid = indrelid JOIN pg_class i ON indexrelid = i.oid
        WHERE NOT indisprimary AND c.relname = 'model50' ORDER BY 1""",
    "foreign keys of one table": f"""SELECT conname, confrelid::regclass::text, a.attname, b.attname
        FROM {PUBLIC_TABLES} JOIN pg_constraint ON conrelid = c.oid
        JOIN pg_attribute a ON a.attnum = conkey[1] AND a.attrelid = c.oid
        JOIN pg_attribute b ON b.attnum = confkey[1] AND b.attrelid = confrelid
        WHERE contype = 'f' AND relname = 'model50' ORDER BY 1""",
    "all constraints": f"""SELECT relname, conname, pg_get_constraintdef(k.oid)
        FROM {PUBLIC_TABLES} JOIN pg_constraint k ON conrelid = c.oid
        WHERE contype IN ('p', 'u', 'f', 'c') ORDER BY 1, 2""",
    "standard columns of one table": """SELECT column_name, data_type, is_nullable
        FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 'model50'
        ORDER BY ordinal_position""",
    "standard keys of one table": """SELECT constraint_name, column_name
        FROM information_schema.table_constraints c JOIN information_schema.key_column_usage
        USING (constraint_schema, constraint_name, table_name)
        WHERE table_name = 'model50' AND constraint_type = 'PRIMARY KEY'""",
    "existence of a table": """SELECT count(*) FROM information_schema.tables
        WHERE table_schema = current_schema() AND table_name = 'model50'""",
    "type by name": "SELECT oid, typarray FROM pg_type WHERE typname IN ('hstore', 'int4')",
    "join of 8 tables": make_join_chain(8, "JOIN"),
    "join of 20 tables": make_join_chain(20, "JOIN"),
    "outer join of 40 tables": make_join_chain(40, "LEFT JOIN"),
}


def load_catalogs(comparison: Comparison) -> None:
    comparison.load_data(
        *(
            f"""CREATE TABLE model{index} (id bigserial PRIMARY KEY, name varchar(80) UNIQUE,
                parent_id bigint REFERENCES model{max(index - 1, 1)}, rank int CHECK (rank > 0),
                is_active bool NOT NULL DEFAULT true, price numeric(9,2), note text, day date);
            CREATE INDEX ON model{index} (parent_id);
            INSERT INTO model{index} (name, parent_id)
            SELECT 'name ' || n, n FROM generate_series(1, {500 if index <= 40 else 0}) n"""
            for index in range(1, comparison.scale_count(2000) + 1)
        )
    )


def run_client(server: Server, program: str, *arguments: str) -> Timing:
    command = [str(server.binary_directory / program), *arguments, server.uri]
    start_time = time.perf_counter()
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise StatementError(result.stderr.splitlines()[0])
    return Timing(time.perf_counter() - start_time, result.stdout.count("FOREIGN KEY"))


def compare_catalogs(comparison: Comparison) -> None:
    load_catalogs(comparison)
    comparison.compare_queries(QUERIES)
    comparison.compare_action("pg_dump", lambda server: run_client(server, "pg_dump"), None)
    comparison.compare_action(
        "psql's \\d", lambda server: run_client(server, "psql", "-Xc", "\\d model50"), None
    )
