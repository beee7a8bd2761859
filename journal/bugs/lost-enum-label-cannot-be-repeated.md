# A lost ALTER TYPE ... ADD VALUE could not be repeated

**Found by** a developer (a model), with `test_lost_enum_label_can_be_added_again`.

**How it showed.** After a forced promotion had lost the statement, its repetition with `IF NOT EXISTS` failed with XX000. If the first pair had lost it, it succeeded, and the pairs stayed different.

**Cause.** A label has an id, which the first pair chooses. A pair that skipped the statement chose none, and one that ran it chose another than the label already had elsewhere.

**Fix.** Without the comparisons, the first pair sends the label's id and stored value, whether it has added or found it. The others take both over. A pair that has the label with another
value refuses with 55000, because its rows store that value.

**Test.** `test_lost_enum_label_can_be_added_again`.
