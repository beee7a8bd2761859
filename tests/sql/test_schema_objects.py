"""Schemas, enum types and generated columns where scripts/ cannot reach them."""

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors


@pytest.mark.parametrize("wire_format", [0, 1], ids=["text", "binary"])
def test_wire_formats(servers, wire_format):
    servers.compare_statement(
        """BEGIN; CREATE TYPE deck AS ENUM ('lower', 'high');
        CREATE TABLE decks (is_high bool GENERATED ALWAYS AS (deck > 'lower') STORED, deck deck);
        INSERT INTO decks (deck) VALUES ('high'), ('lower'), (NULL)"""
    )
    copy_options = "FORMAT binary" if wire_format else "FORMAT csv"
    servers.compare_copy("SELECT deck FROM decks ORDER BY 1", "decks", copy_options)

    def compare_query(statement, parameters, result_format=0):
        def send_request(connection):
            formats = [wire_format] * len(parameters)
            values = [
                connection.exec_params(b"SELECT " + text, [], [], [], wire_format).get_value(0, 0)
                for text in parameters
            ]
            return connection.exec_params(statement, values, None, formats, result_format)

        servers.compare_statement("SAVEPOINT attempt")
        servers.compare_request(f"{statement} {parameters}", send_request)
        servers.compare_statement("ROLLBACK TO attempt")

    for parameter in (b"'lower'::deck", b"'absent'::text"):
        compare_query(b"SELECT * FROM decks WHERE deck > $1", [parameter], wire_format)
    for parameter in (b"'{lower,NULL}'::deck[]", b"'{}'::deck[]", b"'{absent}'::text[]"):
        compare_query(b"SELECT * FROM decks WHERE deck > ANY ($1)", [parameter])
    servers.compare_copy("SELECT 'absent'", "decks", copy_options)
    assert not servers.differences, "\n".join(servers.differences)


def test_uncommitted_objects_continue_through_a_takeover(cluster):
    with cluster.open_connection() as connection:
        connection.execute(
            """BEGIN; CREATE SCHEMA north; SET search_path = north;
            CREATE TYPE deck AS ENUM ('lower', 'high');
            CREATE TABLE decks (deck deck PRIMARY KEY,
                is_high bool GENERATED ALWAYS AS (deck > 'lower') STORED);
            INSERT INTO decks VALUES ('high'), ('lower');
            DECLARE pages CURSOR FOR SELECT * FROM decks ORDER BY deck; MOVE pages;
            PREPARE add_deck (deck) AS INSERT INTO north.decks VALUES ($1);
            RESET search_path"""
        )
        cluster.kill_node("primary")
        assert connection.execute("FETCH ALL pages").fetchall() == [("high", True)]
        connection.execute("ALTER TYPE north.deck ADD VALUE 'middle' AFTER 'lower'; COMMIT")
        connection.execute("EXECUTE add_deck ('middle')")
        labels = query_column(connection, "SELECT deck FROM north.decks ORDER BY 1")
        assert labels == ["lower", "middle", "high"]


def test_roles_do_not_share_name_resolution(cluster):
    admin = cluster.open_connection()
    for name in ("north", "south"):
        admin.execute(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'; CREATE SCHEMA {name}")
    for name in ("north", "south", "public"):
        admin.execute(f"CREATE TABLE {name}.trains AS SELECT '{name}'")
        admin.execute(f"GRANT SELECT ON {name}.trains TO PUBLIC")
    admin.execute("GRANT USAGE ON SCHEMA north TO north")
    north, south = (
        cluster.open_connection(user=name, password="secret") for name in ("north", "south")
    )

    def read_schema_names():
        return [query_value(connection, "TABLE trains") for connection in (north, south)]

    assert read_schema_names() == ["north", "public"]
    assert query_value(north, "TABLE north.trains") == "north"
    for statement in ("TABLE north.trains", "CREATE SCHEMA east", "CREATE TYPE deck AS ENUM ()"):
        with pytest.raises(errors.InsufficientPrivilege):
            south.execute(statement)
    admin.execute("GRANT USAGE ON SCHEMA south TO south; REVOKE USAGE ON SCHEMA north FROM north")
    assert read_schema_names() == ["public", "south"]


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_concurrent_ddl_leaves_no_dangling_reference(cluster, isolation_level):
    first, second = cluster.open_connection(), cluster.open_connection()
    second.execute(f"SET default_transaction_isolation = '{isolation_level}'")
    use_type = "CREATE TABLE decks (deck north.deck)"
    for first_statement, second_statement, expected_sqlstate in [
        (use_type, "DROP TYPE north.deck", "2BP01"),
        ("DROP TYPE north.deck", use_type, "40001"),
        ("CREATE TABLE south.decks ()", "DROP SCHEMA south", "2BP01"),
        ("DROP SCHEMA south", "CREATE TABLE south.decks ()", "3F000"),
        ("CREATE TYPE south.deck AS ENUM ()", "CREATE TABLE south.deck ()", "42710"),
        ("ALTER TYPE north.deck ADD VALUE 'a'", "ALTER TYPE north.deck ADD VALUE 'a'", "42710"),
    ]:
        first.execute(
            """DROP SCHEMA IF EXISTS north, south CASCADE; DROP TABLE IF EXISTS decks;
            CREATE SCHEMA north; CREATE SCHEMA south; CREATE TYPE north.deck AS ENUM ()"""
        )
        first.execute(f"BEGIN; {first_statement}")
        call = start_call(second.execute, second_statement)
        cluster.wait_for_lock_waiters(1)
        first.execute("COMMIT")
        assert call.exception().sqlstate == expected_sqlstate, second_statement


def test_copy_keeps_its_target_when_a_new_table_hides_it(cluster):
    loader, admin = cluster.open_connection(), cluster.open_connection()
    loader.execute("CREATE SCHEMA north; CREATE TABLE notes (id serial, note text)")
    loader.execute("SET search_path = north, public")
    piece = ("x" * 1000 + "\n") * 2000
    with loader.cursor().copy("COPY notes (note) FROM STDIN") as copy:
        copy.write(piece)
        wait_until(
            lambda: loader.pgconn.flush() == 0
            and query_value(admin, "SELECT is_called FROM notes_id_seq")
        )
        admin.execute("CREATE TABLE north.notes (note text)")
        copy.write(piece)
    assert query_value(admin, "SELECT count(*) FROM public.notes") == 4000


def test_errors_name_the_enum_type(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        with pytest.raises(errors.UndefinedFunction, match=r"exist: deck\[\] = integer"):
            connection.execute("CREATE TYPE deck AS ENUM (); SELECT NULL::deck[] = 1")


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE EVENT TRIGGER audit ON sql_drop EXECUTE FUNCTION write_audit_row()",
        "CREATE TABLE seats (time timestamptz, day date GENERATED ALWAYS AS (time) STORED)",
        "CREATE TYPE deck AS ENUM ('a'); CREATE VIEW decks AS SELECT 'a'::deck;"
        "ALTER TYPE deck RENAME VALUE 'a' TO 'b'",
        "CREATE SCHEMA north; ALTER SCHEMA north RENAME TO south",
        "CREATE TABLE seats (); CREATE VIEW seat_tables AS SELECT tableoid AS id FROM seats",
        "SELECT mode() WITHIN GROUP (ORDER BY random())",
        "CREATE DOMAIN price int; CREATE TYPE fare AS (price price);"
        "CREATE TABLE offers (fare fare); ALTER DOMAIN price ADD CHECK (VALUE > 0)",
        "SELECT pg_export_snapshot()",
    ],
)
def test_unsupported_feature_is_refused(server_uris, statement):
    with psycopg.connect(server_uris[1]) as connection, pytest.raises(errors.FeatureNotSupported):
        connection.execute(statement)


def test_literal_that_resembles_a_stored_enum_reference_is_kept(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TYPE class AS ENUM ('first'); CREATE TABLE notes (note text)")
    table_id = query_value(connection, "SELECT 'notes'::regclass::oid")
    text = " ".join(f"pg_enum_{type_id}.class" for type_id in range(16384, table_id))
    connection.execute(f"ALTER TABLE notes ALTER note SET DEFAULT '{text}'")
    assert text in query_value(connection, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")
    connection.execute("DROP TYPE class")


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO unassigned_sales DEFAULT VALUES", "DELETE FROM sold_trains"],
    ids=["identity", "foreign_key_action"],
)
def test_partition_is_written_like_its_parent(server_uris, statement):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE TABLE sold_trains (id int PRIMARY KEY);
            CREATE TABLE train_sales (id int GENERATED BY DEFAULT AS IDENTITY,
                train_id int REFERENCES sold_trains ON DELETE SET NULL)
                PARTITION BY LIST (train_id);
            CREATE TABLE assigned_sales PARTITION OF train_sales DEFAULT;
            CREATE TABLE unassigned_sales (LIKE train_sales);
            ALTER TABLE train_sales ATTACH PARTITION unassigned_sales FOR VALUES IN (NULL);
            INSERT INTO sold_trains VALUES (1);
            INSERT INTO train_sales (train_id) VALUES (1)"""
        )
        connection.execute(statement)
        connection.rollback()
