# An error of the publisher named a valid transaction for SKIP

**Found by** an independent tester (a model).

**How it showed.** After two lost connections within one transaction, `last_error` had the position that the manual says to skip.

**Cause.** Every exception of the stream got that context.

**Fix.** Errors of the publisher's connection, and those of the classes 08, 40 and 57, no longer get it.

**Test.** `test_error_of_the_publisher_names_no_transaction_to_skip`.
