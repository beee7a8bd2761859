"""At READ COMMITTED, the non-volatile routines of a large COPY read one snapshot."""

import signal

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value


@pytest.mark.parametrize("has_takeover", [False, True])
def test_only_a_volatile_default_sees_later_commits(cluster, has_takeover):
    loader, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute(
        """CREATE TABLE rates AS SELECT 1 AS rate;
        CREATE TABLE stations (id int PRIMARY KEY); INSERT INTO stations VALUES (1);
        CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql STABLE AS 'TABLE rates';
        CREATE FUNCTION get_latest_rate() RETURNS int LANGUAGE sql VOLATILE AS 'TABLE rates';
        CREATE TABLE imports (id serial, station_id int REFERENCES stations, line text,
            latest_rate int DEFAULT get_latest_rate(),
            rate int DEFAULT get_rate() CHECK (rate = get_rate()))"""
    )
    loader.execute("SET default_transaction_isolation = 'read committed'")
    with loader.cursor().copy("COPY imports (station_id, line) FROM STDIN") as copy:
        for _ in range(3000):
            copy.write_row([1, "x" * 1000])
        wait_until(lambda: query_value(writer, "SELECT last_value > 1 FROM imports_id_seq"))
        writer.execute("UPDATE rates SET rate = 2; INSERT INTO stations VALUES (2)")
        if has_takeover:
            cluster.find_node("primary").send_signal(signal.SIGKILL)
        writer.execute("UPDATE rates SET rate = 3")
        copy.write_row([2, "last"])
    query = "SELECT ARRAY[min(rate), max(rate), max(latest_rate), count(*)] FROM imports"
    assert query_value(writer, query) == [1, 1, 3, 3001]
