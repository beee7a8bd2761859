# A syntax error repeated the password

**Found by** an independent tester of access control (a model).

**How it showed.** `CREATE USER app PASSWORD "secret"` quoted the secret in its error.

**Cause.** The parser's message names the token at the error.

**Fix.** The message omits the token if the text before it mentions a password and a user or role. The error keeps its position. A search with the
scanner would be exact, but fails on an unterminated string, which is one of the cases.

**Test.** `test_syntax_error_omits_the_password`.
