-- Documents and queries have PostgreSQL's order, although their stored keys have another.
CREATE TABLE documents (words tsvector PRIMARY KEY, query tsquery)
CREATE INDEX ON documents (query)
CREATE INDEX ON documents ((ARRAY[words]))
INSERT INTO documents VALUES ('', ''), ('b', 'b'), ('aaaaaaaa', 'aaaaaaaa'), ('a b', 'a & b'), ('ab', 'b & a'), ('a:1', 'a | b'), ('a:2', '!a'), ('a:1A', 'a <-> b'), ('a:1,2', 'a <2> b'), ('ab:1', 'c'), ('abcdef', 'é'), ('a:1 b', 'a & b | c'), ('a b:1', 'a & (b | c)'), ('é', '!!a'), ('a:1,2 b:3', 'ab'), ('a:1 b:2,3', 'ba')
INSERT INTO documents SELECT to_tsvector('simple', left(md5(n::text), n % 5 + 4) || ' ' || n), plainto_tsquery('simple', 'w' || n) FROM generate_series(1, 300) n
SELECT words FROM documents ORDER BY words
SELECT query FROM documents ORDER BY query DESC
SELECT words FROM documents ORDER BY words LIMIT 5
SELECT words FROM documents ORDER BY ARRAY[words] LIMIT 9
SELECT words FROM documents ORDER BY ROW(query, 1) LIMIT 9
SELECT words FROM documents WHERE words < 'aaaaaaaa' ORDER BY words::text COLLATE "C"
SELECT words FROM documents WHERE words BETWEEN 'b' AND 'a:1' ORDER BY 1
SELECT words FROM documents WHERE words IN ('aaaaaaaa', 'b') ORDER BY 1
SELECT count(*) FROM documents WHERE query > 'w20'
SELECT count(*) FROM documents WHERE ARRAY[words] < ARRAY['aaaaaaaa'::tsvector]
SELECT count(*) FROM documents WHERE (words, query) < ('aaaaaaaa', 'a')
SELECT count(*) FROM documents one JOIN documents other ON one.words < other.words AND one.query < other.query
SELECT greatest('aaaaaaaa'::tsvector, 'b'), min(ARRAY[words])::text FROM documents
CREATE TYPE entry AS (words tsvector)
CREATE TABLE entries (entry entry PRIMARY KEY)
INSERT INTO entries SELECT ROW(words)::entry FROM documents
SELECT entry::text FROM entries ORDER BY entries.entry LIMIT 9
-- A combining mark or a joiner continues a word.
SELECT to_tsvector('simple', U&'\0939\093F\0928\094D\0926\0940 \0E19\0E49\0E33 a\20DDb \0645\06CC\200C\062E c\00ADd \094De 1\094D2 f-g\094Dh')
