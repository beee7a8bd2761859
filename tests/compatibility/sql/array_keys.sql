CREATE TABLE routes (stops int[] PRIMARY KEY, labels text[]);
CREATE UNIQUE INDEX ON routes (labels DESC);
INSERT INTO routes SELECT list::int[], list::text[]
    FROM unnest(ARRAY['{}', '{7}', '{7,7,NULL}', '{7,8}', '{7,8,0}']) list;
