// Migrates with TypeORM, and prints the reflected schema. See test_migration_tools.py.
import assert from "node:assert/strict";
import { DataSource, EntitySchema } from "typeorm";

const initialCustomer = {
  name: "Customer",
  tableName: "customers",
  columns: {
    id: { type: "int", primary: true, generated: true },
    email: { type: "varchar", length: 200, nullable: true },
    age: { type: "int", nullable: true },
  },
};
const initialBooking = {
  name: "Booking",
  tableName: "bookings",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    customerId: { type: "int" },
    price: { type: "numeric", precision: 6, scale: 1, default: 9 },
  },
};
const finalCustomer = {
  ...initialCustomer,
  columns: {
    id: initialCustomer.columns.id,
    email: { type: "varchar", length: 200, unique: true, comment: "For tickets" },
    preferences: { type: "jsonb", default: { window: true, coach: 1 } },
    tags: { type: "text", array: true, default: [] },
  },
};
const finalBooking = {
  ...initialBooking,
  columns: {
    ...initialBooking.columns,
    price: { type: "numeric", precision: 10, scale: 2, default: 9 },
    number: { type: "bigint", generated: "identity" },
    seat: { type: "smallint", default: -1 },
    nextSeat: { type: "int", generatedType: "STORED", asExpression: "seat + 1" },
    class: { type: "char", length: 1, default: "B" },
    note: { type: "varchar", default: "" },
    isPaid: { type: "boolean", default: false },
    weight: { type: "double precision", default: -1.5 },
    departure: { type: "time", default: "08:00:00" },
    paidAt: { type: "timestamptz", precision: 3, nullable: true },
    createdAt: { type: "timestamp", createDate: true },
    updatedAt: { type: "timestamptz", default: () => "CURRENT_TIMESTAMP" },
    state: { type: "enum", enum: ["held", "sold"], default: "held" },
  },
  relations: { customer: { type: "many-to-one", target: "Customer", onDelete: "CASCADE" } },
  indices: [{ columns: ["customerId"] }, { columns: ["seat"], unique: true, where: "seat > 0" }],
  uniques: [{ columns: ["customerId", "number"] }],
  checks: [{ expression: "seat < 100" }],
};

function openDataSource(schemas, migrations = []) {
  const entities = schemas.map((schema) => new EntitySchema(schema));
  return new DataSource({ type: "postgres", url: process.argv[2], entities, migrations }).initialize();
}

// Does what `typeorm migration:generate` does, without a file.
async function generateMigration(name, schemas) {
  const source = await openDataSource(schemas);
  const { upQueries, downQueries } = await source.driver.createSchemaBuilder().log();
  await source.destroy();
  const createStep = (queries) => async (runner) => {
    for (const { query, parameters } of queries) await runner.query(query, parameters);
  };
  return class {
    name = name;
    up = createStep(upQueries);
    down = createStep(downQueries.reverse());
  };
}

// TypeORM's catalog queries have no ORDER BY.
function sortArray(key, value) {
  const compareNames = (left, right) => `${left.name ?? left}`.localeCompare(right.name ?? right);
  return Array.isArray(value) ? [...value].sort(compareNames) : value;
}

const initialSchemas = [initialCustomer, initialBooking];
const migrations = [await generateMigration("CreateTables1700000000001", initialSchemas)];
let source = await openDataSource(initialSchemas, migrations);
await source.runMigrations();
const { id } = await source.manager.save("Customer", { email: "ada@test", age: 36 });
await source.manager.save("Booking", { customerId: id, price: 12.5 });
await source.destroy();

const finalSchemas = [finalCustomer, finalBooking];
migrations.push(await generateMigration("ChangeTables1700000000002", finalSchemas));
source = await openDataSource(finalSchemas, migrations);
assert.equal((await source.runMigrations()).length, 1);
const [booking] = await source.manager.find("Booking", { relations: { customer: true }, take: 1 });
assert.deepEqual([booking.customer.email, booking.price, booking.seat], ["ada@test", "12.50", -1]);
assert.deepEqual(await source.runMigrations(), []);
assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);

const runner = source.createQueryRunner();
const tables = await runner.getTables(["customers", "bookings"]);
console.log(JSON.stringify(tables, sortArray, 1));

await source.undoLastMigration();
assert.equal(await runner.hasColumn("customers", "age"), true);
await source.dropDatabase();
assert.equal(await runner.hasTable("bookings"), false);
await source.destroy();
