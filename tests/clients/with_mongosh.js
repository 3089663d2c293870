// Invoicing and operating in mongosh, across a step-down.
/* global db, rs, Decimal128, sleep */
const assert = require("node:assert/strict");
const { checkTotals, invoice, totalsPipeline } = require(`${__dirname}/invoices.js`);

const COUNT = 60;
const shop = db.getSiblingDB("shop");

function primaryName() {
  return rs.status().members.find((member) => member.stateStr === "PRIMARY").name;
}

shop.invoices.createIndex({ number: 1 }, { unique: true });
const first = primaryName();
for (let number = 0; number < COUNT; number++) {
  if (number === COUNT / 2) rs.stepDown();
  shop.invoices.insertOne(invoice(number, Decimal128));
  shop.invoices.updateOne({ number }, { $set: { status: "paid" }, $inc: { payments: 1 } });
}
assert.notEqual(primaryName(), first);
checkTotals(shop.invoices.aggregate(totalsPipeline).toArray(), COUNT);

const indexes = [{ key: { firm: 1 }, name: "firm_1" }];
const { jobId } = shop.runCommand({
  createIndexes: "invoices",
  indexes,
  docsPerSecond: 1,
  wait: false,
});
const builds = () => db.currentOp({ "command.createIndexes": "invoices", jobId }).inprog;
while (builds().length === 0) sleep(10);
assert.match(builds()[0].msg, /^Index Build/);
db.adminCommand({ controlJob: jobId, action: "limit", docsPerSecond: 0 });
shop.invoices.createIndexes([{ firm: 1 }]);

const plan = shop.invoices.find({ firm: 1 }).explain("executionStats");
assert.equal(Number(plan.executionStats.totalDocsExamined), COUNT / 3);
shop.invoices.hideIndex("firm_1");
assert.equal(shop.invoices.getIndexes()[2].hidden, true);
assert.equal(shop.invoices.validate().valid, true);
assert.equal(shop.invoices.stats().count, COUNT);
assert.equal(Number(shop.stats().objects), COUNT);
rs.printSecondaryReplicationInfo();

rs.remove(first);
assert.equal(rs.conf().members.length, 2);
rs.add(first);
assert.equal(rs.conf().members.length, 3);
