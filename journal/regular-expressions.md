# Regular expressions

## Problem

RE2 gave other answers than PostgreSQL. In PostgreSQL, the first quantifier makes the whole match the longest or the shortest, and
the groups then divide that match. `\m`, `\M` and `\y` need Unicode word characters. RE2 also cannot be interrupted: one pattern
on 200 KB texts stalled a node for 10 s.

## Options

| Option | Verdict |
|---|---|
| Translate more for RE2 | Not built. RE2 has no shortest match, its `\b` is ASCII, and its groups follow Perl's priority, as in `(a\|ab)(c\|bcd)`. Refusing all patterns that might differ refuses common ones. |
| Tcl's engine, from which PostgreSQL's derives | Not built. It cannot yield, and needs an interpreter library. |
| A parser and an automaton in `sql/regex/` | Chosen. |

The matcher tracks all active states, so a search is linear in the text, and it checks for interrupts every 1,024 states. Groups
come from running fragments of the same automaton forward and backward.

## Results

22,000 generated patterns, valid and invalid, gave PostgreSQL 18's rows or SQLSTATE, apart from 5 refusals with 0A000. Patterns
that run for seconds end within 2 ms of a 100 ms `statement_timeout`.

Single runs on a loaded machine, for 200,000 addresses of 22 bytes, of which generating takes 0.05 s:

| | RE2 | State tracking | With the transition table |
|---|--:|--:|--:|
| `~ '^[a-z0-9.]+@[a-z]+\.[a-z]{2,}$'` | 0.09 s | 0.39 s | 0.08 s |
| `regexp_match` with two groups | 0.11 s | 1.57 s | not used |

Extracting groups is the cost of this design. Skipping the backward pass for a part with one possible end came after these figures.
[The table now finds groups too](statement-costs.md).
