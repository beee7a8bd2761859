"""A parameter keeps its domain on every pair."""

import pytest
from postgres_tools import query_column
from psycopg import errors


@pytest.mark.parametrize("prepare_threshold", [None, 0])
def test_shard_key_of_a_domain_whose_check_reads_a_table(create_database, prepare_threshold):
    database = create_database(2, spares=0)
    with database.open_connection(prepare_threshold=prepare_threshold) as connection:
        connection.execute("CREATE TABLE closed_stations AS SELECT 'OLD'::text AS code")
        connection.execute(
            """CREATE FUNCTION is_open(text) RETURNS bool LANGUAGE sql STABLE
                AS 'SELECT $1 NOT IN (TABLE closed_stations)';
            CREATE DOMAIN station_code AS varchar(3) CHECK (is_open(VALUE));
            CREATE DOMAIN day_count AS interval day;
            CREATE TABLE passes (station station_code PRIMARY KEY, days day_count)""",
            prepare=False,
        )
        connection.execute("SELECT create_distributed_table('passes', 'station')")
        insertion = "INSERT INTO passes VALUES (%s, %s)"
        codes = [f"S{number:02}" for number in range(20)]
        for code in codes[:10]:
            connection.execute(insertion, [code + "  ", "5"])
        with connection.transaction():
            for code in codes[10:]:
                connection.execute(insertion, [code, "5"])
        with pytest.raises(errors.CheckViolation):
            connection.execute(insertion, ["OLD", "5"])
        query = "SELECT station FROM passes WHERE days = %s::day_count ORDER BY 1"
        assert [station for (station,) in connection.execute(query, ["5"])] == codes
        for code in codes:
            query = f"SELECT days::text FROM passes WHERE station = '{code}'"
            assert query_column(connection, query) == ["5 days"]


def test_created_table_accepts_a_missing_element_of_a_not_null_domain(create_database):
    database = create_database(2, spares=0)
    with database.open_connection() as connection:
        connection.execute("CREATE DOMAIN price AS int NOT NULL")
        connection.execute("CREATE TABLE fares AS SELECT (ARRAY[1::price])[2] AS fare")
        assert database.query_each_pair("SELECT count(*) FROM fares WHERE fare IS NULL") == [1, 1]
        with pytest.raises(errors.NotNullViolation):
            connection.execute("INSERT INTO fares VALUES (NULL)")
