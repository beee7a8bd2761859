// Migrates with Knex, and prints the reflected schema. See test_migration_tools.py.
import assert from "node:assert/strict";
import createKnex from "knex";

const migrations = {
  "1_create_tables": {
    async up(knex) {
      await knex.schema.createTable("clients", (table) => {
        table.increments();
        table.string("address", 50);
        table.integer("age").checkPositive();
      });
      await knex.schema.createTable("bookings", (table) => {
        table.comment("One seat each");
        table.bigIncrements();
        table.uuid("reference").notNullable().defaultTo(knex.fn.uuid()).unique();
        table.integer("customer_id").notNullable().index();
        table.integer("price").notNullable().defaultTo(0).comment("In euros");
        table.smallint("seat").defaultTo(-1);
        table.enu("class", ["first", "second"]).defaultTo("second");
        table.boolean("is_paid").defaultTo(false);
        table.double("weight").defaultTo(1.5);
        table.specificType("tags", "text[]").defaultTo("{}");
        table.date("travel_date").defaultTo("2030-1-2");
        table.datetime("paid_at", { precision: 3, useTz: false });
        table.binary("ticket");
        table.timestamps(true, true);
      });
    },
    down: (knex) => knex.schema.dropTable("bookings").dropTable("clients"),
  },
  "2_change_tables": {
    async up(knex) {
      await knex.schema.renameTable("clients", "customers");
      await knex.schema.alterTable("customers", (table) => table.renameColumn("address", "email"));
      await knex.schema.alterTable("customers", (table) => {
        table.string("email", 200).notNullable().unique().alter();
        table.jsonb("preferences").notNullable().defaultTo({ window: true, coach: 1 });
        table.dropColumn("age");
      });
      await knex.schema.alterTable("bookings", (table) => {
        table.decimal("price", 10, 2).notNullable().defaultTo(0).alter();
        table.foreign("customer_id").references("customers.id").onDelete("CASCADE");
        table.enu("state", ["held", "sold"], { useNative: true, enumName: "booking_state" });
      });
    },
    async down(knex) {
      await knex.schema.alterTable("bookings", (table) => table.dropForeign("customer_id"));
      await knex.schema.renameTable("customers", "clients");
    },
  },
};

const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};
const knex = createKnex({ client: "pg", connection: process.argv[2], migrations: { migrationSource } });

await knex.migrate.up();
const [{ id }] = await knex("clients").insert({ address: "ada@test", age: 36 }, ["id"]);
await knex("bookings").insert({ customer_id: id, price: 12 });
assert.deepEqual(await knex.migrate.latest(), [2, ["2_change_tables"]]);
assert.deepEqual(
  await knex("bookings").join("customers", "customers.id", "customer_id").select("email", "price"),
  [{ email: "ada@test", price: "12.00" }],
);
assert.deepEqual((await knex.migrate.latest())[1], []);

assert.equal(await knex.schema.hasColumn("customers", "email"), true);
assert.equal(await knex.schema.hasColumn("customers", "age"), false);
for (const name of ["customers", "bookings"]) {
  console.log(JSON.stringify(Object.entries(await knex(name).columnInfo()).sort(), null, 1));
}

await knex.migrate.rollback({}, true);
assert.equal(await knex.schema.hasTable("bookings"), false);
await knex.destroy();
