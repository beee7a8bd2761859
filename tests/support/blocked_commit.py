"""A commit across pairs that has all votes, and waits for a lock on its coordinator."""

from distributed_database import sell_seat
from postgres_tools import start_call


def create_scans(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE TABLE scans (service_id int NOT NULL, seat int);
            SELECT create_distributed_table('scans', 'service_id');
            ALTER TABLE scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats
                INITIALLY DEFERRED"""
        )


def start_blocked_commit(database, connection, blocker):
    """Return the COMMIT of a journey. The last pair, its coordinator, has all votes."""
    last_key = database.keys[-1]
    blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {last_key} FOR UPDATE")
    connection.execute("BEGIN")
    for key in database.keys[:-1]:
        sell_seat(connection, key, "Ada")
    connection.execute(f"INSERT INTO scans VALUES ({last_key}, 1)")
    commit = start_call(connection.execute, "COMMIT")
    database.wait_for_waiters(len(database.keys) - 1, 1)
    return commit
