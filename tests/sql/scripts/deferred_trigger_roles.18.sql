-- A deferred trigger runs as the role that has queued it.
CREATE ROLE clerk
CREATE ROLE guard
CREATE TABLE sales (id int, command text)
CREATE TABLE firings (id int, role_name text)
CREATE TABLE secrets (id int)
GRANT ALL ON sales, firings TO clerk, guard
CREATE FUNCTION record_role() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO firings VALUES (NEW.id, CASE WHEN current_user = session_user THEN 'login' ELSE current_user END); EXECUTE coalesce(NEW.command, 'SELECT'); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER record_role AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_role()
CREATE FUNCTION sell(id int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO sales VALUES (id)'
CREATE FUNCTION fire_all() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'
BEGIN
INSERT INTO sales VALUES (1)
SET LOCAL ROLE clerk
INSERT INTO sales VALUES (2, 'INSERT INTO sales VALUES (20)')
SELECT sell(3)
SET LOCAL ROLE guard
INSERT INTO sales VALUES (4)
COMMIT
BEGIN
SET LOCAL ROLE clerk
INSERT INTO sales VALUES (5)
SELECT fire_all()
COMMIT
SELECT * FROM firings ORDER BY id
-- It gains no privilege from the committing role.
BEGIN
SET LOCAL ROLE clerk
INSERT INTO sales VALUES (6, 'TABLE secrets')
RESET ROLE
COMMIT
BEGIN
SET LOCAL ROLE clerk
INSERT INTO sales VALUES (7, 'SET LOCAL ROLE NONE')
RESET ROLE
COMMIT
SELECT count(*) FROM firings
