"""DDL on either side of a subscription loses and alters no row."""

import pytest
from postgres_tools import query_column, query_value
from replicated_workload import wait_until_confirmed, wait_until_copied
from subscription_link import CREATE_SALES, LAST_ERROR


@pytest.mark.parametrize("options", ["WITH (disable_on_error)", "WITH (binary)"])
def test_values_follow_changed_column_types(link, options):
    link.execute_on_both("CREATE TABLE fares (id int PRIMARY KEY, day date, zone int, price real)")
    link.subscribe_to_all(options)
    link.publisher.execute("INSERT INTO fares VALUES (1, '2027-03-01', 7, 2.5)")
    link.publisher.execute("UPDATE fares SET zone = 8")
    link.check_tables("fares")
    link.execute_on_both(
        "ALTER TABLE fares ALTER day TYPE timestamp, ALTER price TYPE float8, "
        "DROP zone, ADD zone text"
    )
    link.publisher.execute("INSERT INTO fares VALUES (2, '2027-03-01 08:15', pi(), '007')")
    link.publisher.execute("UPDATE fares SET day = day + '1 hour', zone = '008' WHERE id = 1")
    link.check_tables("fares")
    assert query_value(link.subscriber, LAST_ERROR) == ""


@pytest.mark.parametrize(
    "local_change",
    [
        "ALTER TABLE berths DROP CONSTRAINT berths_pkey, ADD PRIMARY KEY (car, berth)",
        "ALTER TABLE berths DROP CONSTRAINT berths_pkey",
    ],
)
def test_rows_are_found_by_the_current_local_key(link, local_change):
    link.subscriber.execute("CREATE TABLE berths (car int PRIMARY KEY, berth int, guest text)")
    link.publisher.execute(
        "CREATE TABLE berths (car int, berth int, guest text, PRIMARY KEY (car, berth))"
    )
    link.subscribe_to_all("WITH (disable_on_error)")
    link.publisher.execute("INSERT INTO berths VALUES (4, 1); UPDATE berths SET guest = 'a'")
    link.check_tables("berths")
    link.subscriber.execute(local_change)
    link.publisher.execute("INSERT INTO berths VALUES (4, 2), (4, 3)")
    link.publisher.execute("UPDATE berths SET guest = 'b' WHERE berth = 2")
    link.publisher.execute("DELETE FROM berths WHERE berth = 3")
    link.check_tables("berths")
    assert query_value(link.subscriber, LAST_ERROR) == ""


def subscribe_partitioned_table(link):
    link.publisher.execute("CREATE TABLE seats (id int PRIMARY KEY, rank int)")
    link.subscriber.execute(
        """CREATE TABLE seats (id int PRIMARY KEY, rank int) PARTITION BY RANGE (id);
           CREATE TABLE other_seats PARTITION OF seats DEFAULT"""
    )
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO seats VALUES (1, 1), (2, 2); UPDATE seats SET rank = id")
    wait_until_confirmed(link.publisher)


def test_new_trigger_of_a_partition_fires_for_each_change(link):
    subscribe_partitioned_table(link)
    link.subscriber.execute(
        """CREATE TABLE audit (operation text, id int, row_count int);
           CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               INSERT INTO public.audit SELECT tg_op, NEW.id, count(*) FROM public.seats;
               RETURN NULL;
           END $$;
           CREATE TRIGGER log_change AFTER INSERT OR UPDATE OF id ON other_seats
               FOR EACH ROW EXECUTE FUNCTION log_change();
           ALTER TABLE other_seats ENABLE ALWAYS TRIGGER log_change"""
    )
    link.publisher.execute("UPDATE seats SET rank = 0 WHERE id = 2")
    link.publisher.execute("INSERT INTO seats SELECT generate_series(3, 1100)")
    link.check_tables("seats")
    counts = "SELECT operation, count(*) FROM audit WHERE row_count = id GROUP BY 1 ORDER BY 1"
    assert link.subscriber.execute(counts).fetchall() == [("INSERT", 1098), ("UPDATE", 1)]


def test_new_deferrable_key_of_a_partition_is_deferred(link):
    subscribe_partitioned_table(link)
    link.subscriber.execute("ALTER TABLE other_seats ADD UNIQUE (rank) DEFERRABLE")
    link.publisher.execute("UPDATE seats SET rank = 3 - rank")
    link.check_tables("seats")
    assert query_value(link.subscriber, LAST_ERROR) == ""


def test_local_table_that_takes_the_name_gets_no_changes(link):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.check_tables("sales")
    link.subscriber.execute(f"ALTER TABLE sales RENAME TO old_sales; {CREATE_SALES}")
    link.publisher.execute("INSERT INTO sales VALUES (2)")
    wait_until_confirmed(link.publisher)
    assert query_column(link.subscriber, "SELECT id FROM sales") == []


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE plain ALTER id TYPE bigint",
        "ALTER TABLE plain ADD salt float8 DEFAULT random()",
        "ALTER TABLE split ALTER note TYPE varchar(9)",
        "CREATE TABLE fresh AS TABLE plain; DROP TABLE plain; ALTER TABLE fresh RENAME TO plain",
    ],
)
def test_table_that_is_rewritten_before_its_copy_is_complete(cluster, link, change):
    link.execute_on_both(
        """CREATE TABLE busy_1 (id int); CREATE TABLE busy_2 (id int); CREATE TABLE plain (id int);
           CREATE TABLE split (id int, note text) PARTITION BY HASH (id);
           CREATE TABLE split_0 PARTITION OF split FOR VALUES WITH (MODULUS 1, REMAINDER 0)"""
    )
    link.subscriber.execute("ALTER TABLE plain ADD salt float8; CREATE TABLE fresh (id int)")
    link.publisher.execute(
        """INSERT INTO plain VALUES (1), (2); INSERT INTO split VALUES (1), (2);
           CREATE PUBLICATION feed FOR ALL TABLES WITH (publish_via_partition_root)"""
    )
    blocker = cluster.open_connection()
    blocker.execute("BEGIN; LOCK busy_1, busy_2 IN SHARE MODE")
    link.subscriber.execute(link.statement)
    cluster.wait_for_lock_waiters(2)
    link.publisher.execute(change)
    blocker.execute("ROLLBACK")
    wait_until_copied(link.subscriber)
    for table in "plain", "split":
        assert query_column(link.subscriber, f"SELECT id FROM {table} ORDER BY id") == [1, 2]
    assert query_value(link.subscriber, LAST_ERROR) == ""


def test_sequence_of_a_table_without_partitions_is_refreshed(link):
    link.execute_on_both("CREATE TABLE runs (id serial, day int) PARTITION BY LIST (day)")
    link.publisher.execute(
        "SELECT setval('runs_id_seq', 41); CREATE PUBLICATION feed FOR ALL TABLES"
    )
    link.subscriber.execute(link.statement)
    link.subscriber.execute("ALTER SUBSCRIPTION feed REFRESH SEQUENCES")
    assert query_value(link.subscriber, "SELECT nextval('runs_id_seq')") == 42
