CREATE TABLE fares (id int PRIMARY KEY, price int);
INSERT INTO fares VALUES (1, 10);
CREATE VIEW locked_fares AS SELECT id, price FROM fares;
CREATE VIEW shown_fares AS SELECT id, price FROM fares;
CREATE ROLE clerk;
GRANT ALL ON locked_fares TO clerk;
GRANT SELECT ON shown_fares TO clerk;
