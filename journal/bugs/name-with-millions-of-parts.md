# A name with 33 million parts stalled all sessions for 3 s

**Found by** an independent tester of the limits (a model).

**How it showed.** `(repeat('a.', 33000000) || 'a')::regclass` took 1.2 GB under a `statement_memory_limit` of 256MB before it failed with 42602.

**Cause.** The text was split completely before anyone counted its parts.

**Fix.** A list of over 32,768 identifiers, which is more than `search_path` can hold, is malformed. The refusal takes 0.1 s.

**Test.** `FunctionLimitsTest.NameWithTooManyPartsIsMalformed`.
