// Migrates with Sequelize, and prints the reflected schema. See test_migration_tools.py.
import assert from "node:assert/strict";
import { DataTypes, Op, Sequelize } from "sequelize";

const sequelize = new Sequelize(process.argv[2], { logging: false, timezone: "+05:30" });
const schema = sequelize.getQueryInterface();

const Customer = sequelize.define(
  "customer",
  {
    email: { type: DataTypes.STRING(200), allowNull: false, comment: "For tickets" },
    preferences: { type: DataTypes.JSONB, defaultValue: { window: true, coach: 1 } },
  },
  { timestamps: false, indexes: [{ unique: true, fields: ["email"] }] },
);
const Booking = sequelize.define(
  "booking",
  {
    price: { type: DataTypes.DECIMAL(10, 2), allowNull: false, defaultValue: 0 },
    reference: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4 },
    seat: { type: DataTypes.SMALLINT, defaultValue: -1 },
    isPaid: { type: DataTypes.BOOLEAN, defaultValue: false },
    note: { type: DataTypes.TEXT, defaultValue: "none" },
    tags: { type: DataTypes.ARRAY(DataTypes.TEXT), defaultValue: [] },
    state: { type: DataTypes.ENUM("held", "sold"), defaultValue: "held" },
  },
  { updatedAt: false, indexes: [{ fields: ["seat"], where: { seat: { [Op.gt]: 0 } } }] },
);
Booking.belongsTo(Customer, { onDelete: "CASCADE" });

async function reflectSchema() {
  const tables = {};
  for (const name of (await schema.showAllTables()).sort()) {
    const constraints = await schema.showConstraint(name);
    tables[name] = {
      columns: Object.entries(await schema.describeTable(name)).sort(),
      indexes: await schema.showIndex(name),
      foreignKeys: await schema.getForeignKeyReferencesForTable(name),
      // The name of a NOT NULL constraint starts with two OIDs.
      constraints: constraints
        .map((row) => `${row.constraintType} ${row.constraintName.replace(/^\d+_\d+_/, "")}`)
        .sort(),
    };
  }
  return tables;
}

await sequelize.authenticate();
const id = { type: DataTypes.INTEGER, primaryKey: true, autoIncrement: true };
await schema.createTable("clients", { id, address: DataTypes.STRING(50), age: DataTypes.INTEGER });
await schema.createTable("bookings", {
  id,
  customerId: DataTypes.INTEGER,
  price: DataTypes.INTEGER,
  createdAt: { type: DataTypes.DATE, defaultValue: Sequelize.fn("now") },
});
await schema.bulkInsert("clients", [{ address: "ada@test", age: 36 }]);
await schema.bulkInsert("bookings", [{ customerId: 1, price: 12 }]);

await sequelize.transaction(async (transaction) => {
  await schema.renameTable("clients", "customers", { transaction });
  await schema.renameColumn("customers", "address", "email", { transaction });
  await schema.removeColumn("customers", "age", { transaction });
  await schema.changeColumn("bookings", "price", DataTypes.DECIMAL(10, 2), { transaction });
  const where = { price: { [Op.gte]: 0 } };
  await schema.addConstraint("bookings", { type: "check", fields: ["price"], where, transaction });
});
await sequelize.sync({ alter: true });
const booking = await Booking.findOne({ include: Customer });
assert.deepEqual([booking.customer.email, booking.price, booking.seat], ["ada@test", "12.00", -1]);
assert.equal((await Customer.findCreateFind({ where: { email: "grace@test" } }))[0].id, 2);

// Sequelize has no diff: sync() creates what is missing, and `alter` rewrites every column.
const reflectedSchema = await reflectSchema();
const statements = [];
await sequelize.sync({ logging: (statement) => statements.push(statement) });
assert.deepEqual(statements.filter((statement) => !statement.includes(": SELECT ")), []);
await sequelize.sync({ alter: true });
assert.deepEqual(await reflectSchema(), reflectedSchema);
console.log(JSON.stringify(reflectedSchema, null, 1));

await schema.dropAllTables();
assert.deepEqual(await schema.showAllTables(), []);
await sequelize.close();
