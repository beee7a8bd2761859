"""Runs the recorded workload on a running pair and checks its history. Inject the faults yourself.

It drops and creates the tables whose names begin with recorded_. The checks allow one fault at a
time in a pair that has a spare.
"""

import argparse
import re
import time

import psycopg
from recorded_workload import SCHEMA, run_recorded_workload


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="PGPASSWORD is also read")
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args()

    def open_connection():
        return psycopg.connect(arguments.uri, autocommit=True)

    with open_connection() as connection:
        table_names = re.findall(r"CREATE TABLE (\w+)", SCHEMA)
        connection.execute(f"DROP TABLE IF EXISTS {', '.join(table_names)}")
    with run_recorded_workload(open_connection):
        time.sleep(arguments.duration_s)
    print("the history has no violation")


if __name__ == "__main__":
    main()
