-- The scale of a power depends on its magnitude, also for an integer exponent.
SELECT (10.0 ^ (-20))::text, 10.0 ^ 20 * 10.0 ^ (-20) = 1, (1.2 ^ 345)::text, (0.1 ^ 1200)::text, (10.0 ^ (-1200))::text;
SELECT base::text, exponent::text, power(base, exponent)::text FROM unnest('{-12.5, -1, 0.001, 0.1, 0.37, 1, 1.000001, 2, 9.99, 10, 1000.00, 123456789.123}'::numeric[]) base, unnest('{-30, -3, -1, 0, 1, 2.000000000000000000, 7, 40}'::numeric[]) exponent ORDER BY 1, 2;
SELECT (0.0 ^ 0)::text, (0.000000000000000000 ^ 3)::text, (0.000000000000000000 ^ 300000)::text, (0.0 ^ 2.5)::text;
SELECT (1.0000000001 ^ 30000000000)::text, (1.00000001 ^ 2000000000)::text;
SELECT (2.5 ^ 3)::text, pg_typeof(2.5 ^ 3)::text;
