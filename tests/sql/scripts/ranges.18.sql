SELECT '[1,5]'::int4range, ' ( 1 , 2 ) '::int8range, '(,)'::numrange, ' EmPty '::tsrange, '["2026-01-01 10:00+02",infinity]'::tstzrange, '(2026-01-01,infinity]'::daterange
SELECT '[2,1]'::int4range
SELECT '[1,2147483647]'::int4range
SELECT '[1,2,3]'::int4range
SELECT '{[1,2) [3,4)}'::int4multirange
SELECT int4range(1, 2, 'x')
SELECT '{[5,7), empty, [1,3), [3,4), (,-3)}'::int4multirange, int4multirange(), nummultirange(numrange(1.0, 2.50), numrange(2.5, NULL)), int8range(1, 3)::int8multirange
CREATE TABLE spans AS SELECT DISTINCT numrange(low, high, flags) AS span FROM unnest('{NULL,1,2,3}'::numeric[]) low, unnest('{NULL,1,2,3}'::numeric[]) high, unnest('{[],[),(],()}'::text[]) flags WHERE (low <= high) IS NOT FALSE
SELECT a, b, a && b, a @> b, a <@ b, a << b, a >> b, a &< b, a &> b, a -|- b, a < b, a = b, a * b, range_merge(a, b), multirange(a) + multirange(b), multirange(a) - multirange(b) FROM spans x (a), spans y (b) ORDER BY 1, 2
SELECT span, lower(span), upper(span), lower_inc(span), upper_inc(span), lower_inf(span), upper_inf(span), isempty(span), span @> 2.0, 1.0 <@ span, to_jsonb(span), ARRAY[span] FROM spans ORDER BY 1 DESC
SELECT a, b, a && b, a @> b, b @> a, a << b, a -|- b, a * multirange(b), range_merge(a) FROM (SELECT '{(,)}' - multirange(span) FROM spans) x (a), spans y (b) ORDER BY 1, 2
SELECT range_agg(span), range_intersect_agg(span), unnest(range_agg(span)) FROM spans WHERE span @> '[1,2)' AND NOT upper_inf(span)
SELECT int4range(1, 2) + int4range(3, 4)
SELECT int4range(1, 9) - int4range(3, 4)
SELECT int4range(1, 2) && int8range(1, 2)
SELECT rngtypid::regtype, rngsubtype::regtype, typtype, typcategory FROM pg_range JOIN pg_type ON oid IN (rngtypid, rngmultitypid) WHERE oid < 9000 ORDER BY oid
CREATE TABLE sales (id int PRIMARY KEY, seat int, legs int4range, state text, EXCLUDE USING gist (seat WITH =, legs WITH &&) WHERE (state <> 'void'))
CREATE EXTENSION btree_gist
CREATE TABLE sales (id int PRIMARY KEY, seat int, legs int4range, state text DEFAULT 'sold', EXCLUDE USING gist (legs WITH &&, seat WITH =) WHERE (state <> 'void'))
INSERT INTO sales VALUES (1, 1, '[1,3)'), (2, 1, '[3,500)'), (3, 2, '(,)'), (4, 1, 'empty'), (5, 1, 'empty'), (6, NULL, '[1,3)'), (7, NULL, '[1,3)'), (8, 1, NULL)
INSERT INTO sales VALUES (9, 1, '[499,501)')
INSERT INTO sales VALUES (9, 1, '[499,501)', 'void')
UPDATE sales SET state = 'sold'
UPDATE sales SET legs = '[4,600)', id = 20 WHERE id = 2
INSERT INTO sales VALUES (1, 1, '[1,3)') ON CONFLICT ON CONSTRAINT sales_legs_seat_excl DO NOTHING
INSERT INTO sales VALUES (30, 1, '[1,3)') ON CONFLICT ON CONSTRAINT sales_legs_seat_excl DO UPDATE SET seat = 3
INSERT INTO sales VALUES (30, 1, '[1,3)') ON CONFLICT (id) DO NOTHING
INSERT INTO sales SELECT n, 10 + n % 3, int4range(n * 7919 % 100000, n * 7919 % 100000 + (1 << n % 13)) FROM generate_series(100, 3000) n ON CONFLICT DO NOTHING
SELECT count(*), sum(id) FROM generate_series(0, 100000, 997) n, sales WHERE seat = 11 AND legs && int4range(n, n + 300) AND state <> 'void'
CREATE TABLE cages (cage int, animal text, stay tsrange, turn int UNIQUE DEFERRABLE, EXCLUDE USING gist (cage WITH =, animal WITH <>, stay WITH &&) DEFERRABLE INITIALLY DEFERRED, EXCLUDE (lower(animal) WITH =, stay WITH =))
INSERT INTO cages VALUES (1, 'dog', '[2026-01-01,2026-01-05)', 1), (1, 'dog', '[2026-01-02,2026-01-05)', 2)
UPDATE cages SET turn = 3 - turn
UPDATE cages SET turn = 1
INSERT INTO cages VALUES (2, 'DOG', '[2026-01-01,2026-01-05)')
INSERT INTO cages VALUES (2) ON CONFLICT DO NOTHING
BEGIN; INSERT INTO cages VALUES (1, 'cat', '[2026-01-04,)')
COMMIT
BEGIN; INSERT INTO cages VALUES (1, 'cat', '[2026-01-04,)'); SAVEPOINT inserted
SET CONSTRAINTS cages_cage_animal_stay_excl IMMEDIATE
ROLLBACK TO inserted; UPDATE cages SET cage = 2 WHERE animal = 'dog'
COMMIT
ALTER TABLE cages ADD EXCLUDE USING gist (stay WITH &&)
ALTER TABLE cages ADD EXCLUDE USING gist (stay WITH @>)
ALTER TABLE cages ADD EXCLUDE (stay WITH &&)
ALTER TABLE cages ADD EXCLUDE USING gist (stay WITH -|-), ALTER cage TYPE bigint
INSERT INTO cages VALUES (7, 'fox', '[2026-01-05,)')
SELECT conname, contype, condeferrable, condeferred, conkey, pg_get_constraintdef(oid), pg_get_indexdef(conindid), indisunique, indisexclusion, indimmediate FROM pg_constraint JOIN pg_index ON indexrelid = conindid WHERE conrelid IN ('sales'::regclass, 'cages'::regclass) ORDER BY 1
CREATE TABLE periods AS SELECT n, numrange(n % 97 * 0.37 - 9, n % 97 * 0.37 - 9 + 0.001 * (1 << n % 17)) AS span FROM generate_series(1, 3000) n UNION ALL SELECT 0, span FROM spans
CREATE INDEX ON periods USING gist (span)
SELECT a, (SELECT sum(n + 1) FROM periods WHERE span && a), (SELECT sum(n + 1) FROM periods WHERE span <@ a), (SELECT sum(n + 1) FROM periods WHERE a <@ span), (SELECT sum(n + 1) FROM periods WHERE span -|- a), (SELECT sum(n + 1) FROM periods WHERE span @> lower(a)) FROM spans x (a) ORDER BY 1
DROP EXTENSION btree_gist
DROP EXTENSION btree_gist CASCADE
SELECT indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1
CREATE TABLE labels (a int, b int, UNIQUE NULLS NOT DISTINCT (a, b))
INSERT INTO labels VALUES (1, NULL), (1, NULL)
INSERT INTO labels VALUES (1, NULL), (1, NULL) ON CONFLICT (a, b) DO NOTHING
CREATE UNIQUE INDEX by_a ON labels (a); ALTER TABLE labels ADD CONSTRAINT labels_pkey PRIMARY KEY USING INDEX by_a
SELECT *, ARRAY(SELECT indexdef FROM pg_indexes WHERE tablename = 'labels' ORDER BY 1) FROM labels WHERE a = 1 AND b IS NULL
