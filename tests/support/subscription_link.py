"""A publisher and a pair that subscribes to it."""

import psycopg
from replicated_workload import check_equal_tables, wait_until_copied

CREATE_SALES = "CREATE TABLE sales (id int PRIMARY KEY, note text)"
LAST_ERROR = "SELECT coalesce(last_error, '') FROM pg_stat_subscription_stats"


class Link:
    """Connections to a publisher and to its subscriber."""

    def __init__(self, publisher_uri, cluster):
        self.publisher = psycopg.connect(publisher_uri, autocommit=True)
        self.subscriber = cluster.open_connection()
        self.statement = f"CREATE SUBSCRIPTION feed CONNECTION '{publisher_uri}' PUBLICATION feed"

    def execute_on_both(self, statement):
        self.subscriber.execute(statement)
        self.publisher.execute(statement)

    def subscribe_to_all(self, options=""):
        self.publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        self.subscriber.execute(f"{self.statement} {options}")
        wait_until_copied(self.subscriber)

    def check_tables(self, *tables):
        check_equal_tables(self.publisher, self.subscriber, tables)
