CREATE TABLE tickets (
    ticket_id  serial PRIMARY KEY,
    booking_id bigint NOT NULL REFERENCES bookings ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    "Class"    char(1) NOT NULL DEFAULT 'S' CHECK ("Class" <> 'X'::bpchar),
    status     varchar(10) DEFAULT 'held',
    legs       int[],
    issued_at  timestamptz(3) DEFAULT now(),
    UNIQUE (booking_id, "Class")
);
CREATE INDEX tickets_recent_index ON tickets (issued_at DESC) WHERE issued_at IS NOT NULL;
CREATE UNIQUE INDEX ON bookings (lower(note)) INCLUDE (fare);
COMMENT ON TABLE tickets IS 'One for each passenger';
COMMENT ON COLUMN tickets.legs IS 'Numbered from 1';
\dt
\dt public.s*
\dt absent_table
\di
\ds
\d
\d seats
\d bookings
\d samples
\d tickets
\d+ tickets
\d tickets_pkey
\d tickets_ticket_id_seq
\d absent_table
\df
\dT
\dp
\dv
