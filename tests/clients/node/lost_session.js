// Usage: node lost_session.js URI. One of the programs of test_rollback_code.py.

import { once } from "node:events";
import pg from "pg";

const client = new pg.Client(process.argv[2]);
await client.connect();
await client.query("BEGIN; SELECT * FROM seats FOR SHARE");
console.log("ready");
await once(process.stdin, "data");
await client.query("COMMIT").catch((error) => console.log(error.code));
await client.end();
