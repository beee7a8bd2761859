# A value over 32 MiB stopped a subscription for good

**Found by** an independent tester (a model).

**How it showed.** A `bytea` of 34 MB, or an update of that much text under `REPLICA IDENTITY FULL`, failed with 54000 on every retry.

**Cause.** A change is one Bind message of at most 64 MiB. The hex format doubles a value, and so does an old row beside the new one.

**Fix.** A large `bytea` is sent in binary, and a large string that only finds the row is sent as its SHA-256. A new row whose other text exceeds 64 MiB, such as a large array of `bytea`, still needs the option `binary`.

**Test.** `test_values_above_half_of_a_request_are_applied`.
