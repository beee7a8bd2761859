# A cursor that followed its function was bound again with other settings

**Found by** an independent tester (a model), as a regression of [the fix](cursor-cannot-follow-its-function.md) that lets it follow.

**How it showed.** After `SET search_path`, `RESET ROLE` or `SET datestyle` between `DECLARE` and the first `FETCH`, the cursor read another table, returned rows that a policy hid, or read its literal as another date.

**Cause.** The other pair binds the cursor's text, with the present role and settings.

**Fix.** A portal keeps a hash of the settings at its opening, and moves only while they are the same. Otherwise the `FETCH` fails with 0A000, as it did before that fix.
Custom settings, timeouts and `application_name` do not affect binding, and may change.

**Cost.** A field in the mirrored `Portal`.

**Tests.** `test_cursor_is_not_bound_again_with_other_settings`, `test_cursor_follows_its_function_after_unrelated_settings_and_a_takeover`.
