# A number above 2^64 in the fleet directory was converted with undefined behaviour

**Found by** the `fleet_directory` fuzz target.

**How it showed.** UBSan reported it for `machine_capacity`.

**Cause.** The JSON library stores such a number as a double, and casts it without a check.

**Fix.** The directory has only integers, so the parser rejects every other number.

**Test.** `DirectoryFormatTest.RejectsNumbersThatAreNoIntegers`.
