// Usage: run-sessions.js STEPS_FILE
// Runs the steps that pooled_sessions.rs generates, and prints one result for each.
"use strict";

const { createHash } = require("node:crypto");
const { readFileSync } = require("node:fs");
const { Readable } = require("node:stream");
const { pipeline } = require("node:stream/promises");
const { Client, DatabaseError } = require("pg");
const copyStreams = require("pg-copy-streams");

const sessions = new Map();

async function runQuery(client, query) {
  const results = [await client.query(query)].flat();
  return results.map(({ command, rows }) => [command, rows]);
}

async function runStep({ session, action, url, sql: text, parameters, keys }) {
  const client = sessions.get(session);
  switch (action) {
    case "connect":
      await client?.end();
      sessions.set(session, new Client({ connectionString: url }));
      await sessions.get(session).connect();
      return null;
    case "simple":
      return runQuery(client, text);
    case "prepared": {
      const name = createHash("sha1").update(text).digest("hex");
      return runQuery(client, { name, text, values: parameters });
    }
    case "pipeline": {
      const results = [];
      for (const values of parameters) {
        results.push(await runQuery(client, { text, values }));
      }
      return results;
    }
    case "copy": {
      const lines = Readable.from(keys.map((key) => `${key}\t${"x".repeat(1000)}\n`));
      await pipeline(lines, client.query(copyStreams.from("COPY items FROM STDIN")));
      return null;
    }
  }
}

async function main() {
  for (const step of JSON.parse(readFileSync(process.argv[2]))) {
    try {
      process.stdout.write(`${JSON.stringify(await runStep(step))}\n`);
    } catch (error) {
      if (!(error instanceof DatabaseError)) {
        throw error;
      }
      process.stdout.write(`error ${error.code}\n`);
    }
  }
  await Promise.all([...sessions.values()].map((client) => client.end()));
}

main();
