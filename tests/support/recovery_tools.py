"""Commits rows to a table of sales, and runs `holdfast promote`."""

from holdfast_tools.cluster import run_holdfast, wait_until


def run_promote(cluster, *arguments):
    return run_holdfast("promote", "--data-dir", cluster.directory, *arguments)


def commit_sale(cluster, sale_id):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS sales (id int PRIMARY KEY)")
        connection.execute("INSERT INTO sales VALUES (%s)", [sale_id])


def list_sales(cluster):
    with cluster.open_connection() as connection:
        return [row[0] for row in connection.execute("SELECT id FROM sales ORDER BY id")]


def find_nodes(cluster):
    return [cluster.find_node(role) for role in ("primary", "standby", "spare")]


def wait_for_last_commit(cluster, node):
    lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    wait_until(lambda: node.fetch_status()["stream"]["published_lsn"] >= lsn)


def wait_for_promotion(cluster):
    """Force a promotion once every node of the pair has started and has opened its data."""

    def is_plan_complete():
        result = run_promote(cluster)
        return result.returncode == 0 and "no reply" not in result.stdout

    wait_until(is_plan_complete)
    result = run_promote(cluster, "--force")
    assert result.returncode == 0, result.stderr
    return result
