# COPY input that does not fit its table

## Problem

One CSV file and one text file were rewritten as people and spreadsheets save them (71 and 57
variants) and loaded with psql's `\copy`. 35 and 26 variants gave the original rows. Most others were
rejected with the line but without the cause: a semicolon file and a trailing blank line both failed
with `missing data for column`, and `23.11.2024` with `date field value out of range: 2024-23-11`.

Some input loads without an error and is probably not what its author meant:

- a spreadsheet's blank row, `,,,,`, becomes a row of NULLs (a variant);
- a space after each comma stays in text fields (a variant);
- a header with two text columns swapped is skipped, so their values are swapped;
- `01.02.2024` is in January, and `DateStyle` DMY was refused, so nothing could change that.

## Options

| Option | Why not |
|---|---|
| Repair the input: skip blank lines, detect the delimiter, map columns by header | The same file would load other rows than in PostgreSQL. A blank line is a valid row of a one-column table, and `,,,,` is what `COPY TO` writes for NULLs. |
| Reject suspicious input | It would refuse a valid export. |
| Read as PostgreSQL does, and explain | Chosen. |

`sql/copy/input_advice` adds a detail and a hint to rejections, and warns about a reordered header.
A line of only delimiters gets one warning. `DateStyle` DMY is supported. Spaces stay significant
without a warning, because they are ordinary data. A file whose dates all have a day of at most 12
is still read in the session's order without a message.

## A wrong guess

The header warning did not appear when the first row then failed, which is when it helps most: the
session discarded all output of a failed step, notices included. It now keeps the notices.

The first files went into a table without constraints. With a primary key (73 and 61 variants), a line
of only delimiters failed NOT NULL before it could be warned about, and a second comment line got the
advice to list the columns. Both now have their own hint. What still reads differently without a
message is data to PostgreSQL too: spaces, no-break spaces, and `""` instead of NULL. All 26 variants of
a node's TOML file, and 11 of a password file, were accepted or rejected with their cause.
