"""Sells a journey over two pairs, and kills both primaries before it commits."""

import time

from holdfast_tools.cluster import Cluster, Connection
from holdfast_tools.demo_checks import get_sqlstate, query_column, verify_value

SCHEMA = """
    CREATE TABLE seats (service_id int, seat int, owner text, PRIMARY KEY (service_id, seat));
    SELECT create_distributed_table('seats', 'service_id');
    INSERT INTO seats SELECT * FROM generate_series(1, 20) service_id, generate_series(1, 9) seat"""
SALE = "UPDATE seats SET owner = '{}' WHERE service_id = {} AND seat = 4"


def verify_seats_are_locked(rival: Connection, service_ids: list[object]) -> None:
    sqlstates = [get_sqlstate(rival, SALE.format("Bo", key)) for key in service_ids]
    verify_value("another buyer times out on both locked seats", sqlstates, ["55P03"] * 2)


def run_journey_demo(cluster: Cluster) -> None:
    with (
        cluster.open_connection() as journey,
        cluster.open_connection(options="-c lock_timeout=100ms") as rival,
    ):
        journey.execute(SCHEMA)
        service_ids = query_column(
            journey, "SELECT min(service_id) FROM seats GROUP BY holdfast_key_pair(service_id)"
        )
        print("\nOne transaction books a seat on a train of each pair")
        journey.execute("BEGIN")
        for service_id in service_ids:
            journey.execute(SALE.format("Ada", service_id).encode())
        verify_seats_are_locked(rival, service_ids)

        names = [cluster.kill_node("primary", pair_index).name for pair_index in (0, 1)]
        start_time = time.monotonic()
        print(f"\nSIGKILL to both primaries, {' and '.join(names)}")
        owners = "SELECT owner FROM seats WHERE owner IS NOT NULL"
        verify_value("the transaction sees its writes", query_column(journey, owners), ["Ada"] * 2)
        print(f"      after {(time.monotonic() - start_time) * 1000:.0f} ms")
        verify_seats_are_locked(rival, service_ids)
        journey.execute("COMMIT")
        verify_value("after COMMIT, both seats are sold", query_column(rival, owners), ["Ada"] * 2)
