"""A constant of a user-defined range type is never printed with the name of another type."""

import psycopg
import pytest
from postgres_tools import query_value

DEFAULT_QUERY = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = '{}'::regclass"


def test_second_range_type_over_a_subtype_is_refused(server_uris):
    with psycopg.connect(server_uris[1], autocommit=True) as session:
        session.execute("CREATE TYPE hours AS RANGE (subtype = time)")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="same subtype"):
            session.execute("CREATE TYPE shift AS RANGE (subtype = time)")
        session.execute("CREATE DOMAIN shift AS hours")
        session.execute("CREATE TABLE desks (open hours DEFAULT 'empty')")
        assert query_value(session, DEFAULT_QUERY.format("desks")) == "'empty'::hours"


def test_constant_of_concurrently_created_types_is_not_printed(server_uris):
    with psycopg.connect(server_uris[1]) as first, psycopg.connect(server_uris[1]) as second:
        first.execute("CREATE TYPE distance AS RANGE (subtype = float8)")
        second.execute("CREATE TYPE weight AS RANGE (subtype = float8)")
        first.execute("CREATE TABLE sections (span distance DEFAULT '[0,1)')")
        first.commit()
        second.commit()
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="same subtype"):
            first.execute(DEFAULT_QUERY.format("sections"))
