// Usage: node job_queues.js URI FUNCTION. Where the primary is to be killed, a function prints
// "ready" and reads a line.

import assert from "node:assert/strict";
import { once } from "node:events";
import { Logger, run } from "graphile-worker";
import { Kysely, Migrator, PostgresDialect, sql } from "kysely";
import pg from "pg";
import PgBoss from "pg-boss";

const [connectionString, functionName] = process.argv.slice(2);
const JOB_NUMBERS = [1, 2, 3];

async function killPrimary() {
  console.log("ready");
  await once(process.stdin, "data");
}

// Returns a job handler that kills the primary, and a promise of the handled job numbers.
function createJobHandler() {
  const numbers = [];
  let resolve;
  const handledNumbers = new Promise((callback) => (resolve = callback));
  async function handleJob({ number }) {
    await killPrimary();
    if (numbers.push(number) === JOB_NUMBERS.length) resolve(numbers);
  }
  return { handleJob, handledNumbers };
}

const functions = {
  async runPgBoss(pool) {
    const { handleJob, handledNumbers } = createJobHandler();
    const boss = await new PgBoss(connectionString).start();
    await boss.createQueue("tickets");
    await boss.work("tickets", { pollingIntervalSeconds: 0.5 }, ([job]) => handleJob(job.data));
    for (const number of JOB_NUMBERS) await boss.send("tickets", { number });
    assert.deepEqual(await handledNumbers, JOB_NUMBERS);
    await boss.maintain();
    await boss.stop();
    const { rows } = await pool.query("SELECT DISTINCT state, retry_count FROM pgboss.job");
    assert.deepEqual(rows, [{ state: "completed", retry_count: 0 }]);
  },

  async runGraphileWorker(pool) {
    const { handleJob, handledNumbers } = createJobHandler();
    const runner = await run({
      connectionString,
      taskList: { ticket: handleJob },
      pollInterval: 600_000, // Only a notification starts the first job in time.
      logger: new Logger(() => (level, message) => assert.notEqual(level, "error", message)),
    });
    for (const number of JOB_NUMBERS) await runner.addJob("ticket", { number });
    assert.deepEqual(await handledNumbers, JOB_NUMBERS);
    await runner.stop();
    while ((await pool.query("TABLE graphile_worker.jobs")).rowCount > 0);
  },

  async runKyselyMigrator(pool) {
    const db = new Kysely({ dialect: new PostgresDialect({ pool }) });
    const migrations = {};
    for (const name of ["coaches", "seats", "trains"]) {
      migrations[name] = {
        async up(transaction) {
          await sql`CREATE TABLE ${sql.id(name)} (id serial PRIMARY KEY)`.execute(transaction);
          await killPrimary();
        },
      };
    }
    const provider = { getMigrations: async () => migrations };
    assert.ifError((await new Migrator({ db, provider }).migrateToLatest()).error);
    const names = (await db.introspection.getTables()).map((table) => table.name);
    assert.deepEqual(names, Object.keys(migrations));
  },
};

await functions[functionName](new pg.Pool({ connectionString }));
process.exit(0);
