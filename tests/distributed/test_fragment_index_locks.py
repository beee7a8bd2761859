"""Each pair locks the indexes that its part of a serializable query scans."""

import pytest
from postgres_tools import start_call
from psycopg import errors

QUERY = """SELECT * FROM orders JOIN coupons ON coupon_id = coupons.id
           WHERE total < 5 AND discount < 200"""


def test_concurrent_drop_waits_for_a_query_of_all_pairs(database):
    connections = [database.open_connection() for _ in range(5)]
    migration, first_user, second_user, later_user, reader = connections
    migration.execute(
        """CREATE TABLE orders (id int PRIMARY KEY, total int, coupon_id int);
        CREATE TABLE coupons (id int PRIMARY KEY, discount int, code text);
        CREATE INDEX ON orders (total);
        CREATE INDEX coupons_by_discount ON coupons (discount);
        SELECT create_distributed_table('orders', 'id');
        SELECT create_distributed_table('coupons', 'id');
        INSERT INTO orders SELECT n, n, n + 7 FROM generate_series(1, 20000) n;
        INSERT INTO coupons SELECT n, n FROM generate_series(1, 20000) n"""
    )

    def use_table(connection, pair_index):
        connection.execute(f"BEGIN; SELECT FROM coupons WHERE id = {database.keys[pair_index]}")

    # The drop gets past the first pair without a lock on the table, and waits on the second.
    use_table(first_user, 0)
    use_table(second_user, 1)
    drop = start_call(migration.execute, "DROP INDEX CONCURRENTLY coupons_by_discount")
    database.wait_for_waiters(0, 1)
    use_table(later_user, 0)
    first_user.execute("COMMIT")
    database.wait_for_waiters(1, 1)
    reader.execute("BEGIN; SET LOCAL lock_timeout = '100ms'")
    with pytest.raises(errors.LockNotAvailable):
        reader.execute(QUERY)
    for connection in (reader, second_user, later_user):
        connection.execute("ROLLBACK")
    drop.result(timeout=30)
    migration.execute("DROP TABLE orders, coupons")
    for connection in connections:
        connection.close()
