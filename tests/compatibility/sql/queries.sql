SELECT * FROM all_types ORDER BY id
SELECT id FROM all_types WHERE c_bool AND c_int2 = 12 AND c_int4 = 70000 AND c_int8 = 5000000000
SELECT id FROM all_types WHERE c_numeric = -1e-30 AND c_text = 'Växjö'
SELECT * FROM customers ORDER BY id
SELECT * FROM subscribers ORDER BY id
SELECT train, state, count(*), sum(seat) FROM seats GROUP BY 1, 2 ORDER BY 1, 2
SELECT train, seat FROM seats WHERE state <> 'free' AND state = 'sold' ORDER BY 1, 2
SELECT * FROM tickets ORDER BY id
SELECT number, length(body), md5(body) FROM events ORDER BY number
SELECT length(body), md5(body) FROM padding
SELECT * FROM truncated
SELECT * FROM stations ORDER BY code
SELECT * FROM sales ORDER BY id
SELECT * FROM sales_total
SELECT * FROM recent_values
SELECT oid, relname, relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE oid >= 16384 ORDER BY oid
SELECT attrelid, attnum, attname, format_type(atttypid, atttypmod), attnotnull, attidentity, col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid IN (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'v')) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2
SELECT adrelid, adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY 1, 2
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype <> 'n' ORDER BY conname
SELECT seqrelid, seqtypid, seqstart, seqincrement, seqmin, seqmax, seqcycle FROM pg_sequence ORDER BY 1
SELECT rolname, rolsuper, rolcanlogin FROM pg_roles ORDER BY rolname
SELECT tablename, tableowner, has_table_privilege('app', tablename, 'UPDATE'), has_table_privilege('app', tablename, 'INSERT') FROM pg_tables WHERE schemaname = 'public' ORDER BY 1
SELECT * FROM rail.fares ORDER BY class
SELECT * FROM rail.labelled_fares
SELECT length(body), md5(body), has_table_privilege('app', 'rail.attachments', 'SELECT') FROM rail.attachments
SELECT id FROM rail.stops WHERE line = 7 ORDER BY id
SELECT setconfig FROM pg_db_role_setting
