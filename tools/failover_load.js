// The load of failover_load.py, through the Node.js driver with default options.
const { MongoClient } = require("mongodb");
const { setTimeout: sleep } = require("timers/promises");

const now = () => (performance.timeOrigin + performance.now()) / 1000;
const report = (...fields) => console.log(JSON.stringify(fields));

async function main(uri, rate) {
  const client = new MongoClient(uri);
  client.on("topologyDescriptionChanged", ({ newDescription }) => {
    report("known", [...newDescription.servers.values()].filter((each) => each.isReadable).length);
  });
  const notes = (await client.connect()).db("failover").collection("notes");
  const requests = Object.entries({
    insert: () => notes.insertOne({ text: "x".repeat(200) }),
    updateMany: () => notes.updateMany({ _id: 0 }, { $inc: { n: 1 } }),
    "leader read": () => notes.findOne({ _id: 0 }),
    "follower read": () => notes.findOne({ _id: 0 }, { readPreference: "secondaryPreferred" }),
  });
  for (let number = 0, due = now(); ; number++) {
    const [kind, request] = requests[number % requests.length];
    const began = now();
    request().then(
      () => report(kind, began, now(), null),
      (error) => report(kind, began, now(), `${error.name}: ${error.message}`),
    );
    due = Math.max(due + 1 / rate, now() - 0.05);
    await sleep(Math.max(0, (due - now()) * 1000));
  }
}

main(process.argv[2], Number(process.argv[3]));
