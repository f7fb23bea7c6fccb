// A partitioned topic or a feed over all its partitions, and the processes that consume any topic.

import { fact, h, panel, table, topicLink } from "./dom.js";
import { bytes, count, counted, duration, rate, time } from "./format.js";
import { attached, waited } from "./services.js";

/** Clients send their acks in groups, and work takes a while. */
const SILENT_WARN_SECONDS = 10;

const named = (name) => h("span.name", { title: name }, name);

export const place = (address, isBehindGateway) => (address == null ? "–" : isBehindGateway ? `behind the gateway ${address}` : address);

export function whole({ topic, partitions, summary }, now) {
  const { rates, storedBytes, subscriptions, worstPartitions } = summary;
  const kind = topic.endsWith("*") ? "A feed" : "A topic";
  const first = h("a", { href: `#topic/${encodeURIComponent(`${topic}-partition-0`)}` }, "the first");
  const rows = subscriptions.map(({ name, kind, consumers, delayed, backlog, bytes: size, waitingSince }) => [
    named(name),
    count(backlog),
    waited(now - (waitingSince ?? now)),
    bytes(size),
    count(delayed),
    attached(name, consumers),
    kind ?? "–",
  ]);
  const worst = worstPartitions.map(({ topic, subscription, backlog, waitingSince }) => [topicLink(topic), named(subscription), count(backlog), waited(now - waitingSince)]);
  return [
    h(
      "section.title",
      h(".words", h("h1", topicLink(topic)), h("p", `${kind} with ${counted(partitions, "partition")}. See `, first, ", or search for another by its full name.")),
      h(".facts", fact("in a second", rate(rates.messages_in)), fact("out a second", rate(rates.messages_out)), fact("kept", bytes(storedBytes))),
    ),
    panel("subscriptions", "Subscriptions", "over all partitions", table(["Name", ">Backlog", ">Behind by", ">Size", ">Delayed", ">Consumers", "Type"], rows, "It has none.")),
    consumers(summary),
    panel("partitions", "Partitions that are furthest behind", "", table(["Partition", "Subscription", ">Backlog", ">Behind by"], worst, "None has a backlog.")),
  ];
}

export function consumers({ consumers, omitsConsumers }) {
  const silence = (seconds) => (seconds >= SILENT_WARN_SECONDS ? h("span.tag.warn", duration(seconds)) : "–");
  const when = (at) => (at == null ? "–" : time(at));
  const rows = consumers.map((it) => [
    named(it.name || "(unnamed)"),
    silence(it.silentSeconds),
    count(it.unacked),
    when(it.lastAckedAt),
    named(it.subscription),
    place(it.address, it.isBehindGateway),
    it.subject ?? "–",
    h("span.faint", it.clientVersion),
    when(it.connectedAt),
    count(it.partitions),
  ]);
  const headings = ["Name", ">No ack for", ">Unacked", ">Last ack", "Subscription", "Address", "Subject", "Client", ">Connected", ">Partitions"];
  const aside = `the longest silent first${omitsConsumers ? "; there are more than can be shown" : ""}`;
  return panel("consumers", "Consumers", aside, table(headings, rows, "None is attached."));
}
