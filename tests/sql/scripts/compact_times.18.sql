-- Four or six digits are a time, unless two more fields of a date follow.
SELECT '2020/01/02 10:00:01'::time, '2020.01.02 10:00:01'::time, '2020-01-02 10:00:01'::time
SELECT '2020/01/02 10:00:01+02'::timetz, '2020/Jan/02 10:00:01'::time
SELECT '100001-05'::timetz, '100001-0530'::time
SELECT '1000-05:30'::timetz
SELECT '100001.5'::time, '100001.5-05'::timetz
SELECT '2020/01/02'::time
SELECT '2020-01-02'::time
SELECT '2020/13/02 10:00'::time
