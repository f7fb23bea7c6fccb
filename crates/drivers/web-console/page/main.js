// Asks the broker once a second, and shows the page that the address names.

import { h, show } from "./dom.js";
import { time } from "./format.js";
import { message, messageLink, routeOf } from "./message.js";
import { headlineOf, overview } from "./overview.js";
import { takeovers } from "./takeovers.js";
import { topic } from "./topic.js";
import { listLink, topics } from "./topics.js";

const REFRESH_MILLIS = 1000;
const PATIENCE_MILLIS = 5000;
const TYPING_MILLIS = 250;

const [main, pulse, search] = ["main", "#pulse", "#search"].map((selector) => document.querySelector(selector));
let timer;
let turn = 0;
let lastHeard;
let typing;
/** The last answer that does not change while its page is shown, and what was asked. */
let kept = {};

async function ask(path) {
  // Not a relative URL, which would carry a password that was typed into the address.
  const url = `${location.origin}${location.pathname}${path}`;
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MILLIS) });
  if ([401, 403].includes(response.status)) throw new Error("Your token lacks the right to this. A message needs admin in its namespace.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.reason);
  return body;
}

function askOnce(path) {
  if (kept.path !== path) kept = { path, answer: ask(path) };
  return kept.answer;
}

const askForTopics = (like, page) => askOnce(`console/topics?${new URLSearchParams({ like, page })}`);

async function page(survey) {
  const [kind, first = "", second = ""] = location.hash.slice(1).split("/");
  try {
    if (!["topics", "message"].includes(kind)) kept = {};
    if (kind === "topic") return topic(await ask(`console/topic?name=${first}`), survey);
    const name = decodeURIComponent(first);
    if (kind === "topics") return topics(await askForTopics(name, Number(second)), name);
    if (kind === "message") return message(await askOnce(`${routeOf(name)}/decoded?${second}`), name);
    if (kind === "takeovers") return takeovers(await ask(`console/takeovers/${Number(first)}/${Number(second)}`), first, second);
  } catch (error) {
    return h("section.title", h(".words", h("h1", "There is nothing to show"), h("p", error.message)));
  }
  return overview(survey);
}

function report(tone, headline, detail) {
  document.title = tone === "good" ? "Ledgerline" : `${headline} · Ledgerline`;
  show(pulse, h(`a.node.${tone}`, { href: "#" }, headline), h("span.faint", detail));
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++turn;
  try {
    const survey = await ask("console/overview");
    const content = await page(survey);
    if (mine !== turn) return;
    lastHeard = survey.at;
    show(main, content);
    report(...headlineOf(survey), `seen from ${survey.servedBy} at ${time(survey.at)}`);
    main.classList.remove("stale");
  } catch (error) {
    if (mine !== turn) return;
    // Old good news must not pass for new.
    main.classList.add("stale");
    const reason = error.name === "Error" ? error.message : "any other broker's port shows the same console";
    report("bad", lastHeard ? `No news since ${time(lastHeard)}` : "No news", reason);
  }
  timer = setTimeout(refresh, REFRESH_MILLIS);
}

/** Each key would otherwise leave a step in the browser's history. */
function list() {
  const link = listLink(search.value.trim());
  if (location.hash.startsWith("#topics")) location.replace(link);
  else location.hash = link;
}

search.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(list, TYPING_MILLIS);
});
search.addEventListener("keydown", async ({ key }) => {
  if (key !== "Enter") return;
  clearTimeout(typing);
  const like = search.value.trim();
  const found = await askForTopics(like, 0).catch(() => ({}));
  if (found.exact === 1) location.hash = `topic/${encodeURIComponent(found.topics[0].topic)}`;
  // A partition has no record of its own to be found by.
  else if (/-partition-\d+$/.test(like) && !found.matches) location.hash = `topic/${encodeURIComponent(like)}`;
  else list();
});
main.addEventListener("keydown", ({ key, target }) => {
  if (key === "Enter" && target.dataset.topic) location.hash = messageLink(target.dataset.topic, { messageId: target.value });
});
addEventListener("hashchange", ({ oldURL, newURL }) => {
  if (![oldURL, newURL].every((url) => url.includes("#takeovers/"))) scrollTo(0, 0);
  refresh();
});
refresh();
