SET default_text_search_config = 'pg_catalog.english';
SELECT $$b:3A,1 'a b' a\'c:2c,2B 'it''s' b:99999$$::tsvector, ''::tsvector, length('a b a'::tsvector);
SELECT 'a:0'::tsvector;
SELECT query::tsquery, numnode(query::tsquery) FROM unnest(ARRAY['', 'a', 'a:*ba', '!a&b|c', '!(a|b) & (c & d)', 'a <-> (b <3> c)', '(a|b) <0> !!c']) query;
SELECT 'a b'::tsquery;
SELECT 'a <99999> b'::tsquery;
SELECT to_tsvector(line), to_tsvector('simple', line) FROM unnest(ARRAY['The Fat Rats ate 12 pies, happily.', 'well-known up-to-date utf-8 a1-b2 1st 3.14 -7 1.2.3 1e5 10-20', 'Write to ann.lee@example.org or see https://example.org/a/b?x=1 and www.example.org.', '<b class="x">bold</b> &amp; /usr/bin and/or John''s snake_case', 'Zürich Hauptbahnhof naïve cafés', '2027-01-09 12:30 U.S.A. e.g. $5 50% C++ #tag']) line;
SELECT to_tsvector('caresses ponies ties cats gas agreed feed plastered motoring sing conflated troubled sized hopping falling filing happy sky relational conditional digitizer generously communication formative hopefulness revival adoption replacement controlling dying exceeding yes analogies cry by say news luxuriating aéing');
SELECT to_tsquery(query) FROM unnest(ARRAY['The & Fat & Rats', 'cats <-> the <-> mats', '(the <-> cats) <2> (mats <-> a) <-> dogs', 'running:*AB | !the', '''fat rats'' & well-known', 'the']) query;
SELECT plainto_tsquery(query), phraseto_tsquery(query), websearch_to_tsquery(query) FROM unnest(ARRAY['The fat rats', '"sad cat" or "fat of rat" -dog', 'or cats or', 'a - b (c) "unclosed quote', '']) query;
SELECT query, 'a:1A b:2 c:3,5 d:4B railway:9'::tsvector @@ query::tsquery FROM unnest(ARRAY['a & b', 'a & !b', 'x | c', 'rail:*', 'a:B', 'd:AB', 'a <-> b <-> c', 'b <-> a', 'a <2> c', '!a <-> b', '!x <-> b', '(a | c) <-> d', 'a <-> (b & c)', '(a <-> b) <-> (c <-> d)', '!a <-> !b', '']) query;
SELECT ts_rank(document, query, flags)::numeric(9, 6), ts_rank_cd(document, query, flags)::numeric(9, 6) FROM CAST('a:1A,7 b:2 c:3,5C,20 d:4B' AS tsvector) document, unnest('{a,a&c,a|d|x,b<->c,x,a&x,c&!d}'::tsquery[]) query, unnest('{0,1,6,56}'::int[]) flags ORDER BY query::text COLLATE "C", flags;
SELECT setweight(to_tsvector('fast trains'), 'A') || to_tsvector('slow trains'), strip('a:1'), ts_delete('a b'::tsvector, 'a'), tsvector_to_array('b a'), !!'a'::tsquery && 'b', 'fat cats' @@ 'cat';
SELECT to_tsvector('{"a": "fat cats", "b": ["the rat", 5]}'::jsonb), json_to_tsvector('{"keys" : "cats", "b": [5, true, null]}', '"all"');
CREATE TABLE notices (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
CREATE INDEX ON notices USING gin (words);
CREATE INDEX simple_words ON notices USING gist (to_tsvector('simple', body));
CREATE INDEX ON notices USING gin (to_tsvector(body));
INSERT INTO notices SELECT id, 'Trains delayed at stop' || id || ' for code' || id % 100 FROM generate_series(1, 3000) id;
UPDATE notices SET body = 'Cancelled trains' WHERE id = 7;
SELECT query, (SELECT sum(id) FROM notices WHERE words @@ to_tsquery(query)) FROM unnest(ARRAY['cancel', 'stop29:*', 'code7 & !stop107', 'stop1 | stop2 & delay', 'stop1 | !delay', 'the']) query;
SELECT pg_get_indexdef('simple_words'::regclass);
SELECT document, query, document::tsvector @@ query::tsquery FROM unnest(ARRAY['a', 'a b:2', 'b:1 c:2', 'a b:1 c:2']) document, unnest(ARRAY['!a <-> !b', '!a <-> b', '!(a <-> b)', '(a | b) <-> c', '!(a & d) <-> c']) query ORDER BY 1, 2
SELECT ts_rank_cd('rail:1 tram:2B train:2', 'rail <-> tra:*'), ts_rank_cd('rail:1 tram:1B', 'rail & tram')
SELECT websearch_to_tsquery('simple', query) FROM unnest(ARRAY['bus or ', 'bus or,tram', 'bus or or tram', 'bus or-tram', 'bus --tram', 'or bus', 'bus -or tram', 'bus OR"tram"']) query
SELECT to_tsvector('english', '["the", "train", "of", "a bus", "tram"]'::jsonb)
