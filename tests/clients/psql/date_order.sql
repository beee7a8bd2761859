\set VERBOSITY terse
CREATE TABLE departures (day date, departs_at timestamp DEFAULT '01/02/2024 08:00');
INSERT INTO departures (day) VALUES ('01/02/2024');
SELECT date '03.04.2024', '{05/06/2024}'::date[];
SELECT date '23/11/2024';

SET DateStyle = 'ISO, DMY';
SET DateStyle = 'ISO';
SHOW DateStyle;
INSERT INTO departures (day) VALUES ('01/02/2024');
SELECT date '03.04.2024', '{05/06/2024}'::date[];
SELECT date '23/11/2024', date '2024-11-03', date 'Nov 3 2024', date '20241103';
SELECT date '11/23/2024';
COPY departures FROM STDIN (FORMAT csv, DELIMITER ';');
05.02.2024;23.11.2024 06:00
\.
SELECT * FROM departures ORDER BY day;
