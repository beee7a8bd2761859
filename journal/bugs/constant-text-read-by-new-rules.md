# A released literal changed its meaning if it was cast through text or concatenated

**Found by** an independent tester of the fixes (a model).

**How it showed.** After the upgrade, a view's `'02:30.0'::text::interval` was 60 times shorter, and `body ~ ('^' || '\pL')` failed with 2201B.

**Cause.** [The upgrade of definitions](stored-text-read-by-new-rules.md) edited only a literal that was itself the operand.

**Fix.** It evaluates an operand that consists of string literals, `||` and casts to `text` or `varchar`. If the result needs another spelling, the first literal
gets it, and the others become empty. A tester of the fix (a model) showed that it missed `varchar(n)` and the elements of a cast array, which now count too, as does `text[]`, which another tester found.

**Second fix.** `char(n)` counts too, unless the text ends with a space, which its conversion would remove. A time with `today`, `tomorrow` or `yesterday` was skipped, because it has no
value without a clock. It is now read at two fixed times, in January and July, with the word put back in place of the day, and edited if both results agree.
Of 858 random views of each release, 4 and 1 differ across the upgrade, all because of a length.

**Still open.** The current rules read:

- Text from a column or a function. No literal holds it, so an edit cannot restore the value. The stored text would have to call the old parser, as a function that
  PostgreSQL lacks, and its dump would not restore there. A function of literals alone could be evaluated and replaced, which was not attempted.
- Text whose old or new spelling exceeds a length, as `02:30:00` does in `'02:30.0'::char(7)`, or that passes through `name` or an array of `char(n)` or `varchar(n)`.
- A relative day whose instant depends on the season, or lies two days away in UTC.

**Tests.** `test_computed_input_keeps_its_meaning`, `test_literal_keeps_its_value_through_a_length_and_an_array` and `test_relative_day_keeps_its_time`.
The cases `function_text` and `exact_length` of `test_ambiguous_input_keeps_its_meaning` are expected failures.
