# A pair that was deleted or renamed during its creation left a record under the old name

**Found by** a developer (a model), from a test that failed now and then.

**How it showed.** Two empty nodes read the directory, their pair was renamed, and they then created a record and data under the former name. Ten seconds later they retired.

**Cause.** The first write of a record required only that the key is absent, which also holds after a deletion or a rename. A pair with data never makes that write.

**Fix.** Before that write the node reads the directory, which must assign it to the pair. The write also compares the directory's revision. A deletion or a rename compares
the record's revision in turn, so whichever comes second sees the other.

**Cost.** One more read of etcd in a creation, which is repeated if the directory changes meanwhile.

**Test.** `test_name_released_during_the_creation_keeps_no_record`.
