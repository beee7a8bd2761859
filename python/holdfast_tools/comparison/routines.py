"""Bookings through functions, triggers and exclusion constraints, and commits that notify."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.servers import WORKLOAD_DIRECTORY
from holdfast_tools.comparison.transactions import load_bookings, read_booking_scripts

CLIENT_COUNT = 32
LEG_SCHEMA = """CREATE EXTENSION btree_gist;
CREATE TABLE leg_bookings (id bigserial PRIMARY KEY, seat int, legs int4range,
    EXCLUDE USING gist (seat WITH =, legs WITH &&));
CREATE TRIGGER audit AFTER INSERT ON leg_bookings FOR EACH ROW EXECUTE FUNCTION audit_seat();
CREATE TABLE jobs (id bigserial PRIMARY KEY, seat int)"""
LEG_BOOKING = """\\set seat random_exponential(1, 200000, 3)
\\set first random(0, 40)
\\set last :first + random(1, 4)
INSERT INTO leg_bookings (seat, legs) VALUES (:seat, int4range(:first, :last))
    ON CONFLICT DO NOTHING;"""
LEG_VIOLATIONS = """SELECT count(*) FILTER (WHERE is_overlap)
    + abs(count(*) - (SELECT count(*) FROM seat_audit)) FROM (
    SELECT legs && lag(legs) OVER (PARTITION BY seat ORDER BY legs) FROM leg_bookings
    ) AS pairs (is_overlap)"""
NOTIFYING_COMMIT = """\\set seat random(1, 200000)
BEGIN;
INSERT INTO jobs (seat) VALUES (:seat);
SELECT pg_notify('jobs', :seat::text);
COMMIT;"""


def compare_routines(comparison: Comparison) -> None:
    load_bookings(comparison)
    comparison.load_data((WORKLOAD_DIRECTORY / "routines.sql").read_text(), LEG_SCHEMA)
    _, options = read_booking_scripts()
    comparison.compare_load(
        "booking as one PL/pgSQL call",
        (WORKLOAD_DIRECTORY / "book_call.pgbench").read_text(),
        CLIENT_COUNT,
        options,
        counter_query="SELECT count(*) FROM bookings",
    )
    comparison.compare_load(
        "exclusion constraint and audit trigger",
        LEG_BOOKING,
        CLIENT_COUNT,
        violation_query=LEG_VIOLATIONS,
    )
    comparison.compare_load(
        "NOTIFY commits", NOTIFYING_COMMIT, CLIENT_COUNT, counter_query="SELECT count(*) FROM jobs"
    )
