// One topic: its chain of ledgers with their copies, and its subscriptions.

import { fact, h, panel, table, topicLink } from "./dom.js";
import { byteRate, bytes, count, counted, rate, time } from "./format.js";
import { messageLink } from "./message.js";
import { toneOf } from "./overview.js";
import { attached, waited } from "./services.js";
import { consumers, place as placeOf, whole } from "./whole.js";

export function topic(found, survey) {
  const title = h("h1", topicLink(found.topic));
  if (found.partitions) return whole(found, survey.at);
  const { shard, owner, epoch, rates, chain } = found;
  const place = owner ? `In shard ${shard}, which ${owner} serves at epoch ${epoch}.` : `In shard ${shard}, which is not in use yet.`;
  return [
    h(
      "section.title",
      h(".words", title, h("p", place), relative("It is a partition of ", found.whole), relative("Subscriptions may also read it through the feed ", found.feed)),
      h(
        ".facts",
        fact("in a second", rate(rates.messages_in)),
        fact("out a second", rate(rates.messages_out)),
        fact("producers", count(found.producers)),
        fact("kept", bytes(chain.reduce((sum, { ledger }) => sum + ledger.bytes, 0))),
      ),
    ),
    subscriptions(found, survey.at),
    consumers(found.summary),
    h(".two", producers(found), messages(found)),
    panel(
      "chain",
      "Chain of ledgers, and where the copies are",
      `${counted(chain.length, "ledger")}, the oldest first`,
      chain.length ? h("ol.chain", chain.map((each) => link(each, survey))) : h("p.empty", "It holds no messages."),
    ),
  ];
}

const relative = (words, name) => name && h("p.relative", words, h("a", { href: `#topic/${encodeURIComponent(name)}` }, name.replace("persistent://", "")), ".");

function link({ ledger, closedAt, copies }, survey) {
  const copy = ({ node, isGone, movingTo }) => {
    const holder = survey.storage.find(({ name }) => name === node);
    const state = isGone ? "no copy" : holder?.state;
    const tag = movingTo ? `→ ${movingTo}` : state !== "up" && state;
    return h(`li.node.${isGone || !holder ? "bad" : toneOf(holder)}`, node ?? "Empty seat", tag && h("span.tag", tag));
  };
  return h(
    closedAt ? "li.link" : "li.link.open",
    h(".heading", h("b", `Generation ${ledger.generation}`), h("span.aside", closedAt ? `closed ${time(closedAt)}` : "open")),
    h("p", `${counted(ledger.entries, "entry", "entries")}, ${bytes(ledger.bytes)}`),
    h("ul", copies.map(copy)),
  );
}

function subscriptions({ topic, subscriptions }, now) {
  const drops = (dropped) => Object.entries(dropped).filter(([, messages]) => messages > 0).map(([reason, messages]) => `${count(messages)} ${reason.replace("_", " ")}`);
  const rows = subscriptions.map(({ name, kind, consumers, ackedThrough, delayed, backlog, bytes: size, waitingSince, dropped }) => [
    h("span.name", { title: name }, name),
    kind ?? "–",
    attached(name, consumers),
    ackedThrough ? h("code", ackedThrough) : "–",
    count(delayed),
    backlog ? h("a", { href: messageLink(topic, { subscription: name }), title: "Show the oldest" }, count(backlog)) : 0,
    bytes(size),
    waited(now - (waitingSince ?? now)),
    drops(dropped).join(", ") || "–",
  ]);
  const headings = ["Name", "Type", ">Consumers", ">Acked through", ">Delayed", ">Backlog", ">Size", ">Behind by", ">Dropped"];
  return panel("subscriptions", "Subscriptions", "", table(headings, rows, "It has none."));
}

function producers({ hottest }) {
  const rows = hottest.map(({ name, client, connection, rate: sent }) => [
    h("span.name", { title: name }, name),
    rate(sent.messages),
    byteRate(sent.bytes),
    placeOf(connection?.address, connection?.is_behind_gateway),
    connection?.subject ?? "–",
    h("span.faint", client),
  ]);
  return panel("producers", "Producers", "the hottest first", table(["Name", ">In/s", ">Writes", "Address", "Subject", "Client"], rows, "None is attached."));
}

function messages({ topic }) {
  const link = (messageId, text) => h(`a.${messageId}`, { href: messageLink(topic, { messageId }) }, text);
  const field = h("input", { id: "message-id", "data-topic": topic, placeholder: "Or an ID, such as 68719476737:4", "aria-label": "A message's ID", spellcheck: false });
  return panel("messages", "Look into a message", "", h("p.steps", link("latest", "The newest"), link("earliest", "The oldest"), field));
}
