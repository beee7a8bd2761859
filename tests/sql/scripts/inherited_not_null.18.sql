-- A child keeps a NOT NULL that it has declared itself, or that another parent has.
CREATE VIEW required AS SELECT string_agg(relname || '.' || attname, ' ' ORDER BY relname, attname) FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND attnum > 0 AND attnotnull
CREATE TABLE parent (id int NOT NULL)
CREATE TABLE inherited () INHERITS (parent)
CREATE TABLE redeclared (id int) INHERITS (parent)
CREATE TABLE declared (id int NOT NULL) INHERITS (parent)
CREATE TABLE below_declared () INHERITS (declared)
CREATE TABLE below_inherited () INHERITS (inherited)
CREATE TABLE generated (id serial) INHERITS (parent)
CREATE TABLE keyed (PRIMARY KEY (id)) INHERITS (parent)
CREATE TABLE altered () INHERITS (parent)
ALTER TABLE altered ALTER id SET NOT NULL
CREATE TABLE linked (id int NOT NULL)
ALTER TABLE linked INHERIT parent
CREATE TABLE relinked () INHERITS (parent)
ALTER TABLE relinked NO INHERIT parent
ALTER TABLE relinked INHERIT parent
CREATE TABLE diamond () INHERITS (inherited, redeclared)
CREATE TABLE nullable (id int)
CREATE TABLE beside_nullable () INHERITS (parent, nullable)
CREATE TABLE other (id int NOT NULL)
CREATE TABLE beside_other () INHERITS (parent, other)
ALTER TABLE parent ALTER id DROP NOT NULL
TABLE required
INSERT INTO declared VALUES (NULL)
ALTER TABLE other ALTER id DROP NOT NULL
ALTER TABLE redeclared ALTER id SET NOT NULL
ALTER TABLE parent ALTER id SET NOT NULL
ALTER TABLE parent ALTER id DROP NOT NULL
TABLE required
ALTER TABLE parent ALTER id SET NOT NULL
ALTER TABLE ONLY parent ALTER id DROP NOT NULL
ALTER TABLE parent ALTER id SET NOT NULL
ALTER TABLE parent ALTER id DROP NOT NULL
TABLE required
DROP TABLE parent, nullable, other CASCADE

CREATE TABLE parent (id int CONSTRAINT has_id NOT NULL)
CREATE TABLE plain () INHERITS (parent)
CREATE TABLE own_nullable (seat int) INHERITS (parent)
CREATE TABLE own_required (id int NOT NULL, seat int NOT NULL) INHERITS (parent)
ALTER TABLE parent ADD seat int NOT NULL
TABLE required
ALTER TABLE parent ALTER seat DROP NOT NULL, DROP CONSTRAINT has_id
TABLE required
ALTER TABLE plain ADD PRIMARY KEY (id)
ALTER TABLE parent ALTER id SET NOT NULL
ALTER TABLE parent ALTER id DROP NOT NULL
TABLE required
ALTER TABLE parent ALTER seat SET NOT NULL
ALTER TABLE own_nullable ADD PRIMARY KEY (seat)
ALTER TABLE parent ALTER seat DROP NOT NULL
TABLE required
DROP TABLE parent CASCADE

CREATE TABLE parent (day int, id int NOT NULL, seat int) PARTITION BY LIST (day)
CREATE TABLE plain PARTITION OF parent FOR VALUES IN (1)
CREATE TABLE declared PARTITION OF parent (id NOT NULL, seat NOT NULL) FOR VALUES IN (2)
CREATE TABLE attached (day int, id int NOT NULL, seat int NOT NULL)
ALTER TABLE parent ATTACH PARTITION attached FOR VALUES IN (3)
CREATE TABLE altered PARTITION OF parent FOR VALUES IN (4)
ALTER TABLE altered ALTER id SET NOT NULL, ALTER seat SET NOT NULL
ALTER TABLE parent ALTER seat SET NOT NULL
ALTER TABLE parent ALTER id DROP NOT NULL, ALTER seat DROP NOT NULL
TABLE required
