-- The arguments for the start position, the match number and the group.
CREATE TABLE patterns (pattern text)
INSERT INTO patterns VALUES ('a'), ('^.'), ('.$'), (''), ('b*'), ('(a)|(ö)'), ('(?<=a)(b+)(x)?'), ('\m.')
CREATE VIEW cases AS SELECT 'aböab Abbö' AS input, pattern, start, n FROM patterns, generate_series(1, 13) start, generate_series(1, 3) n
SELECT *, regexp_replace(input, pattern, '<\&>', start), regexp_replace(input, pattern, '<\1>', start, n - 1), regexp_replace(input, pattern, '_', start, n, 'gi') FROM cases ORDER BY 2, 3, 4
SELECT *, regexp_count(input, pattern), regexp_count(input, pattern, start), regexp_count(input, pattern, start, 'i') FROM cases ORDER BY 2, 3, 4
SELECT *, regexp_instr(input, pattern), regexp_instr(input, pattern, start), regexp_instr(input, pattern, start, n), regexp_instr(input, pattern, start, n, 1, 'i') FROM cases ORDER BY 2, 3, 4
SELECT *, regexp_substr(input, pattern), regexp_substr(input, pattern, start), regexp_substr(input, pattern, start, n, 'i') FROM cases ORDER BY 2, 3, 4
SELECT *, regexp_substr(input, pattern, start, n, '', g), regexp_instr(input, pattern, start, n, g % 2, '', g) FROM cases, generate_series(0, 3) g ORDER BY 2, 3, 4, 5
SELECT regexp_count('Öö' COLLATE "C", 'ö', 1, 'i'), regexp_count('Öö', 'ö', 1, 'i'), regexp_replace('a', 'a', 'b', NULL::int)
SELECT regexp_replace('a', 'a', 'b', 0)
SELECT regexp_replace('a', 'a', 'b', 1, -1)
SELECT regexp_replace('a', 'a', 'b', '1')
SELECT regexp_count('a', 'a', 1, 'g')
SELECT regexp_instr('a', 'a', 1, 0)
SELECT regexp_instr('a', 'a', 1, 1, 2)
SELECT regexp_substr('a', 'a', 1, 1, '', -1)
-- Optional iterations with groups, inside a loop.
SELECT regexp_match('14C,,', '^(?:(.+?)?,)*$'), regexp_replace('12A  ', '^(?:(.*?)? )*$', '<\1>')
SELECT regexp_match('abaabaa', '(((a[ab]?)a*){0,2}([ab]{1,3}){0,3})*')
