// A small web application, unchanged from how it would be written for MongoDB: Express, with its
// sessions in connect-mongo, and drafts that expire.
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

async function scenario(port) {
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
  await Draft.init();
  const server = application(mongoose.connection.getClient()).listen(0, "127.0.0.1");
  await once(server, "listening");
  await scenario(server.address().port).finally(() => server.close());
}

main().finally(() => mongoose.disconnect());
