SELECT * FROM leg_holds
CALL hold_seat(2); SELECT * FROM hold_log ORDER BY seat
CALL hold_seat(1); SELECT 1
SELECT (31, 'lower')::berth
SELECT * FROM hold_totals
CALL hold_seat(2); REFRESH MATERIALIZED VIEW hold_totals; SELECT * FROM hold_totals
INSERT INTO departures VALUES ('2027-12-31', 5); SELECT * FROM departures_2027 ORDER BY train
INSERT INTO departures VALUES ('2028-01-01', 5); SELECT 1
SELECT id FROM bulletins WHERE words @@ to_tsquery('english', 't17 & delays')
SELECT id FROM bulletins WHERE details @> '{"stop": 23}'
DELETE FROM bulletins WHERE id > 100; SELECT holdfast_check_table('bulletins')
SELECT set_config('role', current_schema || '_clerk', true); SELECT id FROM bulletins ORDER BY id
SELECT count(*) FROM pg_prepared_xacts WHERE gid = current_schema
