-- A condition on a parameter keeps a later cast of that parameter from failing.
CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE offer (id int PRIMARY KEY, code int)
INSERT INTO seat VALUES (1), (2); INSERT INTO offer VALUES (1, 3), (2, 2)
PREPARE by_key (text) AS SELECT * FROM seat LEFT JOIN offer ON $1 <> '' AND offer.id = $1::int ORDER BY 1
PREPARE by_lookup (text) AS SELECT * FROM seat LEFT JOIN offer ON $1 <> '' AND offer.id = seat.id + $1::int WHERE seat.id = 1
PREPARE by_hash (text) AS SELECT * FROM seat LEFT JOIN offer ON $1 <> '' AND code = seat.id + $1::int ORDER BY 1
PREPARE by_absence (text) AS SELECT * FROM seat WHERE NOT EXISTS (SELECT FROM offer WHERE $1 <> '' AND code = seat.id + $1::int) ORDER BY 1
EXECUTE by_key ('')
EXECUTE by_key ('1')
EXECUTE by_lookup ('')
EXECUTE by_lookup ('1')
EXECUTE by_hash ('')
EXECUTE by_hash ('1')
EXECUTE by_absence ('')
EXECUTE by_absence ('1')
PREPARE full_by_seat (text) AS SELECT * FROM seat FULL JOIN offer ON $1 <> '' AND code = seat.id + $1::int ORDER BY 1, 2
PREPARE full_by_offer (text) AS SELECT * FROM seat FULL JOIN offer ON $1 <> '' AND code - $1::int = seat.id ORDER BY 1, 2
PREPARE full_by_filter (text) AS SELECT * FROM seat FULL JOIN offer ON $1 <> '' AND code = seat.id AND code > $1::int ORDER BY 1, 2
EXECUTE full_by_seat ('')
EXECUTE full_by_seat ('1')
EXECUTE full_by_seat (NULL)
EXECUTE full_by_offer ('')
EXECUTE full_by_offer ('1')
EXECUTE full_by_filter ('')
EXECUTE full_by_filter ('1')
