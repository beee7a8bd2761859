SELECT n, sind(n), cosd(n), tand(n), cotd(n) FROM unnest('{-270,0,90,180,270,360,NaN}'::float8[]) n
SELECT sind(30), cosd(120), tand(225), asind(-0.5), acosd(-1), atand(1), atan2d(-1, 0), sinh(1), acosh(2), erf(1), gamma(5), lgamma(3), cot(1)
SELECT acosh(0)
SELECT gcd(-12, 18), lcm(4::int8, -6), lcm(0, 0), gcd(1.50, 0.2), lcm(1.5, 2), factorial(25), min_scale(1.200), trim_scale(1.200), to_bin(-1), to_oct(8::int8), random(3, 3)
SELECT gcd((-2147483648)::int, 0)
SELECT n, width_bucket(n, 0, 10, 4), width_bucket(n::float8, 10, 0, 4), width_bucket(n, ARRAY[0, 5]) FROM unnest('{-1,0,2.5,9.99,10}'::numeric[]) n
SELECT width_bucket(1.0, 1, 1, 1)
SELECT regr_count(y, x), regr_slope(y, x), regr_intercept(y, x), regr_r2(y, x), corr(y, x), covar_pop(y, x), covar_samp(y, x), bit_xor(x) FROM (VALUES (1, 2), (2, 5), (4, 6), (5, NULL)) points (x, y)
SELECT array_positions('{1,NULL,1}'::int[], 1), array_position('{1,2,1}'::int[], 1, 2), array_replace('{1,NULL}'::int[], NULL, 3), array_fill(7, '{2}'), array_sort('{2,NULL,3}'::int[], true), array_reverse('{a,b}'::text[]), array_dims('{1}'::int[]), trim_array('{1,2}'::int[], 1), array_sample('{4,4}'::int[], 1), num_nulls(1, NULL), num_nonnulls(1, 'a', NULL)
SELECT justify_hours('1 mon -25 hours'), justify_days('35 days -1 hour'), justify_interval('1 mon -1 hour'), date_bin('15 min', timestamp '2026-02-11 15:44', '2030-01-01 00:02'), date_add('2026-03-28 12:00+00', '1 day', 'Europe/Vienna')
SELECT (date '2026-01-01', date '2026-02-01') OVERLAPS (date '2026-02-01', interval '-1 day'), (time '01:00', NULL::time) OVERLAPS (time '02:00', time '03:00')
SELECT uuid_extract_version(uuidv4()), uuid_extract_timestamp(uuidv7('1 day')) > now(), uuid_extract_timestamp('c232ab00-9414-11ec-b3c8-9f6bdeced846')
SELECT hashtext(repeat('é', n) || 'x'), hashtextextended(repeat('a', n), n), hashint8(-10000000000 * n), hashint4(n) FROM generate_series(0, 26) n
SELECT sha224('a'), sha512('a'), crc32('abc'), crc32c('abc'), int8send(5), '\xfffe'::bytea::int2, 258::bytea
SELECT normalize(U&'a\0308\FB01', NFKC), normalize('ä', NFD), 'ä' IS NFC NORMALIZED, unistr('d\0061\\\+01F600\d83d\de00')
SELECT pg_input_is_valid('12', 'int2'), pg_input_is_valid('abc', 'varchar(2)'), sql_error_code FROM pg_input_error_info('1e9', 'numeric(3)')
SELECT has_schema_privilege('public', 'usage, CREATE'), has_schema_privilege(current_user, 11::oid, 'usage'), has_database_privilege(current_database(), 'connect')
SELECT has_schema_privilege('absent', 'usage')
