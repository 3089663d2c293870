// Reads on a follower that has lost its leader. A line of input says when it has been cut off.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { setTimeout } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const { URI, CUT_OFF } = process.env;
const times = (length, task) => Array.from({ length }, task);
const stock = (client) => client.db("shop").collection("stock");

// These hear of a change only through a refusal, like a serverless function that was frozen.
const POLLING = {
  serverMonitoringMode: "poll",
  heartbeatFrequencyMS: 600_000,
  readPreference: "secondary",
  localThresholdMS: 600_000,
};
const POOLS = [{}, { maxPoolSize: 1 }, { maxPoolSize: 3, retryReads: false }];

async function connect(pool) {
  const client = new MongoClient(URI, { ...POLLING, ...pool });
  const known = new Set();
  client.on("serverHeartbeatSucceeded", (event) => known.add(event.connectionId));
  await client.connect();
  while (!known.has(CUT_OFF)) await once(client, "serverHeartbeatSucceeded");
  return client;
}

const DIRECT = `mongodb://${CUT_OFF}/?directConnection=true&readPreference=secondary`;
const connectDirectly = () => MongoClient.connect(`${DIRECT}&readConcernLevel=available`);

async function readDirectly() {
  const waiting = await connectDirectly();
  while (
    !(await stock(waiting)
      .findOne()
      .catch(() => null))
  )
    await setTimeout(100);
  assert.equal((await stock(await connectDirectly()).findOne()).sold, 0);
  const statistics = { dbStats: 1, readConcern: { level: "available" } };
  assert.equal((await waiting.db("shop").command(statistics)).objects, 1);
  await assert.rejects(stock(await MongoClient.connect(DIRECT)).findOne(), { code: 13436 });
}

async function readOwnWrite(client, sold) {
  await stock(client).updateOne({}, { $set: { sold } });
  for (const read of await Promise.allSettled(times(100, () => stock(client).findOne()))) {
    if (read.status === "fulfilled") assert.equal(read.value.sold, sold);
  }
}

async function main() {
  const clients = await Promise.all(POOLS.map(connect));
  console.log("connected");
  await once(process.stdin, "data");
  await readDirectly();
  for (const [index, client] of clients.entries()) await readOwnWrite(client, index + 1);
}

main().then(() => process.exit(0));
