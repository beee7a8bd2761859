# A released literal changed its meaning if it was cast through text or concatenated

**Found by** an independent tester of the fixes (a model).

**How it showed.** After the upgrade, a view's `'02:30.0'::text::interval` was 60 times shorter, and `body ~ ('^' || '\pL')` failed with 2201B.

**Cause.** [The upgrade of definitions](stored-text-read-by-new-rules.md) edited only a literal that was itself the operand.

**Fix.** It evaluates an operand that consists of string literals, `||` and casts to `text` or `varchar`. If the result needs another spelling, the first literal
gets it, and the others become empty. A tester of the fix (a model) showed that it missed `varchar(n)` and the elements of a cast array, which now count too, as does `text[]`, which another tester found.

**Still open.** The current rules read text from a column or a function, text that passes through `char(n)`, `name`, `varchar(n)[]` or a length that the new spelling exceeds, and a time with `today` or `tomorrow`.

**Tests.** `test_computed_input_keeps_its_meaning` and `test_literal_keeps_its_value_through_a_length_and_an_array`.
