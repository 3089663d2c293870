// Invoicing with the Node.js driver, across the loss of the primary.
const assert = require("node:assert/strict");
const { Decimal128, MongoClient } = require("mongodb");
const {
  checkTotals,
  invoice,
  numbersAcrossFailover,
  totalsPipeline,
  writeOnce,
} = require("./invoices.js");

async function main(client) {
  const invoices = client.db("shop").collection("invoices");
  await invoices.createIndex({ number: 1 }, { unique: true });

  let count = 0;
  for (const number of numbersAcrossFailover(client)) {
    const issue = () => invoices.insertOne(invoice(number, Decimal128.fromString));
    await writeOnce(issue, () => invoices.findOne({ number }));
    const pay = async () => {
      const payment = { $set: { status: "paid" }, $inc: { payments: 1 } };
      const before = await invoices.findOneAndUpdate({ number }, payment);
      assert.equal(before.payments, 0);
    };
    await writeOnce(pay, () => invoices.findOne({ number, status: "paid" }));
    count++;
  }

  await assert.rejects(invoices.insertOne({ number: 0 }), { code: 11000, keyValue: { number: 0 } });
  await invoices.createIndex({ firm: 1, number: -1 });
  const archived = await invoices.bulkWrite([
    { updateMany: { filter: { number: { $lt: 10 } }, update: { $set: { archived: true } } } },
    { deleteOne: { filter: { status: "open" } } },
  ]);
  assert.deepEqual([archived.modifiedCount, archived.deletedCount], [10, 0]);
  const onFollower = { readPreference: "secondary" };
  assert.equal((await invoices.find({}, onFollower).batchSize(7).toArray()).length, count);
  checkTotals(await invoices.aggregate(totalsPipeline, onFollower).toArray(), count);
}

const client = new MongoClient(process.env.URI, { monitorCommands: true });
main(client).finally(() => client.close());
