// The first page: whether the data is safe, and then everything else.

import { chart } from "./chart.js";
import { fact, h, meter, panel, prose, table, topicLink } from "./dom.js";
import { byteRate, bytes, count, counted, duration, millis, percent, rate, time } from "./format.js";
import { behind, hottest, services } from "./services.js";
import { takeoverTable } from "./takeovers.js";

const CONCERNS = {
  safe: ["good", "All data is safe"],
  single: ["plain", "Running, with a single copy"],
  attention: ["warn", "No data is at risk, but something needs attention"],
  unknown: ["warn", "Not everything could be checked"],
  reduced: ["warn", "Some data has fewer copies than it should"],
  waiting: ["bad", "Some topics are waiting"],
  endangered: ["bad", "Some data may be out of reach"],
};
const TONES = { up: "good", silent: "bad", "held up": "bad", full: "bad", lost: "plain", unknown: "plain" };
const URGENCY = ["bad", "warn", "good", "plain"];
/** With more nodes than this, the table scrolls, and a strip above it shows them all. */
const FEW_NODES = 8;

export const toneOf = (node) => TONES[node.state] ?? "warn";

export const headlineOf = (survey) => CONCERNS[survey.concern];

export function overview(survey) {
  return [
    verdict(survey),
    h(
      ".three",
      chart(survey, "messages", "Messages a second", rate, [["published", "published"], ["delivered", "delivered"]]),
      chart(survey, "throughput", "Throughput", byteRate, [["bytesIn", "in"], ["bytesOut", "out"]]),
      chart(survey, "latency", "Publish latency in the broker", millis, [["p50", "median"], ["p99", "99th percentile"]]),
    ),
    services(survey.services),
    h(".two", brokers(survey), storage(survey)),
    survey.members.length + survey.gateways.length > 0 && h(".two", members(survey), gateways(survey)),
    h(".two", zones(survey.zones), repair(survey.repair, survey.at)),
    builds(survey),
    h(".two", hottest(survey.leaders), busiest(survey.leaders)),
    h(".two", behind(survey.leaders), panel("takeovers", "Takeovers", "that running brokers remember", takeoverTable(survey.takeovers))),
  ];
}

function verdict(survey) {
  const [tone, headline] = headlineOf(survey);
  const promise = `Every message has ${survey.copies} copies, and is on ${counted(survey.confirmedBy, "disk")} before it is acknowledged.`;
  const finding = ({ concern, what, advice }) => h(`li.${CONCERNS[concern][0]}`, h("b", prose(what)), " ", prose(advice));
  return h(
    `section.verdict.${tone}`,
    { id: "verdict" },
    h("span.seal", { "aria-hidden": true }, { good: "✓", plain: "1" }[tone] ?? "!"),
    h(".words", h("h1", { role: "status" }, headline), tone === "good" && h("p", promise), h("ul", survey.findings.map(finding))),
    h(
      ".facts",
      fact("topics and partitions in use", h("a", { href: "#topics" }, count(survey.topics))),
      fact("producers", count(survey.producers)),
      fact("consumers", count(survey.consumers)),
      fact("on disk", bytes(survey.storedBytes)),
    ),
  );
}

function brokers({ brokers }) {
  const cells = (node) => [count(node.shards), rate(node.published), rate(node.delivered), millis(node.p99), load(node, node.load > 0.85 ? "warn" : "plain")];
  return nodes("brokers", "Brokers", brokers, [">Shards", ">In/s", ">Out/s", ">Publish p99", ">Busy"], cells);
}

function storage({ storage }) {
  const cells = (node) => [
    load(node, { full: "bad", filling: "warn" }[node.state] ?? "plain"),
    bytes(node.usableBytes),
    duration(node.secondsUntilFull),
    bytes(node.storedBytes),
    byteRate(node.bytes),
    millis(node.p99),
  ];
  return nodes("storage", "Storage nodes", storage, [">Disk", ">Free", ">Full in", ">Stored", ">Writes", ">Sync p99"], cells);
}

function members({ members }) {
  const cells = (node) => [node.state !== "up" ? "–" : node.leads ? "leads" : "follows", bytes(node.databaseBytes)];
  return nodes("members", "Members of etcd", members, ["Part", ">Database"], cells);
}

function gateways({ gateways }) {
  return nodes("gateways", "Gateways", gateways, [">Brokers that it uses"], (node) => [count(node.brokers)]);
}

const load = (node, tone) => h("span.load", meter(node.load, tone), h("span", percent(node.load)));

const inOrder = (nodes) => nodes.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));

/** Those in trouble come first. */
function nodes(id, title, all, headings, cells) {
  const byName = inOrder(all);
  const tile = (node) =>
    h(`span.tile.${toneOf(node)}`, { title: `${node.name}: ${node.state}, ${percent(node.load)}` }, h("span", { style: `height: ${percent(node.load ?? 0)}` }));
  const row = (node) => [
    h(`span.node.${toneOf(node)}`, { title: node.rack ? `In rack ${node.rack}` : "" }, node.name, node.state !== "up" && h("span.tag", node.state)),
    ...cells(node),
  ];
  const rows = byName.toSorted((a, b) => URGENCY.indexOf(toneOf(a)) - URGENCY.indexOf(toneOf(b))).map(row);
  const running = all.filter((node) => !["silent", "lost"].includes(node.state)).length;
  const strip = all.length > FEW_NODES && h(".strip", byName.map(tile));
  return panel(id, title, `${running} of ${all.length} running`, strip, table(["Name", ...headings], rows, "None has registered."));
}

function builds({ members, storage, brokers, gateways, level, upgrade }) {
  const all = inOrder([...members, ...storage, ...brokers, ...gateways].filter(({ state }) => state !== "lost"));
  const groups = Map.groupBy(all, ({ build }) => (build ? `${build.version}+${build.commit} ${build.highest_level}` : "unknown –"));
  const rows = [...groups].map(([key, nodes]) => [h("code", key.split(" ")[0]), key.split(" ")[1], count(nodes.length), h("span.wraps", nodes.map(({ name }) => name).join(", "))]);
  return panel("builds", "Builds", `The cluster is at level ${level}`, table(["Build", ">Knows level", ">Nodes", ""], rows), upgrade && h("p.note", prose(upgrade)));
}

function busiest({ busiest }) {
  const rows = busiest.map(({ topic, rates }) => [topicLink(topic), rate(rates.messages_in), rate(rates.messages_out), byteRate(rates.bytes_in)]);
  return panel("busiest", "Busiest topics", "", table(["Topic", ">In/s", ">Out/s", ">Writes"], rows, "No topic is in use yet."));
}

function zones({ each, shortfall }) {
  const title = "Could a zone be lost now?";
  if (shortfall) return panel("zones", title, "", h("p.empty", h("span.tag.warn", "Not promised"), " ", shortfall));
  const rows = each.map(({ name, nodes, running, obstacle }) => [
    h("b", name),
    `${running} of ${nodes}`,
    h(`span.tag.${obstacle ? "bad" : "good"}`, obstacle ? "No" : "Yes"),
    h("span.faint", obstacle ?? "Nothing would be lost, and no topic would stop."),
  ]);
  const note = h("p.note", "This goes by the storage nodes. A broker and most of etcd's members must be in the other zones too.");
  return panel("zones", title, "", table(["Zone", ">Running", "", ""], rows), note);
}

function repair({ leavers, fetching, bytes }, now) {
  const end = (seconds) => (seconds == null ? "none done lately" : `ends in about ${duration(seconds)}, at ${time(now + 1000 * seconds)}`);
  const task = (title, { left, peak, seconds, hasBegun = true }) =>
    h(
      ".task",
      h("b", title),
      h("span.faint", left ? `${counted(left, "generation")} to go; ${hasBegun ? end(seconds) : "copying has not begun, since repair first waits for the node to return"}` : "done"),
      meter(left ? 1 - left / peak : 1, left ? "warn" : "good"),
    );
  const tasks = leavers.filter(({ peak }) => peak > 0).map((leaver) => task(`Copies to replace from ${leaver.node}`, leaver));
  if (fetching.left > 0) tasks.push(task("Fetching missing copies", fetching));
  return panel("repair", "Repair", bytes > 0 && `copying ${byteRate(bytes)}`, tasks.length ? h(".scroll", tasks) : h("p.empty", "Nothing needs repair."));
}
