# A parameter had only the base type of its domain

**Found by** an independent tester (a model).

**How it showed.** `$1::station_code` stored "YOR" for "YORK", where PostgreSQL gives 22001. The parameter "5" for a domain over `interval day` became 0 instead of 5 days.
`ROW($1, 'EUR')` for a composite column failed with 42846, and `ON CONFLICT (seat) WHERE state = $1` with 42P10.

**Cause.** PostgreSQL gives an untyped parameter the domain, so that its input function applies the length and the fields. Here it got the base type, and an explicit cast followed.
`ROW` made a parameter text before the row had a target. The arbiter index was chosen without the values of parameters.

**Fix.** A statement's parameter types are declared types, in which a domain has its own OID. A cast, a column, a field and a routine's parameter all pass their domain to the one place that infers a type.
Bind and `EXECUTE` apply its modifier and its constraints, so `PREPARE` no longer refuses a constrained domain. Describe still reports the base type unless Parse named the domain:
some drivers cannot encode a number for an unknown OID, and they work today.

`ROW` remembers the parameters that it has made text, and a cast of the row takes that back unless the parameter has been used since. If a table has a partial unique index,
the parameters of a conflict target's predicate become constants, and the plan serves only those values. A routine plans such a statement at each execution.

An independent tester (a model) found that a constraint which locks rows got 0A000 at Bind under SERIALIZABLE. That check now expects a locking execution.

**Cost.** Bind looks up the domain of each such parameter, and a write checks its value twice. As in PostgreSQL, a statement fails after its parameter's domain is dropped, until it is prepared again.

**Test.** `tests/sql/test_parameter_types.py` and `tests/sql/scripts/prepared_domains.18.sql`.
