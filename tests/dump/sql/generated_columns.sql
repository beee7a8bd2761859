CREATE TABLE prices (
    gross numeric(8, 2) GENERATED ALWAYS AS (net * 1.19) STORED,
    net integer,
    code text NOT NULL,
    folded_code text GENERATED ALWAYS AS (lower(code)) STORED PRIMARY KEY
);
CREATE INDEX ON prices (gross);
INSERT INTO prices (net, code) VALUES (10, 'Saver'), (NULL, 'FLEX');

-- pg_dump copies this table without a column list.
CREATE TABLE constants (answer int GENERATED ALWAYS AS (42) STORED);
INSERT INTO constants VALUES (DEFAULT), (DEFAULT);
