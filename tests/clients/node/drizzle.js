// Migrates with Drizzle Kit, and prints the reflected schema. See test_migration_tools.py.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { bookings, customers } from "./drizzle/final_schema.js";
import * as initialSchema from "./drizzle/initial_schema.js";

const url = process.argv[2];
const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

// Returns the output, because drizzle-kit exits with 0 after some errors.
function runKit(command, schemaName, outputDirectory = "migrations") {
  const schema = resolvePath(`drizzle/${schemaName}.js`);
  const config = { dialect: "postgresql", schema, out: outputDirectory, dbCredentials: { url } };
  writeFileSync("drizzle.config.json", JSON.stringify(config));
  return execFileSync(resolvePath("node_modules/.bin/drizzle-kit"), [command], { encoding: "utf8" });
}

function migrateToSchema(schemaName) {
  assert.match(runKit("generate", schemaName), /Your SQL migration file/);
  assert.match(runKit("migrate", schemaName), /migrations applied successfully/);
}

const database = drizzle(url);
migrateToSchema("initial_schema");
await database.insert(initialSchema.customers).values({ email: "ada@test", age: 36 });
await database.insert(initialSchema.bookings).values({ customerId: 1, price: 12 });

migrateToSchema("final_schema");
const rows = await database
  .select({ email: customers.email, price: bookings.price })
  .from(bookings)
  .innerJoin(customers, eq(customers.id, bookings.customerId));
assert.deepEqual(rows, [{ email: "ada@test", price: "12.00" }]);
assert.match(runKit("push", "final_schema"), /No changes detected/);

await database.execute("DROP INDEX paid_seats");
assert.match(runKit("push", "final_schema"), /Changes applied/);
await database.$client.end();

// Drizzle's catalog queries have no ORDER BY.
function sortProperties(key, value) {
  return value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort()) : value;
}

runKit("pull", "final_schema", "reflected");
const { tables, enums, sequences } = JSON.parse(readFileSync("reflected/meta/0000_snapshot.json"));
console.log(JSON.stringify({ tables, enums, sequences }, sortProperties, 1));
