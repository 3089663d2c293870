// What the JavaScript scenarios share: the invoices, and the totals that they must add up to.
const assert = require("node:assert/strict");

const FIRMS = 3;
const BEFORE_AND_AFTER = 30;

function money(cents) {
  return `${Math.floor(cents / 100)}.${String(cents % 100).padStart(2, "0")}`;
}

const cents = (number) => 1999 + number * 7;

function invoice(number, decimal) {
  const lines = [{ item: "Zürich → 東京", price: decimal(money(cents(number))) }];
  return { number, firm: number % FIRMS, status: "open", payments: 0, lines };
}

// Yields invoice numbers until a second member has taken inserts for a while. The test that runs
// the scenario kills the first once it reads "under way". `client` must monitor its commands.
function* numbersAcrossFailover(client) {
  const primaries = new Set();
  client.on("commandSucceeded", (event) => {
    if (event.commandName === "insert") primaries.add(event.address);
  });
  for (let number = 0, left = BEFORE_AND_AFTER; left > 0; number++) {
    if (number === BEFORE_AND_AFTER) console.log("under way");
    yield number;
    if (number >= BEFORE_AND_AFTER && primaries.size > 1) left--;
  }
}

// The driver does not retry a write if its monitor sees the primary die before the write's own
// connection does, whatever the server. It then throws a network error without a label, and the
// application must look. Any other error fails the scenario.
async function writeOnce(write, tookEffect) {
  try {
    await write();
  } catch (error) {
    if (error.name !== "MongoNetworkError" || error.errorLabels.length > 0) throw error;
    if (!(await tookEffect())) await write();
  }
}

const totalsPipeline = [
  { $match: { status: "paid" } },
  { $unwind: "$lines" },
  { $group: { _id: "$firm", total: { $sum: "$lines.price" }, payments: { $sum: "$payments" } } },
  { $sort: { _id: 1 } },
];

// Each of `count` invoices must have been issued once and paid once.
function checkTotals(rows, count) {
  const expected = Array.from({ length: FIRMS }, () => ({ cents: 0, payments: 0 }));
  for (let number = 0; number < count; number++) {
    expected[number % FIRMS].cents += cents(number);
    expected[number % FIRMS].payments++;
  }
  assert.equal(
    JSON.stringify(rows.map((row) => [row.total.toString(), row.payments])),
    JSON.stringify(expected.map((firm) => [money(firm.cents), firm.payments])),
  );
}

module.exports = { checkTotals, invoice, numbersAcrossFailover, totalsPipeline, writeOnce };
