"""A commit makes its sequence calls durable, also if their savepoint was rolled back."""

import contextlib

from postgres_tools import start_call
from psycopg import errors

CALLS = ("nextval('numbers')", "setval('numbers', 50)", "setval('numbers', 50, false)")


def list_scripts():
    """Return the statements of transactions that keep nothing but a sequence call."""
    scripts = []
    for call in CALLS:
        scripts += [
            ["SAVEPOINT a", f"SELECT {call}", "ROLLBACK TO a"],
            ["SAVEPOINT a", "SAVEPOINT b", f"SELECT {call}", "ROLLBACK TO b", "ROLLBACK TO a"],
            ["SAVEPOINT a", f"SELECT {call} / 0", "ROLLBACK TO a"],
            [f"DO $$ BEGIN PERFORM {call} / 0; EXCEPTION WHEN OTHERS THEN END $$"],
        ]
    return scripts


def test_commit_needs_a_standby(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.open_connection().execute("CREATE SEQUENCE numbers")
    connections = []
    for isolation in ("READ COMMITTED", "SERIALIZABLE"):
        for script in list_scripts():
            connections.append(cluster.open_connection())
            for statement in [f"BEGIN ISOLATION LEVEL {isolation}", *script]:
                with contextlib.suppress(errors.DivisionByZero):
                    connections[-1].execute(statement)
    cluster.kill_node("standby")
    commits = [start_call(connection.execute, "COMMIT") for connection in connections]
    failures = [type(commit.exception(timeout=30)) for commit in commits]
    assert failures == [errors.TransactionRollback] * len(commits)
