# Times and intervals were accepted with punctuation that PostgreSQL rejects

**Found by** an independent tester (a model).

**How it showed.** `'(P1D)'::interval` and `'2020/01/02/10:00'::timestamp` were accepted. Of 60,000 generated inputs, about 6,400 were, and `'Jan/2/2020Z'` had another value.

**Cause.** The parsers skip punctuation between tokens. PostgreSQL first splits the text into fields, in which a slash, a point or a hyphen joins what follows.

**Fix.** A second pass splits the text in that way, and rejects the fields that have no meaning. My first version added a check for each of the two inputs, and the generator showed a dozen other kinds.

**Cost.** One more pass over each time and interval in text.

**Test.** `test_accepted_punctuation_matches_postgres`.
