-- The booking of book.pgbench as one function, for book_call.pgbench.
CREATE FUNCTION book_seat(service int, coach_number int, seat_number int, from_leg int, to_leg int,
                          customer int, OUT booking bigint) LANGUAGE plpgsql AS $$
DECLARE
    fare numeric;
    first_seat int := seat_number - (seat_number - 1) % 25;
BEGIN
    SELECT base_fare INTO STRICT fare FROM services WHERE service_id = service;
    PERFORM seat, leg, status, fare_cents FROM seat_legs
        WHERE service_id = service AND coach = coach_number AND seat BETWEEN first_seat AND first_seat + 24
        ORDER BY seat, leg FOR UPDATE;
    INSERT INTO bookings (customer_id, service_id, total)
        VALUES (customer, service, fare * (to_leg - from_leg + 1)) RETURNING booking_id INTO booking;
    UPDATE seat_legs SET status = 'sold', booking_id = booking, sale_count = sale_count + 1
        WHERE service_id = service AND coach = coach_number AND seat = seat_number
            AND leg BETWEEN from_leg AND to_leg;
    INSERT INTO tickets
        VALUES (booking, 1, service, coach_number, seat_number, from_leg, to_leg, 'Passenger ' || customer);
END $$;

-- An audit trigger, which starts disabled: ALTER TABLE seat_legs ENABLE TRIGGER audit.
CREATE TABLE seat_audit (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    changed_at timestamptz NOT NULL DEFAULT now(),
    old_row    jsonb,
    new_row    jsonb
);

CREATE FUNCTION audit_seat() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO seat_audit (old_row, new_row) VALUES (to_jsonb(OLD), to_jsonb(NEW));
    RETURN NULL;
END $$;

CREATE TRIGGER audit AFTER UPDATE ON seat_legs FOR EACH ROW EXECUTE FUNCTION audit_seat();
ALTER TABLE seat_legs DISABLE TRIGGER audit;
