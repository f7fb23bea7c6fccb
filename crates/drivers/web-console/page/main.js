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
/** A search reads the catalogue, and a feed's page asks every shard. So each is repeated only after this many times as long as it took. */
const REST_FACTOR = 20;

const [main, pulse, search] = ["main", "#pulse", "#search"].map((selector) => document.querySelector(selector));
let timer;
let turn = 0;
let lastHeard;
let typing;
/** The last answer that is not asked for every second, what was asked, and until when it will do. */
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

/** A failure is never kept, so a page recovers when its cause has gone. */
function askSparingly(path, isConstant) {
  if (kept.path === path && performance.now() < kept.until) return kept.answer;
  const began = performance.now();
  const mine = (kept = { path, answer: ask(path), until: Infinity });
  const expire = () => (mine.until = isConstant ? Infinity : performance.now() + REST_FACTOR * (performance.now() - began));
  mine.answer.then(expire, () => (mine.until = 0));
  return mine.answer;
}

const askForTopics = (like, page) => askSparingly(`console/topics?${new URLSearchParams({ like, page })}`, false);

async function page(survey) {
  const [kind, first = "", second = ""] = location.hash.slice(1).split("/");
  try {
    if (!["topic", "topics", "message"].includes(kind)) kept = {};
    if (kind === "topic") return topic(await askSparingly(`console/topic?name=${first}`, false), survey);
    const name = decodeURIComponent(first);
    if (kind === "topics" && document.activeElement !== search) search.value = name;
    if (kind === "topics") return topics(await askForTopics(name, Number(second)), name);
    if (kind === "message") return message(await askSparingly(`${routeOf(name)}/decoded?${second}`, true), name);
    if (kind === "takeovers") return takeovers(await ask(`console/takeovers/${Number(first)}/${Number(second)}`), first, second);
  } catch (error) {
    const ways = h("p.steps", h("a.back", { href: "#" }, "← Back"), h("span", "This page tries again every second."));
    return h("section.title", h(".words", h("h1", "There is nothing to show"), h("p", error.message), ways));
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
main.addEventListener("click", (event) => {
  if (!event.target.matches("a.back")) return;
  event.preventDefault();
  history.back();
});
addEventListener("hashchange", ({ oldURL, newURL }) => {
  if (![oldURL, newURL].every((url) => url.includes("#takeovers/"))) scrollTo(0, 0);
  refresh();
});
refresh();
