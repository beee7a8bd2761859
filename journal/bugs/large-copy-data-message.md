# A row with over 64 MiB of text could not be restored from an uncompressed archive

**Found by** an independent tester of the fixes (a model).

**How it showed.** `pg_restore` of an archive made with `--compress=0` lost its session with 08P01, "invalid message length".

**Cause.** It sends each row of such an archive as one CopyData message, and every message of an application had the limit of 64 MiB.

**Fix.** The boundaries of CopyData messages have no meaning, so the gateway passes a larger one on in requests of 256 KiB as its bytes arrive. It
takes up to 258 MiB, the size of the largest row. Raising the limit for whole messages was rejected, because the gateway and both members would
each hold one more copy.

**Cost.** None for smaller messages.

**Tests.** `test_large_row_of_an_uncompressed_archive` and `RequestSplitterTest.CutsTheBodyOfACopyDataThatNoRequestCanHold`.
