# Open: a pair that is deleted or renamed during its creation can leave a record under the old name

**Found by** a developer (a model), from a test that failed now and then.

**How it showed.** Two empty nodes read the directory, their pair was renamed, and they then created a record and data under the former name. Ten seconds later they retired.

**Cause.** The first write of a record requires only that the key is absent, which also holds after a deletion or a rename. A pair with data never makes that write.

**Why it is not fixed.** The write would also have to compare the directory's revision. That was not attempted.

**To avoid it,** let `pair create` finish first. Otherwise delete the key `/holdfast/pairs/NAME` before using the name again.

**Test.** `test_pair_that_is_deleted_during_its_creation_leaves_no_record` is expected to fail.
