-- The type of an extension is user-defined.
CREATE EXTENSION citext
CREATE TABLE riders (address citext, aliases citext[])
SELECT column_name, data_type, udt_name FROM information_schema.columns WHERE table_name = 'riders' ORDER BY 1
