# A finished `COPY` portal could be executed again

**Found by** an independent tester (a model).

**How it showed.** A second Execute of `COPY TO` sent an empty copy and `COPY 0`. One of `COPY FROM` loaded data again, if another message had come between its Bind and its first Execute. PostgreSQL refuses both.
Neither repeated a write of the first execution, and no other kind of statement differed.

**Cause.** `COPY TO` counted as a statement that returns rows, whose finished portal answers with none. `COPY FROM` neither stored a position nor closed its portal.

**Fix.** The position of `COPY TO` returns no rows, so it gives 55000. `COPY FROM` closes its portal, like a session command, so it gives 34000 where PostgreSQL gives 55000.

**Test.** `tests/sql/test_finished_portals.py`.
