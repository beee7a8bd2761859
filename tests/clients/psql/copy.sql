COPY bookings (seat, fare, note) FROM STDIN WITH csv header;
seat,fare,note
1,12.5,"window, ""quiet""
coach"
2,8,
3,9,""
\.
COPY bookings (seat, note) FROM STDIN;
4	tab\there
5	\N
\.
\copy (SELECT * FROM bookings ORDER BY 1) TO STDOUT WITH csv header
\copy bookings TO 'bookings.csv' WITH (FORMAT csv, HEADER, DELIMITER ';', FORCE_QUOTE *)
\copy bookings TO 'bookings.txt'
\copy bookings TO 'bookings.bin' binary
TRUNCATE bookings;
\copy bookings FROM 'bookings.csv' WITH (FORMAT csv, HEADER match, DELIMITER ';')
TRUNCATE bookings;
\copy bookings FROM 'bookings.txt'
TRUNCATE bookings;
\copy bookings FROM 'bookings.bin' binary
\copy bookings TO STDOUT
COPY bookings (booking_id, seat, fare) FROM STDIN csv;
10,6,10
11,7,free
\.
SELECT count(*) FROM bookings;
