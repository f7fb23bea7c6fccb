// The list of topics, or of those that a search has found.

import { h, panel, table, topicLink } from "./dom.js";
import { count, counted } from "./format.js";

export const listLink = (like, page = 0) => `#topics/${encodeURIComponent(like)}/${page}`;

export function topics({ topics, matches, searched, isWhole, page, hasMore }, like) {
  const rows = topics.map(({ topic, partitions }) => [topicLink(topic), partitions ? count(partitions) : "–"]);
  const summary = like ? `${count(matches)} of ${counted(searched, "topic")}, the best match first.` : `${counted(searched, "topic")}. A partitioned one counts once. Type above to search them.`;
  const cut = !isWhole && " There are more, which took too long to search. Begin with tenant/namespace/ to search just that.";
  const pager = h("span.steps", page > 0 && h("a", { href: listLink(like, page - 1) }, "← Previous"), hasMore && h("a.next", { href: listLink(like, page + 1) }, "Next →"));
  return [
    h("section.title", h(".words", h("h1", like ? `Topics like “${like}”` : "Topics"), h("p", summary, cut))),
    panel("topics", `Page ${page + 1}`, pager, table(["Topic", ">Partitions"], rows, like ? "A topic of that name, or like it, does not exist." : "There is none yet.")),
  ];
}
