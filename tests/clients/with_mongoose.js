// Invoicing with Mongoose, across the loss of the primary.
const assert = require("node:assert/strict");
const mongoose = require("mongoose");
const {
  checkTotals,
  invoice,
  numbersAcrossFailover,
  totalsPipeline,
  writeOnce,
} = require("./invoices.js");

const Firm = mongoose.model("Firm", new mongoose.Schema({ _id: Number, name: String }));
const schema = new mongoose.Schema(
  {
    number: { type: Number, unique: true },
    firm: { type: Number, ref: "Firm" },
    status: { type: String, enum: ["open", "paid"] },
    payments: Number,
    lines: [{ item: String, price: mongoose.Schema.Types.Decimal128 }],
  },
  { timestamps: true, optimisticConcurrency: true },
);
const Invoice = mongoose.model("Invoice", schema.index({ firm: 1, status: 1 }));

async function main() {
  await mongoose.connect(process.env.URI, { dbName: "shop", monitorCommands: true });
  await Promise.all([Firm.init(), Invoice.init()]);
  await Firm.insertMany([0, 1, 2].map((id) => ({ _id: id, name: `Firm ${id}` })));

  let count = 0;
  for (const number of numbersAcrossFailover(mongoose.connection.getClient())) {
    const issue = () => Invoice.create(invoice(number, String));
    await writeOnce(issue, () => Invoice.exists({ number }));
    const pay = async () => {
      const due = await Invoice.findOne({ number }).populate("firm").orFail();
      assert.equal(due.firm.name, `Firm ${number % 3}`);
      await due.set("status", "paid").$inc("payments", 1).save();
    };
    await writeOnce(pay, () => Invoice.exists({ number, status: "paid" }));
    count++;
  }

  await assert.rejects(Invoice.create({ number: 0 }), { code: 11000 });
  assert.deepEqual(await Invoice.diffIndexes(), { toDrop: [], toCreate: [] });
  assert.equal(await Invoice.countDocuments({ status: "paid" }), count);
  checkTotals(await Invoice.aggregate(totalsPipeline), count);
}

main().finally(() => mongoose.disconnect());
