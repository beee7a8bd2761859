# Ambiguous definitions of earlier releases are refused

## Problem

Releases stored definitions as SQL text, and read some of it differently: `time '10:30.5'` was 10:30:00.5 in 4c65a43 and 00:10:30.5 in
c5539ba, and the first used RE2. No entry says which release wrote it. 0.2.0 guessed, and six expected failures showed changed meanings.

Two databases with identical bytes can thus mean different things, so no conversion is right for both.

## Options

| Option | Result |
|---|---|
| Keep guessing, with a warning | Wrong answers remain. |
| Refuse every text that any release read differently | Also refuses `interval '02:30.0'` and RE2-only patterns, whose meaning is certain. |
| Convert what has one meaning, and refuse to evaluate the rest | Chosen. |

A definition is refused if:

- two candidate releases read its literal or pattern differently;
- it may come from the first release, and reads a pattern from a row;
- it joins a changed time literal to text from a row, or computes one with a stable function;
- its `timestamptz` literal names a zone and a time from 2027 on, or MSK while the installed files lack that abbreviation;
- it uses a zone abbreviation that now follows the session's zone, and that no fixed offset can replace;
- it calls a function with a locale, and a collation passes through a field selection, `NULLIF` or `FULL JOIN`, or an explicit one through a subquery. A
  non-unique index is rebuilt instead; or
- it no longer resolves.

The error is raised at evaluation, so a table stays readable and dumpable, and an `INSERT` that gives the column a value needs no default.

## A wrong guess

Three of the six failures seemed ambiguous: `reverse('0.03:20')::interval`, a cast through `char(7)`, and `SIMILAR TO`. They failed only
because 0.2.0 edited literals in the text. Evaluating an operand that reads no row, and converting its value, keeps the meaning of all three
and needs no rule for each syntax.

## Attribution by traces

Constraints, schemas, annotations and generated columns show which of the first two releases ran DDL. At first, all text was attributed to the
only release with traces. That misread a view that c5539ba had added to a catalog of 4c65a43, because a view leaves no trace. Nor does the order of ids help:
`CREATE OR REPLACE VIEW` and `SET DEFAULT` keep the id. So traces of the first release alone now prove nothing, which refuses 6 more definitions of
its fixture. Traces of the second alone still decide: it has run, and both it and 0.2.0 read all of that catalog's text under its rules.

## What is still assumed

- Text that 0.2.0 has already rewritten keeps the meaning that 0.2.0 gave it.
- Zone rules before 2027 have not changed since the text was stored.
- Time input that comes from a row follows the current rules, as in any query.
