"""The examples of the manual, and dumps."""

import os
import re
import subprocess

import psycopg
from change_stream import run_lines
from holdfast_tools.cluster import REPOSITORY_ROOT
from postgres_server import install_postgres_18
from postgres_tools import query_column, run_tool
from replicated_workload import check_equal_tables, wait_until_copied


def read_examples(page_name, language):
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def test_publication_example(cluster, postgres_uri):
    connections = cluster.open_connection(), psycopg.connect(postgres_uri, autocommit=True)
    scripts = read_examples("publications.md", "sql")
    for connection, script in zip(connections, scripts, strict=True):
        for statement in script.splitlines():
            connection.execute(statement.replace(":'holdfast_uri'", f"'{cluster.uri}'"))
    wait_until_copied(connections[1])
    check_equal_tables(*connections, ["sales"])


def test_subscription_example(cluster, postgres_uri):
    insert = "INSERT INTO sales DEFAULT VALUES"
    with psycopg.connect(postgres_uri) as source:
        source.execute(f"CREATE TABLE sales (id serial PRIMARY KEY); {insert}")
    variables = {"SOURCE_URI": postgres_uri, "TARGET_URI": cluster.uri}
    variables["PATH"] = f"{install_postgres_18()}:{os.environ['PATH']}"
    [script] = read_examples("subscriptions.md", "sh")
    subprocess.run(["bash", "-eo", "pipefail", "-c", script], env=variables, check=True)
    target = cluster.open_connection()
    target.execute(insert)
    assert query_column(target, "SELECT id FROM sales ORDER BY id") == [1, 2]


def test_dump_equals_that_of_postgresql(cluster, postgres_uri, tmp_path):
    def dump_definitions(uri, name):
        with psycopg.connect(uri, autocommit=True) as connection:
            assert run_lines(connection, "published_schema.sql") == []
            connection.execute(
                "CREATE SUBSCRIPTION feed CONNECTION 'dbname=unused' PUBLICATION a, \"B\" "
                "WITH (connect = false, binary, streaming = on, disable_on_error, run_as_owner); "
                "COMMENT ON PUBLICATION roots IS 'days'; COMMENT ON SUBSCRIPTION feed IS 'sales'"
            )
        tools, path = install_postgres_18(), tmp_path / name
        run_tool(tools / "pg_dump", "--format=directory", "--jobs=2", f"--file={path}", uri)
        script = run_tool(tools / "pg_restore", "--no-owner", "--file=-", path)
        return re.findall(r"^\w.*(?:PUBLICATION|SUBSCRIPTION|REPLICA).*", script, re.MULTILINE)

    expected_lines = dump_definitions(postgres_uri, "postgres")
    assert len(expected_lines) > 20
    assert dump_definitions(cluster.uri, "holdfast") == expected_lines
