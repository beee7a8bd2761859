-- The bulk and analytic statements of training.py. Requires the booking and pgbench tables.
CREATE INDEX tickets_passenger_index ON tickets (passenger);
CREATE INDEX accounts_balance_index ON pgbench_accounts (abalance, bid);

SELECT status, count(*), sum(fare_cents), avg(sale_count), min(seat), max(booking_id)
FROM seat_legs GROUP BY status;

SELECT s.origin, count(*), sum(b.total), count(DISTINCT b.customer_id)
FROM bookings b JOIN services s USING (service_id)
GROUP BY s.origin HAVING count(*) > 1 ORDER BY 3 DESC;

SELECT b.customer_id, max(t.passenger)
FROM bookings b LEFT JOIN tickets t ON t.booking_id = b.booking_id AND t.first_leg < 5
WHERE EXISTS (SELECT FROM services s WHERE s.service_id = b.service_id AND s.base_fare > 20)
GROUP BY b.customer_id ORDER BY 2 LIMIT 100;

SELECT DISTINCT upper(passenger), length(passenger) FROM tickets WHERE passenger LIKE '%1%' ORDER BY 1;

SELECT booking_id, created_at, rank() OVER (PARTITION BY service_id ORDER BY total) FROM bookings;

-- GCC inlines less into functions without counts, so common scalar functions run briefly.
SELECT to_char(created_at, 'YYYY-MM-DD HH24:MI Mon'), date_trunc('day', created_at),
       extract(year FROM created_at), created_at::date + 1, created_at - interval '1 day',
       round(total / 7, 2), total::float8 * 1.5, total::text::numeric, abs(customer_id - 100),
       concat(lower(passenger), substring(passenger, 2, 5)), replace(trim(passenger), 'a', 'b'),
       split_part(passenger, ' ', 2), passenger ILIKE 'p%2', coalesce(nullif(seat, 2), 0),
       jsonb_build_object('name', passenger, 'seat', seat)::text::jsonb ->> 'name',
       seat = ANY (ARRAY[coach, 4])
FROM bookings JOIN tickets USING (booking_id) WHERE booking_id <= 2000;

COPY tickets TO STDOUT;
COPY bookings TO STDOUT (FORMAT csv);

BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid % 10 = 0;
ROLLBACK;

INSERT INTO pgbench_accounts (aid, bid, abalance)
SELECT aid, 1, 0 FROM generate_series(195001, 205000) AS aid
ON CONFLICT (aid) DO UPDATE SET abalance = excluded.abalance;

DELETE FROM pgbench_accounts WHERE aid % 10 = 1;
DROP TABLE pgbench_history;
