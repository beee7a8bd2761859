"""One statement that edits thousands of tables does not encode each for each other."""

from holdfast_tools.cluster import SLOWDOWN_FACTOR
from postgres_tools import query_value

TABLE_COUNT = 6000


def test_ddl_on_a_domain_of_many_tables(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute(
        f"""CREATE DOMAIN amount AS int;
        DO $$ BEGIN FOR day IN 1..{TABLE_COUNT} LOOP
            EXECUTE format('CREATE TABLE sales_%s (total amount)', day);
        END LOOP; END $$"""
    )
    connection.execute(f"SET statement_timeout = '{20 * SLOWDOWN_FACTOR}s'")
    query = "SELECT count(*) FROM pg_attribute WHERE attname = 'total' AND attrelid >= 16384"
    connection.execute("ALTER DOMAIN amount ADD CHECK (VALUE > 0)")
    assert query_value(connection, query) == TABLE_COUNT
    connection.execute("DROP DOMAIN amount CASCADE")
    assert query_value(connection, query) == 0
