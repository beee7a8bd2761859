-- A locking cursor omits a row that its transaction has deleted, and the other rows follow from that.
CREATE TABLE berth (id int PRIMARY KEY); INSERT INTO berth VALUES (1), (2), (3)
BEGIN; DECLARE c CURSOR FOR SELECT id FROM berth, (SELECT FROM berth LIMIT 1) s LIMIT 2 FOR UPDATE OF berth; FETCH c
DELETE FROM berth WHERE id = 2
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM generate_series(1, 2) n LEFT JOIN LATERAL (SELECT id FROM berth WHERE id = n FOR UPDATE) s ON true; FETCH c
DELETE FROM berth WHERE id = 2
FETCH ALL c
ROLLBACK
