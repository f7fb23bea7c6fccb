// Draws each truck where it last said that it was. The query `?mqtt=URL` names the broker.

import { listen } from "./mqtt.js";

const [NORTH, WEST, UNITS_PER_DEGREE] = [51.96, 4.0, 10_000];
const [map, status] = ["map", "status"].map((id) => document.getElementById(id));
const url = new URLSearchParams(location.search).get("mqtt") ?? `ws://${location.hostname}:1883/mqtt`;
const markers = new Map();

function add(parent, tag, attributes) {
  const element = parent.appendChild(document.createElementNS(map.namespaceURI, tag));
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

function markerOf(truck) {
  if (!markers.has(truck)) {
    const marker = add(map, "g", { class: "truck" });
    add(marker, "circle", { r: 9 });
    // Whoever may publish chooses this name, so it must stay text.
    add(marker, "text", { x: 12, y: -10 }).textContent = truck;
    markers.set(truck, marker);
  }
  return markers.get(truck);
}

function move(name, payload) {
  const [latitude, longitude] = payload.split(",").map(parseFloat);
  if (!Number.isFinite(latitude + longitude)) return;
  const [x, y] = [longitude - WEST, NORTH - latitude].map((degrees) => Math.round(degrees * UNITS_PER_DEGREE));
  markerOf(name.split("/")[1]).style.transform = `translate(${x}px, ${y}px)`;
}

function show(problem) {
  status.textContent = problem ? `No news, because ${problem}. Trying again.` : "Live";
  map.classList.toggle("is-stale", Boolean(problem));
}

listen(url, "trucks/+/gps", move, show);
