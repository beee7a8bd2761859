# A script of SET statements filled the primary's memory with frames

**Found by** an independent tester of the limits (a model).

**How it showed.** A session with 6 MB of settings ran a script of 5,000 SETs. The primary passed 2.5 GiB and kept growing.

**Cause.** Each step that changes a setting mirrors all settings again. Only writes, stored rows and the arrival of a request waited
for the stream, and the primary keeps every frame that its standby lacks.

**Fix.** The encoder counts the bytes that it mirrors for a session, whichever part they come from. After 512 KiB, the request waits
for the stream between two steps, as a bulk writer does.

**Result.** No node exceeded 229 MiB, and other sessions waited at most 0.25 s, in one run.

**What remains.** The settings are still one record, which other sessions' replies wait for.

**Test.** `test_script_that_changes_large_settings_waits_for_the_stream` in `tests/fault/test_rejoin.py`.
