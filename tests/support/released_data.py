"""What tests/compatibility shares with the script that creates its fixtures."""

import base64
import json
from contextlib import closing
from pathlib import Path

import psycopg
from holdfast_tools.cluster import create_http_connection

COMPATIBILITY_DIRECTORY = Path(__file__).resolve().parents[1] / "compatibility"
DIRECTORY_KEY = "/holdfast/directory"
PAIR_KEY = "/holdfast/pairs/pair1"


def read_sql(name):
    return (COMPATIBILITY_DIRECTORY / f"sql/{name}.sql").read_text()


def fetch_query_results(connection, queries):
    """Return the rows of each query as lines in the text format of COPY."""
    results = {}
    for query in queries:
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            results[query] = b"".join(copy).decode().splitlines()
    return results


def fetch_probe_results(connection, schema, probes):
    """Run and roll back each probe. Return its last statement's rows, or its error's identity."""
    connection.execute(f"SET search_path = {schema}; SET TimeZone = 'UTC'")
    results = {}
    for probe in probes:
        setup, _, query = probe.rpartition("; ")
        try:
            connection.execute(f"BEGIN; {setup}")
            results[probe] = fetch_query_results(connection, [query])[query]
        except psycopg.DatabaseError as error:
            results[probe] = {"sqlstate": error.sqlstate, "constraint": error.diag.constraint_name}
        connection.execute("ROLLBACK")
    return results


def call_etcd(cluster, method, **fields):
    body = {name: base64.b64encode(value.encode()).decode() for name, value in fields.items()}
    address = f"127.0.0.1:{cluster.port + 1}"
    tls_directory = cluster.get_tls_directory("administrator")
    with closing(create_http_connection(address, tls_directory, timeout_s=10)) as connection:
        connection.request("POST", f"/v3/kv/{method}", json.dumps(body))
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def read_etcd_value(cluster, key):
    return base64.b64decode(call_etcd(cluster, "range", key=key)["kvs"][0]["value"]).decode()


def write_etcd_value(cluster, key, value):
    call_etcd(cluster, "put", key=key, value=value)
