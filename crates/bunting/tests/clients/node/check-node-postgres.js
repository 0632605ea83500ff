// Exercises node-postgres against the server in DATABASE_URL.
"use strict";

const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Readable } = require("node:stream");
const { text } = require("node:stream/consumers");
const { pipeline } = require("node:stream/promises");
const { setTimeout } = require("node:timers/promises");
const { Client, Pool } = require("pg");
const copyStreams = require("pg-copy-streams");

const connectionString = process.env.DATABASE_URL;
const QUERY_CANCELED = "57014";

async function checkCopy(client) {
  const lines = Array.from({ length: 10000 }, (_, index) => `${index}\tname ${index} é\n`);
  await client.query("CREATE TABLE items (id int PRIMARY KEY, name text)");
  await pipeline(Readable.from(lines), client.query(copyStreams.from("COPY items FROM STDIN")));
  const output = client.query(copyStreams.to("COPY (TABLE items ORDER BY id) TO STDOUT"));
  assert.equal(await text(output), lines.join(""));
}

async function checkConcurrentInserts(pool) {
  const insertItem = (_, index) =>
    pool.query({ name: "insert", text: "INSERT INTO items VALUES ($1)", values: [-1 - index] });
  await Promise.all(Array.from({ length: 100 }, insertItem));
}

async function checkNotification(client, pool) {
  await client.query("LISTEN events");
  const received = once(client, "notification");
  await pool.query("NOTIFY events, 'loaded'");
  assert.equal((await received)[0].payload, "loaded");
}

async function checkCancel(client, pool) {
  const rejection = assert.rejects(client.query("SELECT pg_sleep(60)"), { code: QUERY_CANCELED });
  const query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
  while ((await pool.query(query)).rowCount === 0) {
    await setTimeout(10);
  }
  // Sends the protocol's cancel request on a new connection.
  new Client({ connectionString }).cancel(client, client.activeQuery);
  await rejection;
  assert.deepEqual((await client.query("SELECT 1 AS one")).rows, [{ one: 1 }]);
}

async function main() {
  const pool = new Pool({ connectionString });
  const client = await pool.connect();
  await checkCopy(client);
  await checkConcurrentInserts(pool);
  await checkNotification(client, pool);
  await checkCancel(client, pool);
  client.release();
  await pool.end();
}

main();
