"""A change of privileges does not fail a serializable report that reads a snapshot."""

from postgres_tools import query_value

SCHEMA = """
CREATE SCHEMA rail;
CREATE TABLE rail.sales AS SELECT generate_series(1, 30000) AS id;
CREATE TABLE rail.refunds (id int);
CREATE USER analyst PASSWORD 'analyst';
GRANT USAGE ON SCHEMA rail TO analyst;
GRANT SELECT ON rail.sales TO analyst;
"""


def test_grant_on_another_table_does_not_fail_a_report(create_cluster):
    cluster = create_cluster(spares=0)
    with cluster.open_connection() as administrator:
        administrator.execute(SCHEMA)
        with cluster.open_connection(user="analyst", password="analyst") as analyst:
            analyst.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            assert query_value(analyst, "SELECT count(id) FROM rail.sales") == 30000
            administrator.execute("GRANT SELECT ON rail.refunds TO analyst")
            administrator.execute("DELETE FROM rail.sales WHERE id = 30000")
            assert query_value(analyst, "SELECT max(id) FROM rail.sales") == 30000
            analyst.execute("COMMIT")
