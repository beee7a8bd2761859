"""Each pair locks the indexes that its part of a serializable query scans."""

# DROP INDEX CONCURRENTLY waits for these locks.
COUNT_LOCKS = """SELECT count(*) FROM pg_locks
    WHERE relation = 'coupons_by_discount'::regclass AND mode = 'AccessShareLock'"""


def test_fragments_lock_their_indexes(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE orders (id int PRIMARY KEY, total int, coupon_id int);
            CREATE TABLE coupons (id int PRIMARY KEY, discount int, code text);
            CREATE INDEX ON orders (total);
            CREATE INDEX coupons_by_discount ON coupons (discount);
            SELECT create_distributed_table('orders', 'id');
            SELECT create_distributed_table('coupons', 'id');
            INSERT INTO orders SELECT n, n, n + 200 FROM generate_series(1, 40000) n;
            INSERT INTO coupons SELECT n, n FROM generate_series(1, 40000) n"""
        )
        # The plan of the whole query looks each coupon up by its key.
        connection.execute(
            """BEGIN; SELECT * FROM orders JOIN coupons ON coupon_id = coupons.id
            WHERE total = 4 AND discount < 600"""
        )
        lock_counts = database.query_each_pair(COUNT_LOCKS)
        connection.execute("COMMIT")
        connection.execute("DROP TABLE orders, coupons")
    assert lock_counts == [1, 1, 1]
