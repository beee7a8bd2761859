"""Nothing shows a role the rows that a policy hides from it."""

import re

import psycopg
import pytest
from postgres_tools import query_column, query_value

SCHEMA = """
CREATE USER agent PASSWORD 'agent';
CREATE ROLE auditors;
CREATE TABLE offices (name text PRIMARY KEY, agent_name text);
INSERT INTO offices VALUES ('north', 'agent'), ('south', 'other');
CREATE TABLE cards (number text PRIMARY KEY, office text, credit int CHECK (credit >= 0),
                    days int4range, EXCLUDE USING gist (days WITH &&));
INSERT INTO cards VALUES ('visible', 'north', 1, '[1,2)');
INSERT INTO cards SELECT 'secret ' || n, 'south', 1, int4range(7000 + n, 7001 + n)
    FROM generate_series(1, 3000) n;
ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_office ON cards
    USING (office IN (SELECT name FROM offices WHERE agent_name = current_user));
CREATE POLICY audit ON cards TO auditors USING (true);
GRANT ALL ON cards, offices TO agent;
CREATE FUNCTION announce(number text) RETURNS bool LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RAISE NOTICE '%', number; RETURN true; END $$;
CREATE DOMAIN visible_number AS text CHECK (VALUE = 'visible');
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


@pytest.fixture
def administrator(cluster):
    with cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        yield connection


@pytest.fixture
def agent(cluster, administrator):
    with cluster.open_connection(user="agent", password="agent") as connection:
        yield connection


def test_conditions_run_only_on_visible_rows(agent):
    notices = []
    agent.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for condition in [
        "announce(number)",
        "credit = 5 OR announce(upper(number))",
        "(SELECT announce(number))",
        "number::visible_number > ''",
    ]:
        assert query_column(agent, f"SELECT number FROM cards WHERE {condition}") == ["visible"]
    assert {notice.lower() for notice in notices} == {"visible"}


def test_constraint_errors_show_no_values(administrator, agent):
    for statement, hidden_text in [
        ("INSERT INTO cards VALUES ('new', 'north', 1, '[7000,7002)')", "7001"),
        ("UPDATE cards SET credit = -1 WHERE number = 'visible'", "visible"),
    ]:
        with pytest.raises(psycopg.errors.IntegrityError) as error:
            agent.execute(statement)
        assert hidden_text not in str(error.value)
        with pytest.raises(psycopg.errors.IntegrityError, match=hidden_text):
            administrator.execute(statement)


def test_locks_and_index_checks_show_no_rows(administrator, agent):
    query = "SELECT count(*) FROM pg_locks WHERE key LIKE '%secret%'"
    with administrator.transaction():
        administrator.execute("SELECT FROM cards WHERE number = 'secret 1' FOR UPDATE")
        assert query_value(administrator, query) > 0
        assert query_value(agent, query) == 0
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        agent.execute("SELECT holdfast_check_table('cards')")


def test_estimates_do_not_depend_on_hidden_rows(administrator, agent):
    administrator.execute("ALTER POLICY own_office ON cards USING (credit > 1 OR office = 'north')")

    def list_estimates(prefix):
        query = f"EXPLAIN SELECT * FROM cards WHERE substr(number, 1, 6) = '{prefix}'"
        return re.findall(r"rows=\d+", "\n".join(query_column(agent, query)))

    assert list_estimates("secret") == list_estimates("absent") != []


@pytest.mark.parametrize("statement", ["SELECT FROM cards", "UPDATE cards SET credit = 2"])
@pytest.mark.parametrize(
    "grant, revocation",
    [
        ("GRANT auditors TO agent", "REVOKE auditors FROM agent"),
        ("ALTER ROLE agent BYPASSRLS", "ALTER ROLE agent NOBYPASSRLS"),
    ],
)
def test_snapshot_does_not_keep_revoked_access(administrator, agent, grant, revocation, statement):
    administrator.execute(grant)
    agent.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    administrator.execute("CREATE ROLE unrelated")
    assert agent.execute(statement).rowcount == 3001
    administrator.execute(revocation)
    with pytest.raises(psycopg.errors.SerializationFailure):
        agent.execute(statement)
    agent.execute("ROLLBACK")
    assert agent.execute(statement).rowcount == 1
