# A value over 32 MiB stopped a subscription for good

**Found by** an independent tester (a model).

**How it showed.** A `bytea` of 34 MB, or an update of that much text under `REPLICA IDENTITY FULL`, failed with 54000 on every retry.

**Cause.** A change is one Bind message of at most 64 MiB. The hex format doubles a value, and so does an old row beside the new one.

**Fix.** A large `bytea` is sent in binary, and a large string that only finds the row is sent as its SHA-256.

**Second fix.** Any other text over 64 MiB, such as a large array of `bytea`, still failed. Only COPY takes input that spans requests, so the largest values are copied into temporary tables, which the statement reads.
Switching to `binary` after the error was rejected, because that needs equal types on both sides.

**Test.** `test_values_above_half_of_a_request_are_applied`, `test_row_whose_text_exceeds_a_request_is_applied`.
