// Usage: node tests.js URI FUNCTION. Runs one function on a database with the tables of schema.sql.

import assert from "node:assert/strict";
import { once } from "node:events";
import pg from "pg";
import Cursor from "pg-cursor";

// node-postgres sends a Date in local time, with its offset.
process.env.TZ = "Europe/Berlin";

const ALL_SEATS = Array.from({ length: 100 }, (_, index) => ({ seat: index + 1 }));

const SAMPLE_ROW = {
  bool_value: true,
  int2_value: -32768,
  int4_value: 2147483647,
  int8_value: "-9223372036854775808",
  float8_value: -1.5e300,
  numeric_value: "-12345678901234567890.000000010",
  text_value: "Zürich 🚆 'a' \"b\", {c} \\",
  varchar_value: "NULL",
  char_value: "ab  ",
  bytea_value: Buffer.from([0, 255, 92]),
  date_value: new Date(2024, 1, 29),
  timestamp_value: new Date(2024, 6, 1, 2, 30, 0, 123),
  timestamptz_value: new Date("1969-12-31T23:59:59.500Z"),
  interval_value: "1 year 2 mons 3 days 04:05:06.5",
  uuid_value: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
  jsonb_value: { legs: [1, 2.5, null] },
};

async function waitForTakeover() {
  console.log("ready");
  await once(process.stdin, "data");
}

const functions = {
  async testValuesRoundTrip(client) {
    const values = Object.values(SAMPLE_ROW);
    const placeholders = values.map((_, index) => `$${index + 1}`);
    const insert = { name: "insert", text: `INSERT INTO samples VALUES (${placeholders}) RETURNING *` };
    const nulls = values.map(() => null);
    assert.deepEqual(Object.values((await client.query(insert, nulls)).rows[0]), nulls);
    const [row] = (await client.query(insert, values)).rows;
    assert.equal(row.interval_value.toISO(), "P1Y2M3DT4H5M6.5S");
    assert.deepEqual({ ...row, interval_value: SAMPLE_ROW.interval_value }, SAMPLE_ROW);

    for (const [column, value] of Object.entries({ ...SAMPLE_ROW, ...row })) {
      const query = `SELECT 1 FROM samples WHERE ${column} = $1 AND ${column} = ANY($2)`;
      assert.equal((await client.query(query, [value, [value, null]])).rowCount, 1, column);
    }
  },

  async testErrorsAndMultipleStatements(client, pool) {
    await assert.rejects(client.query("INSERT INTO bookings (seat) VALUES ($1)", [999]), {
      code: "23503",
      schema: "public",
      table: "bookings",
      constraint: "bookings_seat_fkey",
      detail: 'Key (seat)=(999) is not present in table "seats".',
    });
    await assert.rejects(client.query("SELECT * FROM seats WHERE seat = $1", ["aisle"]), {
      code: "22P02",
    });
    const results = await client.query("DELETE FROM seats WHERE seat > 90; TABLE seats");
    assert.deepEqual(
      results.map((result) => [result.command, result.rowCount]),
      [["DELETE", 10], ["SELECT", 90]],
    );
    const insert = "INSERT INTO bookings (seat) VALUES ($1)";
    await Promise.all(ALL_SEATS.slice(0, 50).map(({ seat }) => pool.query(insert, [seat])));
    assert.deepEqual((await pool.query("SELECT count(*) FROM bookings")).rows, [{ count: "50" }]);
  },

  async testCursorWithoutBegin(client) {
    const query = "SELECT seat, 100 / (50 - seat) FROM seats WHERE seat > $1";
    const closedCursor = client.query(new Cursor(query, [0]));
    assert.equal((await closedCursor.read(10)).length, 10);
    await closedCursor.close();

    const failingCursor = client.query(new Cursor(query, [0]));
    assert.equal((await failingCursor.read(10)).length, 10);
    await assert.rejects(failingCursor.read(100), { code: "22012" });

    const cursor = client.query(new Cursor(query, [90]));
    assert.equal((await cursor.read(10)).length, 10);
    assert.deepEqual(await cursor.read(10), []);
  },

  async runTakeoverTransaction(client) {
    const update = { name: "update", text: "UPDATE seats SET passenger = $1 WHERE seat = $2" };
    await client.query("BEGIN");
    await client.query("SELECT * FROM seats WHERE seat = $1 FOR UPDATE", [1]);
    await client.query(update, ["Ada", 2]);
    const cursor = client.query(new Cursor("SELECT seat FROM seats ORDER BY seat"));
    const firstRows = await cursor.read(10);
    await waitForTakeover();
    assert.deepEqual([...firstRows, ...(await cursor.read(1000))], ALL_SEATS);
    const { rows } = await client.query("SELECT passenger FROM seats WHERE seat = 2");
    assert.deepEqual(rows, [{ passenger: "Ada" }]);
    await client.query(update, ["Grace", 1]);
    await client.query("COMMIT");
  },

  // The implicit transaction stays open, because pg-cursor sends Sync only after the last row.
  async runTakeoverWithoutBegin(client) {
    const update = `UPDATE seats SET passenger = ($1::text[])[seat] WHERE seat <= 2 RETURNING seat`;
    const cursor = client.query(new Cursor(update, [["Grace", "Ada"]]));
    const firstRows = await cursor.read(1);
    await waitForTakeover();
    assert.deepEqual([...firstRows, ...(await cursor.read(10))], ALL_SEATS.slice(0, 2));
    await client.query("SELECT 1");
  },
};

const [connectionString, functionName] = process.argv.slice(2);
const pool = new pg.Pool({ connectionString });
const client = await pool.connect();
await functions[functionName](client, pool);
client.release();
await pool.end();
