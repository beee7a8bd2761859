"""Runs what docs/clients.md shows."""

import os
import re
import subprocess
import sys

import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT
from postgres_tools import run_psql
from psycopg.conninfo import conninfo_to_dict

DOCUMENT = (REPOSITORY_ROOT / "docs/clients.md").read_text()
EXAMPLES = re.findall(r"^### (.*?)\n.*?^```(\w+)\n(.*?)^```", DOCUMENT, re.MULTILINE | re.DOTALL)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(has_tls=True, buffer_pool="64MB")


def append_query(uri, query):
    return uri + ("&" if "?" in uri else "?") + query


@pytest.mark.parametrize("title, language, code", EXAMPLES, ids=[title for title, *_ in EXAMPLES])
def test_example_books_a_seat(uri, java_class_path, request, tmp_path, title, language, code):
    """The table's CHECK fails for an example that drops the URI's query."""
    uri = append_query(uri, "options=-c%20lock_timeout%3D77s")
    service_path = tmp_path / "pg_service.conf"
    parameters = conninfo_to_dict(uri).items()
    service_path.write_text("[pair1]\n" + "".join(f"{key}={value}\n" for key, value in parameters))
    environment = os.environ | {
        "DATABASE_URL": uri,
        "PGSERVICEFILE": str(service_path),
        "PGSERVICE": "pair1",
    }
    [table_setup] = re.findall(r"^export PGSERVICEFILE=.*?\n(.*?)^```", DOCUMENT, re.M | re.DOTALL)
    subprocess.run(["bash", "-ec", table_setup], env=environment, check=True)
    run_psql(uri, "--command=ALTER TABLE seats ADD CHECK (current_setting('lock_timeout') = '77s')")

    interpreter, file_name = {
        "sh": (["bash", "-e", "-o", "pipefail"], "example.sh"),
        "python": ([sys.executable], "example.py"),
        "java": (["java", "-cp", java_class_path], "BookSeat.java"),
        "js": (["node"], "example.mjs"),
    }[language]
    (tmp_path / file_name).write_text(code)
    if language == "js":
        node_directory = request.getfixturevalue("node_directory")
        (tmp_path / "node_modules").symlink_to(node_directory / "node_modules")
    output = subprocess.check_output([*interpreter, file_name], cwd=tmp_path, env=environment)
    assert output == b"7 Ada\n"
    assert run_psql(uri, "--command=SELECT * FROM seats WHERE passenger <> ''") == "7|Ada\n"


def test_uri_option_selects_read_committed(uri):
    [option] = re.findall(r"`\?(options=.*?)`", DOCUMENT)
    uri = append_query(uri, option)
    assert run_psql(uri, "--command=SHOW transaction_isolation") == "read committed\n"
