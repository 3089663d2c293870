// Calls that overlap in one session, with the Node.js driver and Mongoose, and reads on followers.
const assert = require("node:assert/strict");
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
  const db = Object.fromEntries(["invoices", "ledger", "stock"].map(named));
  await firstCallsTogether(client, db);
  await laterCallsTogether(client, db);
  await followerReads(db);
}

main().finally(() => mongoose.disconnect());
