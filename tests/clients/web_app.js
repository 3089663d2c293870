// A small web application, unchanged from how it would be written for MongoDB: Express, with its
// sessions in connect-mongo, drafts that expire, and invoices that are issued in transactions.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoStore } = require("connect-mongo");
const express = require("express");
const session = require("express-session");
const mongoose = require("mongoose");

const LIFE_SECONDS = 3;

const Draft = mongoose.model(
  "Draft",
  new mongoose.Schema({
    clerk: String,
    saved: { type: Date, default: Date.now, expires: LIFE_SECONDS },
  }),
);

const Firm = mongoose.model("Firm", new mongoose.Schema({ _id: String, issued: Number }));
const Invoice = mongoose.model(
  "Invoice",
  new mongoose.Schema({ number: { type: Number, unique: true }, total: Number }),
);
const Line = mongoose.model(
  "Line",
  new mongoose.Schema({ invoice: Number, amount: { type: Number, max: 1000 } }),
);

// The number, the invoice and its ledger lines commit together, or not at all.
function issue(total) {
  return mongoose.connection.transaction(async (session) => {
    const options = { session, upsert: true, returnDocument: "after" };
    const { issued } = await Firm.findByIdAndUpdate("acme", { $inc: { issued: 1 } }, options);
    await Invoice.create([{ number: issued, total }], { session });
    const lines = [-total, total].map((amount) => ({ invoice: issued, amount }));
    await Line.create(lines, { session, ordered: true });
  });
}

function application(client) {
  const app = express();
  const store = MongoStore.create({ client, dbName: "shop" });
  const cookie = { maxAge: LIFE_SECONDS * 1000 };
  const options = { rolling: true, resave: false, saveUninitialized: false };
  app.use(session({ store, cookie, secret: "for this test", ...options }));
  app.post("/login/:clerk", (request, response) => {
    request.session.clerk = request.params.clerk;
    response.end();
  });
  app.use((request, response, next) => (request.session.clerk ? next() : response.sendStatus(401)));
  app.post("/draft", async (request, response) => {
    const { clerk } = request.session;
    await Draft.updateOne({ clerk }, { saved: new Date() }, { upsert: true });
    response.end();
  });
  app.post("/invoice/:total", (request, response) =>
    issue(Number(request.params.total)).then(
      () => response.end(),
      (error) => response.sendStatus(error.name === "ValidationError" ? 400 : 500),
    ),
  );
  return app;
}

// Returns a function that posts as that clerk, and gives the status.
async function logIn(port, clerk) {
  const post = async (path, headers) => {
    const response = await fetch(`http://127.0.0.1:${port}${path}`, { method: "POST", headers });
    await response.text(); // The session is saved by the end of the reply.
    return response;
  };
  const cookie = (await post(`/login/${clerk}`)).headers.get("set-cookie").split(";")[0];
  return async (path) => (await post(path, { cookie })).status;
}

async function invoicing(port) {
  const post = await logIn(port, "issuer");
  const totals = Array.from({ length: 40 }, (_, i) => (i % 4 === 0 ? 5000 : i));
  const statuses = await Promise.all(totals.map((total) => post(`/invoice/${total}`)));
  assert.deepEqual(
    statuses,
    totals.map((total) => (total > 1000 ? 400 : 200)),
  );
  assert.deepEqual(
    await Invoice.distinct("number"),
    Array.from({ length: 30 }, (_, i) => i + 1),
  );
  const [{ sum, count }] = await Line.aggregate().group({
    _id: 0,
    sum: { $sum: "$amount" },
    count: { $sum: 1 },
  });
  assert.deepEqual([sum, count], [0, 60]);
}

async function expiry(port) {
  const sessions = mongoose.connection.collection("sessions");
  const [busy, idle] = [await logIn(port, "busy"), await logIn(port, "idle")];
  assert.equal(await idle("/draft"), 200);
  do {
    assert.equal(await busy("/draft"), 200);
    await sleep(100);
  } while ((await sessions.countDocuments()) > 1 || (await Draft.countDocuments()) > 1);

  assert.deepEqual(await Draft.distinct("clerk"), ["busy"]);
  assert.deepEqual([await busy("/draft"), await idle("/draft")], [200, 401]);
  assert.deepEqual(await Draft.diffIndexes(), { toDrop: [], toCreate: [] });
}

async function main() {
  await mongoose.connect(process.env.URI, { dbName: "shop" });
  await Promise.all([Draft, Firm, Invoice, Line].map((model) => model.init()));
  const server = application(mongoose.connection.getClient()).listen(0, "127.0.0.1");
  await once(server, "listening");
  try {
    await invoicing(server.address().port);
    await expiry(server.address().port);
  } finally {
    server.close();
  }
}

main().finally(() => mongoose.disconnect());
