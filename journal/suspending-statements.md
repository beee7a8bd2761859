# How a statement waits

## Problem

One thread runs all sessions. A statement must stop for a lock, a page miss or the end of its time
slice, at any depth of a join, and 10,000 may be waiting at once.

## Options

| option | for | against |
|---|---|---|
| Unwind and rerun on every wait | No state between attempts; the same path as takeover | A million-row UPDATE that meets n locked rows does n times the work, and a long scan cannot yield at all |
| C++20 coroutines | Small frames | Every function between the request and the B+tree becomes a coroutine, including expression evaluation, because of subqueries |
| Fibers (chosen) | Straight-line code in every layer, replication included | A stack per running request |

Only a request in progress has a stack; an idle session or an open cursor has none. Stacks are
reused last-in first-out, so a short statement runs on memory that is in the CPU cache. A guard page
costs a memory mapping and Linux allows 65,530, so only the first 16,384 stacks [keep one](bugs/stacks-without-guard.md); recursion
on client input calls `check_stack_depth()` in any case. A stack was first 2 MB, which ended the planning
of nested queries at 275 levels of the 1,000 that the parser admits. It is now 8 MB of address space.

## Errors are exceptions

Cancelling a suspended task has to unwind its stack, so the code must be exception-safe anyway. A
returned status would add a branch to every expression node and row. `SqlException` ends a step in
one place, the loop of `RequestRunner`. The C++ runtime keeps caught exceptions per thread,
so suspending inside a catch block would corrupt them; the scheduler checks for that.

## No executor outlives a request

A cursor that kept its operator tree would need a second path to rebuild that tree after a takeover,
and that path would run only in emergencies. Here every FETCH opens the plan at the stored key, which
costs one tree descent, and a new primary does nothing different. A plan that cannot resume by key
runs to its end and stores its rows in the session.
