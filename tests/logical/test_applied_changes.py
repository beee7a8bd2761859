"""A subscription applies each change to the row that PostgreSQL would choose."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value
from replicated_workload import wait_until_confirmed
from subscription_link import LAST_ERROR, Link

# The type on the publisher, that on the pair, and two values.
ROUNDED_VALUES = [
    ("timestamp", "timestamp(0)", "2027-02-01 09:00:00.7", "2027-02-02 09:00:00.7"),
    ("numeric", "numeric(4, 1)", "1.26", "2.26"),
    ("char(6)", "varchar(3)", "ab", "cd"),
    ("interval", "interval(0)", "1.7 s", "2.7 s"),
    ("numeric[]", "numeric(4, 1)[]", "{1.26}", "{2.26}"),
    ("bit(4)", "bit(4)", "1010", "1100"),
]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_rows_with_rounded_values_are_found(link, key):
    for index, (remote_type, local_type, *_) in enumerate(ROUNDED_VALUES):
        link.subscriber.execute(f"CREATE TABLE t{index} (code {local_type} {key}, state int)")
        link.publisher.execute(f"CREATE TABLE t{index} (code {remote_type} {key}, state int)")
        link.publisher.execute(f"ALTER TABLE t{index} REPLICA IDENTITY FULL")
    link.subscribe_to_all()
    for index, (*_, first_value, second_value) in enumerate(ROUNDED_VALUES):
        link.publisher.execute(
            f"""INSERT INTO t{index} VALUES ('{first_value}', 1), ('{second_value}', 2);
                UPDATE t{index} SET state = 3 WHERE state = 1;
                DELETE FROM t{index} WHERE state = 2"""
        )
    wait_until_confirmed(link.publisher)
    for index, types in enumerate(ROUNDED_VALUES):
        assert query_column(link.subscriber, f"SELECT state FROM t{index}") == [3], types


def test_equal_values_match_and_truncated_ones_do_not(link):
    link.publisher.execute(
        """CREATE TABLE passes (code text, term interval, terms jsonb);
           ALTER TABLE passes REPLICA IDENTITY FULL;
           INSERT INTO passes VALUES ('abc', '1 day', '1.0'), ('xyz1', '1 day', '1')"""
    )
    link.subscriber.execute(
        """CREATE TABLE passes (code varchar(3), term interval, terms jsonb);
           INSERT INTO passes VALUES ('abc', '24 hours', '1'), ('xyz', '1 day', '1')"""
    )
    link.subscribe_to_all("WITH (copy_data = false)")
    link.publisher.execute("DELETE FROM passes")
    wait_until_confirmed(link.publisher)
    assert query_column(link.subscriber, "SELECT code FROM passes") == ["xyz"]


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (day, id) INCLUDE (state)"])
def test_partitioned_table_needs_no_key(link, key):
    link.publisher.execute("CREATE TABLE stops (day int, id int, state int)")
    link.publisher.execute("ALTER TABLE stops REPLICA IDENTITY FULL")
    link.subscriber.execute(
        f"""CREATE TABLE stops (day int, id int, state int {key}) PARTITION BY LIST (day);
            CREATE TABLE stops_1 PARTITION OF stops FOR VALUES IN (1);
            CREATE TABLE stops_other PARTITION OF stops DEFAULT"""
    )
    link.subscribe_to_all()
    link.publisher.execute(
        f"""INSERT INTO stops VALUES (1, 1, 0), (1, {2 if key else 1}, 0), (2, 1, 0), (3, 1, 0);
            UPDATE stops SET day = 4 WHERE ctid = (SELECT min(ctid) FROM stops);
            UPDATE stops SET state = 1 WHERE day = 2; DELETE FROM stops WHERE day = 3"""
    )
    link.check_tables("stops")


def test_updates_fire_update_triggers_and_truncation_follows_them(link):
    link.execute_on_both(
        """CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);
           CREATE TABLE tags (tag text PRIMARY KEY)"""
    )
    link.subscribe_to_all()
    link.subscriber.execute(
        """CREATE TABLE events (number serial, name text);
           CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               INSERT INTO public.events (name) VALUES (TG_OP); RETURN NULL; END $$"""
    )
    for table in "tickets", "tags":
        link.subscriber.execute(
            f"""CREATE CONSTRAINT TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON {table}
                DEFERRABLE FOR EACH ROW EXECUTE FUNCTION add_event();
                ALTER TABLE {table} ENABLE REPLICA TRIGGER record"""
        )
    link.publisher.execute("INSERT INTO tickets DEFAULT VALUES; UPDATE tickets SET id = DEFAULT")
    link.publisher.execute(
        "INSERT INTO tags VALUES ('a'); UPDATE tags SET tag = tag; TRUNCATE tags"
    )
    link.check_tables("tickets", "tags")
    names = query_column(link.subscriber, "SELECT name FROM events ORDER BY number")
    assert names == ["INSERT", "UPDATE"] * 2


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
@pytest.mark.parametrize("partitioning", ["", "PARTITION BY LIST (depot)"])
def test_change_that_matches_rows_of_two_sources_is_refused(link, identity, partitioning):
    link.publisher.execute("CREATE TABLE cars (id int PRIMARY KEY)")
    link.publisher.execute(f"ALTER TABLE cars REPLICA IDENTITY {identity}")
    link.subscriber.execute(
        f"CREATE TABLE cars (depot int DEFAULT 2, id int, PRIMARY KEY (depot, id)) {partitioning}"
    )
    if partitioning:
        link.subscriber.execute("CREATE TABLE all_cars PARTITION OF cars DEFAULT")
    link.subscriber.execute("INSERT INTO cars VALUES (1, 1)")
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO cars VALUES (1), (2); DELETE FROM cars WHERE id = 2")
    link.publisher.execute("DELETE FROM cars")
    wait_until(lambda: "finished at" in query_value(link.subscriber, LAST_ERROR))
    assert link.subscriber.execute("TABLE cars ORDER BY 1").fetchall() == [(1, 1), (2, 1)]


def test_immediate_constraint_trigger_sees_no_later_change(link):
    link.execute_on_both("CREATE TABLE calls (id int PRIMARY KEY)")
    link.subscribe_to_all()
    link.subscriber.execute(
        """CREATE TABLE counts (row_count int);
           CREATE FUNCTION add_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               INSERT INTO public.counts SELECT count(*) FROM public.calls; RETURN NULL; END $$;
           CREATE CONSTRAINT TRIGGER "Count" AFTER INSERT ON calls DEFERRABLE
               FOR EACH ROW EXECUTE FUNCTION add_count();
           ALTER TABLE calls ENABLE ALWAYS TRIGGER "Count" """
    )
    insert = "INSERT INTO calls VALUES (1), (2)"
    link.publisher.execute(f"{insert}; TRUNCATE calls; {insert}")
    link.check_tables("calls")
    assert query_column(link.subscriber, "TABLE counts ORDER BY 1") == [1, 1, 2, 2]


def test_deferred_work_waits_for_the_end_of_its_remote_transaction(link):
    link.execute_on_both(
        """CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
           CREATE TABLE drafts (id int)"""
    )
    link.subscribe_to_all()
    link.subscriber.execute(
        """ALTER SUBSCRIPTION feed DISABLE; CREATE TABLE counts (row_count int);
           CREATE FUNCTION add_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               INSERT INTO public.counts SELECT count(*) FROM public.ranks; RETURN NULL; END $$;
           CREATE CONSTRAINT TRIGGER tally AFTER INSERT OR UPDATE OF id ON ranks INITIALLY DEFERRED
               FOR EACH ROW EXECUTE FUNCTION add_count();
           CREATE CONSTRAINT TRIGGER tally AFTER DELETE ON drafts DEFERRABLE
               FOR EACH ROW EXECUTE FUNCTION add_count();
           ALTER TABLE ranks ENABLE REPLICA TRIGGER tally;
           ALTER TABLE drafts ENABLE REPLICA TRIGGER tally"""
    )
    link.publisher.execute(
        """INSERT INTO ranks VALUES (1, 1), (2, 1); TRUNCATE drafts;
           INSERT INTO ranks VALUES (3, 3); UPDATE ranks SET rank = 2 WHERE id = 2"""
    )
    link.publisher.execute("INSERT INTO ranks VALUES (4, 4)")
    link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
    link.check_tables("ranks")
    assert query_column(link.subscriber, "TABLE counts ORDER BY 1") == [3, 3, 3, 3, 4]


@pytest.mark.parametrize("column", ["int DEFAULT get_next()", "numbering"])
def test_default_sees_each_earlier_row_of_a_bulk_insert(link, column):
    link.execute_on_both("CREATE TABLE bills (id int PRIMARY KEY)")
    link.subscriber.execute(
        f"""CREATE FUNCTION get_next() RETURNS int STABLE LANGUAGE sql
                AS 'SELECT coalesce(max(id), 0) + 1 FROM public.bills';
            CREATE DOMAIN numbering AS int DEFAULT get_next();
            ALTER TABLE bills ADD copy {column}"""
    )
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO bills SELECT generate_series(1, 1100)")
    wait_until_confirmed(link.publisher)
    assert query_value(link.subscriber, "SELECT count(*) FROM bills WHERE copy = id") == 1100


def test_values_above_half_of_a_request_are_applied(link):
    link.execute_on_both("CREATE TABLE scans (id int, image bytea, caption text)")
    link.publisher.execute("ALTER TABLE scans REPLICA IDENTITY FULL")
    link.subscribe_to_all()
    link.publisher.execute(
        """INSERT INTO scans VALUES (1, decode(repeat('00ff', 17000000), 'hex'), NULL);
           INSERT INTO scans VALUES (2, NULL, repeat('é', 17000000));
           UPDATE scans SET image = image || 'x', caption = caption || 'x'"""
    )
    wait_until_confirmed(link.publisher)
    query = "SELECT coalesce(md5(image), md5(caption)) FROM scans ORDER BY id"
    assert query_column(link.subscriber, query) == query_column(link.publisher, query)


@pytest.mark.parametrize("options", ["", "WITH (binary)"])
def test_bulk_insert_fits_the_transaction_memory(create_cluster, postgres_uri, options):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(transaction_memory_limit="16MB")
    link = Link(postgres_uri, cluster)
    link.execute_on_both(
        "CREATE TABLE legs (id int PRIMARY KEY, note text); CREATE TABLE ends (id int)"
    )
    link.subscribe_to_all(options)
    link.publisher.execute(
        """INSERT INTO legs SELECT n, nullif(repeat('x', n % 3), 'x')
           FROM generate_series(1, 70001) n;
           UPDATE legs SET note = 'last' WHERE id = 70001;
           INSERT INTO legs VALUES (0), (-1), (-2); INSERT INTO ends VALUES (1), (2), (3)"""
    )
    link.check_tables("legs", "ends")
    assert query_value(link.subscriber, LAST_ERROR) == ""


@pytest.mark.parametrize("source_type, target_type", [("citext", "citext"), ("label", "text")])
def test_binary_array_may_have_the_publishers_element_oid(
    cluster, postgres_uri, source_type, target_type
):
    link = Link(postgres_uri, cluster)
    link.execute_on_both("CREATE EXTENSION citext; CREATE DOMAIN label AS text")
    link.publisher.execute(f"CREATE TABLE users (id int PRIMARY KEY, names {source_type}[])")
    link.subscriber.execute(f"CREATE TABLE users (id int PRIMARY KEY, names {target_type}[])")
    link.subscribe_to_all("WITH (binary)")
    link.publisher.execute("INSERT INTO users VALUES (1, '{a,B}')")
    names = "SELECT names::text FROM users"
    wait_until(
        lambda: query_column(link.subscriber, names) or query_value(link.subscriber, LAST_ERROR)
    )
    assert query_column(link.subscriber, names) == ["{a,B}"]
