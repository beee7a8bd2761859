# Appending to an array in a routine's loop took quadratic time

**Found by** an independent tester (a model).

**How it showed.** `seats := seats || n` and `seats[n] := n` took as long as a copy of the array.

**Cause.** A value was immutable.

**Fix.** An array that only its variable holds is changed in place. For `||`, `array_append` and `array_cat` on the assigned variable, the interpreter evaluates only the second operand.
The new elements are converted and checked first, so an error leaves the variable unchanged.

**Remaining.** An array in a field of a record, or in a variable of a domain, is still copied.

**Test.** `tests/sql/scripts/array_appends.18.sql`.
