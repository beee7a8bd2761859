# `10:00 PM-05:30` had another value than in PostgreSQL

**Found by** the seeded comparison of time input with PostgreSQL.

**Cause.** PostgreSQL reads letters, a hyphen and digits as one word, which here names a POSIX zone, so the time is 10:00 at +05:30. Holdfast read a meridiem and an offset.

**Fix.** AM or PM directly before a hyphen starts a zone name. A released definition keeps its value, because its literals are read by the release's rules.

**Cost.** An application that sends this form now gets PostgreSQL's value, which is probably not what it means. With a space before the offset, both servers read a meridiem.

**Test.** `tests/sql/scripts/time_input.sql`.
