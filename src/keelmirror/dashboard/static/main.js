// Draws the view that the address names, again whenever anything changes.

import { alarm } from "./alarm.js";
import { dropUnused } from "./api.js";
import { followCluster } from "./cluster.js";
import { byId, make, show } from "./dom.js";
import { iso, readable, utc } from "./format.js";
import { nodesCard, tiles, warnings } from "./nodes.js";
import { packageView } from "./package.js";
import { reviewCard } from "./review.js";
import { results, startSearch } from "./search.js";
import { startSession } from "./session.js";
import { address, state } from "./state.js";
import { stopsCard, stopView } from "./stops.js";

const TICK_MS = 500;

function view({ q, target, stop, before }) {
  if (q?.trim()) {
    const [list, opened] = results(q, target);
    return [list, opened && packageView(opened)];
  }
  if (target) return packageView(target);
  if (stop) return stopView(stop);
  return make("div.columns", { "data-key": "overview" }, stopsCard(before), make("div", nodesCard(), reviewCard()));
}

function draw() {
  const { cluster } = state;
  const place = address();
  show(byId("alarm"), alarm());
  show(byId("source"), cluster && [make("span.ticking", `as ${cluster.replica} saw it at ${utc(iso(cluster.now))}`), " · ", make("bdi", cluster.viewer.name)]);
  show(byId("board"), cluster && [tiles(), warnings(), view(place)]);
  dropUnused();
  const title = [byId("alarm").firstChild && "Alarm", cluster && readable(place.target ?? place.q ?? ""), "keelmirror"].filter(Boolean).join(" · ");
  if (document.title !== title) document.title = title;
}

addEventListener("redraw", draw);
addEventListener("session", () => {
  Object.assign(state, { cluster: undefined, unanswered: undefined, trailing: undefined });
  state.choices.clear();
  state.wake?.();
});
addEventListener("hashchange", () => {
  state.choices.clear();
  draw();
  for (const box of document.querySelectorAll("input.filter")) box.value = address()[box.name] ?? "";
  // The link that was followed may be gone, and the keyboard has to go on from somewhere.
  if (document.activeElement === document.body) byId("board").focus({ preventScroll: true });
  scrollTo(0, 0);
});
document.addEventListener("visibilitychange", () => {
  draw();
  state.wake?.();
});
setInterval(() => document.hidden || draw(), TICK_MS);
startSearch();
startSession();
followCluster();
