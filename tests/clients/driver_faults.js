// Open bugs of the Node.js driver. Each case prints whether it succeeded.
const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const CONNECTIONS = 4;
const [name, uri, pid] = process.argv.slice(2);

function freeze() {
  process.kill(Number(pid), "SIGSTOP");
  while (!readFileSync(`/proc/${pid}/status`, "utf8").includes("(stopped)"));
}

const cases = {
  // The caller starts the member again.
  async crash() {
    const client = new MongoClient(uri, { monitorCommands: true });
    const notes = client.db("shop").collection("notes");
    let [ready, started] = [0, 0];
    const each = (work) => Promise.all(Array.from({ length: CONNECTIONS }, work));
    client.on("connectionReady", () => ++ready);
    while (ready < CONNECTIONS) await each(() => notes.insertOne({}));
    freeze();
    client.on("commandStarted", () => {
      if (++started === CONNECTIONS) process.kill(Number(pid), "SIGKILL");
    });
    const insert = (session) => notes.insertOne({}, { session });
    await each(() => client.withSession((session) => session.withTransaction(insert)));
  },

  async freeze() {
    const options = { monitorCommands: true, heartbeatFrequencyMS: 500, connectTimeoutMS: 1000 };
    const client = await MongoClient.connect(uri, options);
    const notes = client.db("shop").collection("notes");
    const frozen = once(client.once("commandStarted", freeze), "commandStarted");
    const thaw = async () => {
      await frozen;
      await new Promise((resolve) => {
        client.on("connectionPoolCleared", (event) => event.interruptInUseConnections && resolve());
      });
      await sleep(100);
      process.kill(Number(pid), "SIGCONT");
      await notes.findOne();
      await sleep(2000);
      throw new Error("the write has not ended");
    };
    await Promise.race([notes.insertOne({ text: "x".repeat(16_000_000) }), thaw()]);
  },

  async watch() {
    const client = await MongoClient.connect(uri);
    const notes = client.db("shop").collection("notes");
    const stream = notes.watch();
    await notes.insertOne({ _id: "first" });
    const early = await stream.tryNext();
    await notes.insertOne({ _id: "second" });
    const event = early ?? (await stream.next());
    if (event.documentKey._id !== "first") throw new Error("the stream missed a write");
  },

  async report() {
    const client = await MongoClient.connect(uri);
    const notes = client.db("shop").collection("notes");
    await notes.insertOne({});
    const session = client.startSession({ snapshot: true });
    const before = await notes.countDocuments({}, { session });
    await notes.insertOne({});
    if ((await notes.countDocuments({}, { session })) !== before) throw new Error("two snapshots");
  },
};

cases[name]()
  .then(() => "succeeded", String)
  .then((outcome) => process.stdout.write(outcome, () => process.exit()));
