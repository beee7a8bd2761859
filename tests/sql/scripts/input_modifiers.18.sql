-- The fields of an interval type give a bare number its unit, wherever text is read.
CREATE TYPE validity AS (days interval day, transfer interval minute to second, steps interval hour[]);
SELECT '(5,1:2,"{3,NULL}")'::validity;
SELECT * FROM jsonb_to_record('{"days": "5", "steps": "{3}"}') AS fields (days interval day, steps interval hour[]);
