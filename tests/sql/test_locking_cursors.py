"""The locking cursors that still lock rows before they return them."""

import psycopg
import pytest

FREE_SEATS = "SELECT id FROM seat ORDER BY id FOR UPDATE SKIP LOCKED"


@pytest.mark.xfail(raises=AssertionError, reason="operators above the row lock cannot be resumed")
def test_a_cursor_with_a_join_above_its_locking_subquery_locks_only_fetched_rows(server_uris):
    with psycopg.connect(server_uris[-1]) as first, psycopg.connect(server_uris[-1]) as second:
        first.execute("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1), (2)")
        first.commit()
        first.execute(
            f"DECLARE seats CURSOR FOR SELECT id FROM ({FREE_SEATS}) free"
            " LEFT JOIN LATERAL generate_series(id, id) copy ON true"
        )
        first.execute("FETCH 1 FROM seats")
        assert second.execute(FREE_SEATS).fetchall() == [(2,)]
