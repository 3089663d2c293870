// Pairs of programs that need different answers to the same commands. The first of each meets a bug
// of the driver, and the second is sound. It fails once the driver's commands tell them apart.
const assert = require("node:assert");
const { once } = require("node:events");
const { BSON, MongoClient } = require("mongodb");

const [name, uri] = process.argv.slice(2);

// The commands of a program, with its session ids numbered and its cluster times blanked.
async function record(program, options = {}) {
  const client = await MongoClient.connect(uri, { monitorCommands: true, ...options });
  const [commands, sessions] = [[], []];
  client.on("commandStarted", ({ command }) => {
    const blank = (key, value) => {
      if (key !== "lsid") return /clusterTime$/i.test(key) && value.$timestamp ? "time" : value;
      const id = JSON.stringify(value);
      return sessions.includes(id) ? sessions.indexOf(id) : sessions.push(id) - 1;
    };
    commands.push(BSON.EJSON.stringify(command, blank));
  });
  await program(client, client.db("shop").collection("notes"));
  const sent = [...commands];
  await client.db("shop").dropDatabase();
  await client.close();
  return sent;
}

const debitTwice = async (notes, session) => {
  await notes.insertOne({ _id: "debit" }, { session });
  await notes.insertOne({ _id: "debit" }, { session });
};
const readTwice = (options) => async (client, notes) => {
  const session = client.startSession(options);
  await notes.findOne({}, { session });
  await notes.findOne({}, { session });
};

const cases = {
  // KB442. The last insert must fail in the first, and be stored in the second.
  "late branch": async () => [
    await record(async (client, notes) => {
      const session = client.startSession();
      const slowCall = Promise.withResolvers();
      let branch;
      const work = () => {
        branch = slowCall.promise.then(() => notes.insertOne({ _id: "last" }, { session }));
        return Promise.all([debitTwice(notes, session), branch]);
      };
      await session.withTransaction(work).catch(slowCall.resolve);
      await branch;
    }),
    await record(async (client, notes) => {
      const session = client.startSession();
      await session
        .withTransaction(() => debitTwice(notes, session))
        .catch(() => notes.insertOne({ _id: "last" }, { session }));
    }),
  ],

  // KB443. If a write commits between the reads' arrivals, only the second program must see it.
  "first reads": async () => {
    const read = (notes, session) => notes.findOne({}, { session });
    const inSnapshot = (client, work) => client.withSession({ snapshot: true }, work);
    const together = (client, notes) =>
      inSnapshot(client, (session) => Promise.all([read(notes, session), read(notes, session)]));
    const inTurn = async (client, notes) => {
      await inSnapshot(client, (session) => read(notes, session));
      await inSnapshot(client, (session) => read(notes, session));
    };
    const onUsedConnections = async (program) => {
      const commands = await record(
        async (client, notes) => {
          const used = new Set();
          client.on("commandSucceeded", (event) => used.add(event.connectionId));
          while (used.size < 2) {
            await client.withSession((session) =>
              Promise.all([read(notes, session), read(notes, session)]),
            );
          }
          await program(client, notes);
        },
        { maxPoolSize: 2 },
      );
      return commands.slice(-2);
    };
    return [await onUsedConnections(together), await onUsedConnections(inTurn)];
  },

  // KB443. Likewise.
  "read concern": async () => [
    await record(readTwice({ snapshot: true }), { readConcernLevel: "majority" }),
    await record(readTwice({ causalConsistency: false }), { readConcernLevel: "majority" }),
  ],

  // KB290. The caller puts another set at the address. Only the second program means that set.
  namesake: async () => {
    const insert = (_, notes) => notes.insertOne({ _id: 1 });
    const strayed = await record(
      async (client, notes) => {
        await notes.findOne();
        console.log("connected");
        await once(process.stdin, "data");
        await insert(client, notes);
      },
      { heartbeatFrequencyMS: 500 },
    );
    return [strayed.slice(-1), await record(insert)];
  },
};

cases[name]().then(([struck, sound]) => {
  assert.ok(struck.length > 0);
  assert.deepStrictEqual(struck, sound);
});
