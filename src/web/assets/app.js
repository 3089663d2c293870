// Draws sets.json once a second. Text from a server only ever becomes a text node.

/**
 * @typedef {{address: string, role: string, entriesBehind?: number, secondsBehind?: number,
 *   release?: string, note: string}} Member
 * @typedef {{address: string, readsPerSecond?: number, writesPerSecond?: number,
 *   storedBytes: number, freeBytes?: number}} Load
 * @typedef {{ns: string, shape: string, count: number, totalMicros: number, docsExamined: number,
 *   docsReturned: number, plans: string[], suggestedIndexes: object[]}} Shape
 * @typedef {{address: string, phase?: string, percent?: number, secondsLeft?: number,
 *   backlog?: number, checkpointAgeSeconds?: number, paused?: boolean, note?: string,
 *   unreachable?: string, resumes?: number, activity?: string}} Progress
 * @typedef {{id: number, kind: string, ns: string, indexes?: string[], members: Progress[],
 *   missingVotes?: string[]}} Job
 * @typedef {{age: number, read?: number, write?: number}} Sample Seconds ago, and p99 in ms.
 * @typedef {{name: string, health: string, error?: string, waitingFor?: string[],
 *   members?: Member[], jobs?: Job[], latency: Sample[], load?: Load[],
 *   shapes?: Shape[], expiryHeld?: string[], archiveAgeSeconds?: number,
 *   drift?: string[], rollout?: string}} ReplicaSet
 * @typedef {Node | string} Child
 */

const PLOT_SECONDS = 300;
const LONGEST_ARCHIVE_AGE = 60;
/** @type {Record<string, string>} */
const ROLE_MARKS = { leader: "L", follower: "F", recovering: "R" };
/** @type {Record<string, string>} */
const HEALTH_CLASSES = { healthy: "good", DEGRADED: "warn" };
const SVG_TAGS = new Set(["svg", "path", "text"]);

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => Element} */
const make = (tag, attributes, ...children) => {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.append(...children);
  return element;
};

/** @param {number | undefined} value */
const count = (value) => value?.toLocaleString("en", { maximumFractionDigits: 0 }) ?? "";

/** @param {number | undefined} bytes */
const gibibytes = (bytes) => (bytes === undefined ? "" : `${(bytes / 2 ** 30).toFixed(1)} GiB`);

/** @param {number | undefined} ms */
const millis = (ms) => (ms === undefined ? "–" : ms.toFixed(ms < 10 ? 1 : 0));

/** @param {number | undefined} seconds */
function duration(seconds) {
  if (seconds === undefined) return "";
  if (seconds < 90) return `${Math.round(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} percent */
const bar = (percent) => [
  make("progress", { max: 100, value: percent }),
  make("span", { class: "percent" }, `${Math.floor(percent)}%`),
];

/** @param {Job} job */
const title = (job) =>
  job.kind === "index"
    ? `index ${job.indexes?.join(", ")} on ${job.ns}`
    : `${job.kind} of ${job.ns}`;

/** @type {(headings: string[], rows: (Child | Child[])[][]) => Element} */
const table = (headings, rows) =>
  make(
    "table",
    {},
    make("tr", {}, ...headings.map((heading) => make("th", {}, heading))),
    ...rows.map((row) => make("tr", {}, ...row.map((cell) => make("td", {}, ...[cell].flat())))),
  );

/** @type {(samples: Sample[], width: number, height: number, axes: boolean) => Element} */
const plot = (samples, width, height, axes) => {
  const [left, top, bottom] = axes ? [52, 8, height - 18] : [0, 1, height - 1];
  const most = Math.max(0.1, ...samples.flatMap((sample) => [sample.read ?? 0, sample.write ?? 0]));
  const span = Math.min(PLOT_SECONDS, Math.max(30, samples[0]?.age ?? 0));
  /** @param {"read" | "write"} kind */
  const line = (kind) => {
    const points = samples.map((sample, i) => {
      const ms = sample[kind];
      if (ms === undefined) return "";
      const x = width - (sample.age / span) * (width - left);
      const y = bottom - (ms / most) * (bottom - top);
      return `${samples[i - 1]?.[kind] === undefined ? "M" : "L"}${x.toFixed(1)} ${y.toFixed(1)}`;
    });
    return make("path", { class: kind, d: points.join("") });
  };
  const frame = [
    make("path", { class: "grid", d: `M${left} ${top}H${width}M${left} ${bottom}H${width}` }),
    make("text", { x: 0, y: top + 4 }, `${millis(most)} ms`),
    make("text", { x: 0, y: bottom }, "0"),
    make("text", { x: left, y: height - 3 }, `${duration(span)} ago`),
    make("text", { x: width - 26, y: height - 3 }, "now"),
  ];
  const attributes = { width, height, role: "img", "aria-label": "p99 latency over time" };
  return make("svg", attributes, ...(axes ? frame : []), line("read"), line("write"));
};

/** A mean, since in a migration the slowest member still waits for its turn. @param {Job[]} jobs */
function jobsSummary(jobs) {
  if (jobs.length === 0) return [];
  const members = jobs[0].members.filter((member) => member.percent !== undefined);
  const sum = members.reduce((total, member) => total + (member.percent ?? 0), 0);
  const paused = members.some((member) => member.paused) ? " paused" : "";
  const more = jobs.length > 1 ? ` and ${jobs.length - 1} more` : "";
  return [...bar(sum / Math.max(1, members.length)), `${paused} ${title(jobs[0])}${more}`];
}

/** @param {string[] | undefined} drift */
function driftSummary(drift) {
  if (!drift?.length) return make("span", {}, drift ? "none" : "");
  return make("span", { class: "warn" }, `${drift.length} to change`);
}

/** @param {ReplicaSet} set */
function summary(set) {
  const members = set.members ?? [];
  const behind = Math.max(0, ...members.map((member) => member.secondsBehind ?? 0));
  const unknown = members.some(
    (member) => member.entriesBehind && member.secondsBehind === undefined,
  );
  const load = set.load ?? [];
  /** @param {"readsPerSecond" | "writesPerSecond"} rate */
  const total = (rate) => count(load.reduce((sum, member) => sum + (member[rate] ?? 0), 0));
  const free = load.flatMap((member) => member.freeBytes ?? []);
  const chips = members.map(({ role, address }) =>
    make("span", { class: `chip ${role}`, title: `${address}: ${role}` }, ROLE_MARKS[role] ?? "×"),
  );
  const last = set.latency.at(-1);
  const releases = [...new Set(members.flatMap((member) => member.release ?? []))].sort();
  const age = set.archiveAgeSeconds;
  const jobs = jobsSummary(set.jobs ?? []);
  const rollout = set.rollout ? [make("span", { class: "warn" }, `roll-out ${set.rollout} `)] : [];
  return [
    make("b", { class: "name", title: set.name }, set.name),
    make("span", { class: HEALTH_CLASSES[set.health] ?? "bad" }, set.health.toLowerCase()),
    make("span", {}, ...chips),
    make("span", {}, members.length === 0 ? "" : unknown ? "long" : duration(behind)),
    make(
      "span",
      {},
      load.length > 0 ? `${total("readsPerSecond")}, ${total("writesPerSecond")}` : "",
    ),
    make("span", {}, free.length > 0 ? gibibytes(Math.min(...free)) : ""),
    make("span", releases.length > 1 ? { class: "warn" } : {}, releases.join(", ")),
    make(
      "span",
      age !== undefined && age > LONGEST_ARCHIVE_AGE ? { class: "bad" } : {},
      age === undefined && set.health === "healthy" ? "none" : duration(age),
    ),
    driftSummary(set.drift),
    make("span", {}, ...(set.error ? [set.error] : jobs.length > 0 ? jobs : rollout)),
    make(
      "span",
      {},
      plot(set.latency, 150, 18, false),
      make("span", { class: "read" }, millis(last?.read)),
      ", ",
      make("span", { class: "write" }, millis(last?.write)),
      " ms",
    ),
  ];
}

/** @param {Progress} member */
function activityOf({ activity }) {
  if (!activity) return "";
  return activity === "other" ? "mostly in other waits" : `mostly ${activity.replaceAll("_", " ")}`;
}

/** @param {Job} job */
function jobDetail(job) {
  const missing = job.missingVotes ?? [];
  const rows = job.members.map((member) => [
    member.address,
    member.paused ? "paused" : (member.phase ?? ""),
    member.percent === undefined ? "" : bar(member.percent),
    duration(member.secondsLeft),
    count(member.backlog),
    duration(member.checkpointAgeSeconds),
    count(member.resumes),
    missing.includes(member.address) ? "not yet" : "",
    member.unreachable ? "unreachable" : (member.note ?? activityOf(member)),
  ]);
  const headings = [
    "Member",
    "Phase",
    "Progress",
    "Left",
    "Backlog",
    "Checkpoint",
    "Resumes",
    "Vote",
  ];
  return [make("h2", {}, `Job ${job.id}: ${title(job)}`), table([...headings, ""], rows)];
}

/** @param {Shape[]} shapes */
function shapesDetail(shapes) {
  if (shapes.length === 0) return [];
  const rows = shapes.map((shape) => [
    shape.ns,
    count(shape.count),
    `${count(shape.totalMicros / 1000)} ms`,
    count(shape.docsExamined),
    count(shape.docsReturned),
    shape.plans.join(", "),
    shape.suggestedIndexes.map((key) => JSON.stringify(key)).join(" "),
    shape.shape,
  ]);
  const headings = [
    "Collection",
    "Count",
    "Time",
    "Examined",
    "Returned",
    "Plan",
    "Lacks",
    "Shape",
  ];
  return [make("h2", {}, "Costliest queries"), table(headings, rows)];
}

/** @param {ReplicaSet} set */
function detail(set) {
  const waiting = set.waitingFor?.length ? `, waiting for ${set.waitingFor.join(", ")}` : "";
  const rows = (set.members ?? []).map((member) => {
    const load = set.load?.find(({ address }) => address === member.address);
    return [
      member.address,
      member.role,
      member.release ?? "",
      duration(member.secondsBehind),
      count(member.entriesBehind),
      count(load?.readsPerSecond),
      count(load?.writesPerSecond),
      gibibytes(load?.storedBytes),
      gibibytes(load?.freeBytes),
      member.note,
    ];
  });
  const headings = [
    "Member",
    "Role",
    "Release",
    "Lag",
    "Entries",
    "Reads/s",
    "Writes/s",
    "Stored",
    "Free",
    "",
  ];
  return [
    make(
      "div",
      {},
      make("h2", {}, set.error ?? `Members${waiting}`),
      table(headings, rows),
      ...(set.expiryHeld?.length ? [make("p", {}, "Expiry is held since the restore.")] : []),
      ...(set.archiveAgeSeconds === undefined
        ? []
        : [make("p", {}, `The archive is ${set.archiveAgeSeconds} s behind.`)]),
      ...(set.rollout ? [make("p", {}, `Roll-out ${set.rollout}`)] : []),
      ...(set.drift?.length ? [make("h2", {}, "Drift")] : []),
      ...(set.drift ?? []).map((change) => make("p", {}, change)),
      ...(set.jobs ?? []).flatMap(jobDetail),
    ),
    make("div", {}, make("h2", {}, "p99 latency"), plot(set.latency, 420, 170, true)),
    make("div", { class: "wide" }, ...shapesDetail(set.shapes ?? [])),
  ];
}

/** Rows are kept between draws, so that what is open stays open. @param {ReplicaSet[]} sets */
function draw(sets) {
  const list = /** @type {Element} */ (document.getElementById("sets"));
  sets.forEach((set, i) => {
    const row =
      list.children[i] ??
      list.appendChild(
        make(
          "details",
          sets.length === 1 ? { open: "" } : {},
          make("summary", { class: "row" }),
          make("div", { class: "detail" }),
        ),
      );
    row.children[0].replaceChildren(...summary(set));
    row.children[1].replaceChildren(...detail(set));
  });
  while (list.children.length > sets.length) list.lastElementChild?.remove();
}

async function refresh() {
  const status = /** @type {Element} */ (document.getElementById("summary"));
  try {
    const response = await fetch("sets.json", { signal: AbortSignal.timeout(5000) });
    /** @type {{sets: ReplicaSet[], schemaError?: string}} */
    const { sets, schemaError } = await response.json();
    draw(sets);
    const healthy = sets.filter((set) => set.health === "healthy").length;
    const busy = sets.filter((set) => set.jobs?.length).length;
    status.textContent = `${healthy} of ${sets.length} sets healthy, ${busy} running jobs`;
    const drifting = sets.filter((set) => set.drift?.length).length;
    if (drifting > 0) status.textContent += `, ${drifting} with drift`;
    if (schemaError) status.textContent += `. Drift is unknown: ${schemaError}`;
    status.className = schemaError ? "bad" : "";
  } catch {
    status.textContent = "The dashboard's server does not answer. What follows is out of date.";
    status.className = "bad";
  }
  setTimeout(refresh, 1000);
}

refresh();
