import { integer, pgTable, serial, varchar } from "drizzle-orm/pg-core";

export const customers = pgTable("customers", {
  id: serial().primaryKey(),
  email: varchar({ length: 50 }),
  age: integer(),
});

export const bookings = pgTable("bookings", {
  id: integer().primaryKey().generatedAlwaysAsIdentity(),
  customerId: integer().notNull(),
  price: integer().notNull(),
});
