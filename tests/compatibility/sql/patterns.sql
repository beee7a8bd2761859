CREATE TABLE inputs (body text);
INSERT INTO inputs VALUES ('late'), ('lATE'), ('LAte'), ('a-e.x'), ('d'), (E'a\nb'), ('a{1'), ('é7'),
  (repeat('ab', 255)), (repeat('ab', 300) || 'c'), (repeat('ab', 301));

CREATE VIEW patterns AS SELECT body,
  body ~ '^l(?i)ate' AS later_flag, body ~* '^la(?-i)te' AS cleared_flag,
  body ~ '^(?i:L[A-B])TE' AS group_flag, body ~ '(?m:^b$)' AS multiline, body ~ 'a(?-s).b' AS dot,
  regexp_match(body, '(?U)(a.*)[be]') AS ungreedy, regexp_match(body, '^(a|(b)){512,600}(c?)$') AS long_group,
  body ~ '^*a$?' AS repeated_anchor, body ~ '^[a-c-e]' AS hyphen, body ~ '^[\w-.]+$' AS class_hyphen,
  body ~ '[[:^alpha:]]' AS negated_class, body ~ 'a{1' AS brace, body ~ '(?m)a.b' AS leading_flag,
  body ~ '\x6cate' AS hexadecimal, body ~ ANY (ARRAY['^\pL\z', '\p{Nd}']) AS listed,
  regexp_replace(body, '\PL|L(?-i)A', '_', 'gi') AS replaced, substring(body FROM '\p{Lu}+') AS capitals
  FROM inputs;
CREATE TABLE patterns_results AS SELECT * FROM patterns;

CREATE TABLE codes (code text DEFAULT regexp_replace('a1b', '\PL', ''));

CREATE VIEW computed_pattern AS SELECT body, body ~ ('^' || '\pL') FROM inputs;
CREATE VIEW computed_interval AS SELECT '02:30.0'::text::interval;
CREATE TABLE computed_pattern_results AS SELECT * FROM computed_pattern;
CREATE TABLE computed_interval_results AS SELECT * FROM computed_interval;
