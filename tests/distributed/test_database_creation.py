"""Only a pair that is as it was created joins a database."""

from postgres_tools import query_value
from recovery_tools import run_command

# The statement, the reason for the refusal, and the statement that ends it, if any.
CASES = [
    (
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
        'replication slot "feed"',
        "SELECT pg_drop_replication_slot('feed')",
    ),
    ("BEGIN; PREPARE TRANSACTION 'open'", "prepared transaction", "ROLLBACK PREPARED 'open'"),
    ("DROP SCHEMA public", "schema public", None),
]


def test_pair_with_state_of_its_own_cannot_join(create_cluster):
    cluster = create_cluster(pairs=3, spares=0, buffer_pool="64MB")
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    create = ["database", "create", "rail", password_option, "--pairs", "pair1"]
    connection = cluster.open_connection(1)
    for statement, reason, reversal in CASES:
        connection.execute(statement)
        run_command(cluster, *create, "pair2", expected_error=reason)
        if reversal:
            connection.execute(reversal)
    run_command(cluster, *create)
    add_pair = ["database", "add-pair", "rail", password_option]
    run_command(cluster, *add_pair, "--pair=pair2", expected_error="schema public")
    connection = cluster.open_connection(2)
    connection.execute("ALTER ROLE ALL SET search_path = ''")
    run_command(cluster, *add_pair, "--pair=pair3", expected_error="default settings")


def test_pairs_with_equal_default_settings_can_join(create_cluster):
    cluster = create_cluster(pairs=3, spares=0, buffer_pool="64MB")
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    create = ["database", "create", "rail", password_option, "--pairs", "pair1", "pair2"]
    statement = """ALTER ROLE ALL SET lock_timeout = '10s';
        ALTER ROLE CURRENT_USER SET work_mem = '8MB'"""
    cluster.open_connection(0).execute(statement)
    run_command(cluster, *create, expected_error="default settings of roles differ")
    for pair_index in 1, 2:
        cluster.open_connection(pair_index).execute(statement)
    run_command(cluster, *create)
    run_command(cluster, *create)
    run_command(cluster, "database", "add-pair", "rail", password_option, "--pair=pair3")
    for pair_index in range(3):
        connection = cluster.open_connection(pair_index)
        assert query_value(connection, "SHOW lock_timeout") == "10s"
        assert query_value(connection, "SHOW work_mem") == "8MB"
