import { sql } from "drizzle-orm";
import * as pg from "drizzle-orm/pg-core";

export const bookingState = pg.pgEnum("booking_state", ["held", "sold"]);
export const ticketNumbers = pg.pgSequence("ticket_numbers", { startWith: 100, increment: 5 });

export const customers = pg.pgTable("customers", {
  id: pg.serial().primaryKey(),
  email: pg.varchar({ length: 200 }).notNull().unique(),
});

export const bookings = pg.pgTable(
  "bookings",
  {
    id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
    customerId: pg.integer().notNull().references(() => customers.id, { onDelete: "cascade" }),
    price: pg.numeric({ precision: 10, scale: 2 }).notNull().default("9.50"),
    reference: pg.uuid().defaultRandom(),
    seat: pg.smallint().default(1),
    isPaid: pg.boolean().default(false),
    note: pg.text().default("none"),
    tags: pg.text().array(),
    preferences: pg.jsonb().default({ coach: 1, window: true }),
    travelDate: pg.date().default("2030-01-02"),
    departure: pg.time().default("08:00:00"),
    createdAt: pg.timestamp({ withTimezone: true, precision: 3 }).defaultNow(),
    state: bookingState().default("held"),
  },
  (table) => [
    // The keys have one type, because `pull` gives each the operator class of an arbitrary key.
    pg.index().on(table.customerId, table.id.desc()),
    pg.uniqueIndex("paid_seats").on(table.seat).where(sql`"isPaid"`),
    pg.index("lowercase_notes").on(sql`lower(note)`),
    pg.check("seat_range", sql`${table.seat} < 100`),
  ],
);

export const legs = pg.pgTable(
  "legs",
  { bookingId: pg.integer().notNull(), number: pg.smallint().notNull() },
  (table) => [pg.primaryKey({ columns: [table.bookingId, table.number] })],
);
