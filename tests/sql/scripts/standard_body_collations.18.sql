-- Only a body that is a string takes the collation of its call.
CREATE FUNCTION convert_by_return(word text) RETURNS text IMMUTABLE RETURN upper(word)
CREATE FUNCTION convert_by_block(text) RETURNS text BEGIN ATOMIC SELECT upper($1); END
CREATE FUNCTION convert_by_string(word text) RETURNS text LANGUAGE sql AS 'SELECT upper(word)'
CREATE FUNCTION convert_by_call(word text) RETURNS text RETURN convert_by_string(word)
CREATE FUNCTION convert_explicitly(word text) RETURNS text RETURN upper(word COLLATE "C")
CREATE TABLE towns (name text COLLATE "C")
INSERT INTO towns VALUES ('köln')
SELECT convert_by_return(name), convert_by_block(name), convert_by_string(name), convert_by_call(name) FROM towns
SELECT convert_by_return('ö' COLLATE "C"), convert_by_return('ö'), convert_explicitly('ö')
