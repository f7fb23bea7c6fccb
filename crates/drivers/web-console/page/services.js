// Who is behind, and who sends the most.

import { h, panel, table, topicLink } from "./dom.js";
import { byteRate, bytes, count, counted, duration, rate } from "./format.js";

const WARN_MILLIS = 30_000;
/** As the alert has it. */
const BAD_MILLIS = 300_000;

const named = (name) => h("span.name.short", { title: name }, name);
const NONE = () => h("span.tag.warn", "none");

/** A subscription that follows one of Kafka's groups never has consumers, however many members that group has. */
export function attached(name, consumers, none = () => count(0)) {
  if (consumers) return count(consumers);
  return name.startsWith("kafka:") ? h("span.faint", { title: "kafka-consumer-groups --describe shows its members" }, "a Kafka group") : none();
}

export function waited(millis) {
  const tone = millis >= BAD_MILLIS ? "bad" : millis >= WARN_MILLIS && "warn";
  return tone ? h(`span.tag.${tone}`, duration(millis / 1000)) : millis < 1000 ? h("span.faint", "keeps up") : duration(millis / 1000);
}

export function services({ count: all, worst }) {
  const rows = worst.map(({ namespace, name, lag }) => [
    h("b.name", { title: name }, name),
    h("span.faint", namespace),
    waited(lag.millis),
    count(lag.backlog.messages),
    bytes(lag.backlog.bytes),
    rate(lag.delivered.messages),
    `${count(lag.behind)} of ${count(lag.subscriptions)}`,
    attached(name, lag.consumers, NONE),
    lag.millis >= 1000 ? topicLink(lag.worst) : "",
  ]);
  const headings = ["Subscription", "Namespace", ">Behind by", ">Messages", ">Size", ">Out/s", ">Topics with a backlog", ">Consumers", "Longest wait in"];
  const aside = all > worst.length ? `the ${worst.length} furthest behind, of ${count(all)}` : `${counted(all, "subscription name")}, each over all its topics`;
  return panel("services", "Services", aside, table(headings, rows, "No topic has a subscription yet."));
}

export function behind({ behind }) {
  const rows = behind.map(({ topic, subscription, consumers, backlog, millis }) => [topicLink(topic), named(subscription), attached(subscription, consumers, NONE), count(backlog), waited(millis)]);
  const headings = ["Topic", "Subscription", ">Consumers", ">Messages", ">Behind by"];
  return panel("behind", "Largest backlogs of one topic", "", table(headings, rows, "No subscription has a backlog."));
}

export function hottest({ hottest }) {
  const rows = hottest.map(({ name, client, topic, rate: sent }) => [
    h("span.name.short", { title: `${name}, with ${client}` }, name),
    topicLink(topic),
    rate(sent.messages),
    byteRate(sent.bytes),
  ]);
  return panel("hottest", "Hottest producers", "", table(["Producer", "Topic", ">In/s", ">Writes"], rows, "None has published in the last few seconds."));
}
