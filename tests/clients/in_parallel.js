// Calls that overlap in one session, with the Node.js driver and Mongoose, and reads on followers.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const STARTED_TWICE = 117;
const range = (length) => Array.from({ length }, (_, i) => i);

mongoose.set("transactionAsyncLocalStorage", true);
const Entry = mongoose.model("Entry", new mongoose.Schema({ invoice: Number }));

// Each is marked as the transaction's start, unless it had to wait for a connection.
async function firstCallsTogether(client, db) {
  const commits = async (transaction) => {
    const error = await transaction.then(() => null).catch((failure) => failure);
    if (error) assert.equal(error.code, STARTED_TWICE);
    return error ? 0 : 1;
  };
  for (const invoice of range(10)) {
    const both = (session) =>
      Promise.all([db.invoices, db.ledger].map((each) => each.insertOne({ invoice }, { session })));
    const stored = await commits(client.withSession((session) => session.withTransaction(both)));
    for (const each of [db.invoices, db.ledger]) {
      assert.equal((await each.deleteMany({ invoice })).deletedCount, stored);
    }
    const create = () => Entry.create([{ invoice }, { invoice }]);
    const created = await commits(mongoose.connection.transaction(create));
    assert.equal(await Entry.countDocuments({ invoice }), 2 * created);
  }
}

async function laterCallsTogether(client, db) {
  await db.stock.insertOne({ _id: 1, sold: 0 });
  for (const invoice of range(10)) {
    const sell = async (session) => {
      await db.invoices.insertOne({ invoice }, { session });
      const line = async () => {
        await db.ledger.insertOne({ invoice }, { session });
        await db.stock.updateOne({ _id: 1 }, { $inc: { sold: 1 } }, { session });
      };
      await Promise.all(range(10).map(line));
    };
    await client.withSession((session) => session.withTransaction(sell));
  }
  assert.equal(await db.ledger.countDocuments(), 100);
  assert.equal((await db.stock.findOne()).sold, 100);
}

// One branch meets a conflict while the other has yet to send its write.
async function conflictInOneBranch(client, db) {
  await db.totals.insertMany(["firm", "all"].map((_id) => ({ _id, n: 0 })));
  const increment = (_id, session) => db.totals.updateOne({ _id }, { $inc: { n: 1 } }, { session });
  const branches = [];
  const sell = async (session) => {
    await db.totals.findOne({}, { session });
    if (branches.length === 0) await db.totals.updateOne({ _id: "firm" }, { $set: { other: 1 } });
    branches.push(sleep(200).then(() => increment("all", session)));
    await Promise.all([increment("firm", session), branches.at(-1)]);
  };
  await client.withSession((session) => session.withTransaction(sell));
  await Promise.allSettled(branches);
  assert.deepEqual(await db.totals.distinct("n"), [1]);
}

async function equalWritesTogether(client, db) {
  await db.totals.insertOne({ _id: "equal", n: 0 });
  await client.withSession(async (session) => {
    const increment = () => db.totals.updateOne({ _id: "equal" }, { $inc: { n: 1 } }, { session });
    const results = await Promise.allSettled(range(10).map(increment));
    const acknowledged = results.filter((each) => each.status === "fulfilled").length;
    assert.equal((await db.totals.findOne({ _id: "equal" })).n, acknowledged);
  });
}

async function followerReads(db) {
  for (const sold of range(200)) {
    await db.stock.updateOne({ _id: 1 }, { $set: { sold } });
    assert.equal((await db.stock.findOne({}, { readPreference: "secondary" })).sold, sold);
  }
}

async function main() {
  await mongoose.connect(process.env.URI, { dbName: "shop" });
  await Entry.init();
  const client = mongoose.connection.getClient();
  const named = (name) => [name, client.db("shop").collection(name)];
  const db = Object.fromEntries(["invoices", "ledger", "stock", "totals"].map(named));
  await firstCallsTogether(client, db);
  await laterCallsTogether(client, db);
  await conflictInOneBranch(client, db);
  await equalWritesTogether(client, db);
  await followerReads(db);
}

main().finally(() => mongoose.disconnect());
