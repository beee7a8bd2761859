-- json has no equality, also inside records and arrays.
CREATE TABLE documents (body json, id int)
INSERT INTO documents VALUES ('{}', 1), ('{}', 1)
SELECT DISTINCT ROW(body) FROM documents
SELECT DISTINCT documents FROM documents
SELECT DISTINCT ROW(ROW(body)) FROM documents
SELECT DISTINCT ROW(ARRAY[body]) FROM documents
SELECT DISTINCT ARRAY[ROW(body)] FROM documents
SELECT count(*) FROM documents GROUP BY documents
SELECT count(DISTINCT documents) FROM documents
SELECT id FROM documents ORDER BY documents
SELECT id FROM documents ORDER BY documents LIMIT 1
SELECT array_agg(id ORDER BY documents) FROM documents
SELECT rank() OVER (PARTITION BY documents) FROM documents
SELECT ROW(body) FROM documents UNION SELECT ROW(body) FROM documents
SELECT ROW(body) FROM documents EXCEPT SELECT ROW(body) FROM documents
SELECT count(*) FROM documents a JOIN documents b ON a = b
SELECT a IN (SELECT b FROM documents b) FROM documents a
SELECT greatest(documents, documents) FROM documents
SELECT array_position(ARRAY[body], body) FROM documents
SELECT array_remove(ARRAY[body], body) FROM documents
SELECT ARRAY[body] @> ARRAY[body] FROM documents
SELECT ARRAY[body] && ARRAY[body] FROM documents
SELECT max(ARRAY[body]) FROM documents
