"""Changes that a publisher can commit, and that still stop a subscription."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value
from subscription_link import LAST_ERROR, Link


def check_applied(link, condition):
    """Wait until a row of `items` meets `condition`, or the worker reports an error."""
    query = f"SELECT EXISTS (SELECT FROM items WHERE {condition})"
    subscriber = link.subscriber
    wait_until(lambda: query_value(subscriber, LAST_ERROR) or query_value(subscriber, query), 120)
    assert query_value(subscriber, LAST_ERROR) == ""


@pytest.mark.xfail(
    raises=AssertionError, reason="each updated row is a statement, which keeps memory"
)
def test_bulk_update_fits_the_transaction_memory(create_cluster, postgres_uri):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(transaction_memory_limit="16MB")
    link = Link(postgres_uri, cluster)
    link.execute_on_both(
        """CREATE TABLE items (id int PRIMARY KEY, state int);
           INSERT INTO items SELECT generate_series(1, 60000), 0"""
    )
    link.subscribe_to_all("WITH (copy_data = false)")
    link.execute_on_both("UPDATE items SET state = 1")
    link.publisher.execute("INSERT INTO items VALUES (0)")
    check_applied(link, "id = 0")


@pytest.mark.xfail(raises=AssertionError, reason="the text of the array exceeds a request")
def test_large_array_of_bytea_is_applied(link):
    link.execute_on_both("CREATE TABLE items (images bytea[])")
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO items SELECT ARRAY[repeat('x', 34000000)::bytea]")
    check_applied(link, "true")
