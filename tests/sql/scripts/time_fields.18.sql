-- Punctuation joins the fields of a time or an interval.
SELECT '(P1D)'::interval
SELECT '1day2min'::interval
SELECT '1d2h'::interval
SELECT '2020/01/02/10:00'::timestamp
SELECT 'Jan 2 2020 10:00'::time
SELECT '10:00 MART'::timetz, '2020-01-02T10:00 Europe/Berlin'::timetz, '2020-01-02 1000 GMT+1'::time
