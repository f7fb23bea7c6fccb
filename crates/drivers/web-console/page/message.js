// One entry of a topic, with each of its messages as its schema reads it.

import { fact, h, panel, topicLink } from "./dom.js";
import { bytes, count, time } from "./format.js";

/** `query` is what the admin API's route `decoded` takes. */
export const messageLink = (topic, query) => `#message/${encodeURIComponent(topic)}/${new URLSearchParams(query)}`;

export function routeOf(topic) {
  const [domain, path] = topic.split("://");
  return `admin/v2/${domain}/${path.split("/").map(encodeURIComponent).join("/")}`;
}

export function message(entry, topic) {
  const { messageId, producerName, publishTime, deliverAt, schema, chunk, messageCount, messages } = entry;
  const step = (step, text) => h("a", { href: messageLink(topic, { messageId, step }) }, text);
  const story = [
    `${producerName} published it at ${time(publishTime)}`,
    deliverAt && `, to be delivered at ${time(deliverAt)}`,
    ". ",
    chunk && `It is chunk ${chunk.index + 1} of ${chunk.count}. `,
    messages.length < messageCount && `Only its first ${count(messages.length)} are shown. `,
  ];
  return [
    h(
      "section.title",
      h(".words", h("h1", topicLink(topic)), h("p", h("code", messageId), " · ", story), h("p.steps", step(-1, "← Older"), step(1, "Newer →"))),
      h(".facts", fact(messageCount === 1 ? "message" : "messages", count(messageCount)), fact("stored", bytes(entry.bytes)), fact("schema", schema ? `${schema.type} v${schema.version}` : "none")),
    ),
    messages.map(one),
  ];
}

function one({ key, properties, bytes: size, value, text, hex, problem }, index) {
  const labels = [...(key == null ? [] : [["key", key]]), ...Object.entries(properties)];
  const content = value !== undefined ? JSON.stringify(value, null, 2) : (text ?? hex?.replace(/(.{2})/g, "$1 "));
  const shown = text === undefined ? hex?.length / 2 : new TextEncoder().encode(text).length;
  return panel(
    `message-${index}`,
    `Message ${index + 1}`,
    shown < size ? `the first ${bytes(shown)} of ${bytes(size)}` : bytes(size),
    h("ul.labels", labels.map(([name, text]) => h("li", h("span.faint", name), " ", h("code", text)))),
    problem && h("p.problem.warn", problem),
    content && h("pre", content),
  );
}
