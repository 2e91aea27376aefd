// What waits for a person's decision: holds, and intake's alerts.

import { watch } from "./api.js";
import { nodesOf } from "./cluster.js";
import { make } from "./dom.js";
import { count, number } from "./format.js";
import { allClear, card, loaded, notes, paged, reason, remark, targetLink } from "./parts.js";
import { may } from "./session.js";
import { state } from "./state.js";

const RENEW_SECONDS = 15;
const SOURCES = { person: "people", advisory: "advisories", removal: "removals from upstream", policy: "the policy" };

function holds({ counts, admitted, holds: listed }) {
  const total = Object.values(counts).reduce((sum, each) => sum + each);
  if (!total) return allClear("Nothing is held.");
  const sources = Object.entries(SOURCES).filter(([key]) => counts[key]).map(([key, name]) => `${number(counts[key])} by ${name}`);
  const item = (hold) => make(
    "li", { "data-key": `${hold.target} ${hold.source}` },
    make("p.subject", targetLink(hold.target), notes(hold.scope, hold.source, hold.admitted && count(hold.admitted, "admitted file"))),
    reason(hold.reason),
  );
  return [
    make("p.summary", `${count(total, "hold")}, ${number(admitted)} with admitted files: ${sources.join(", ")}.`),
    paged("holds", listed, 8, (shown) => make("ul.list", shown.map(item))),
    remark(total > listed.length && `These are the first ${number(listed.length)}. `, make("code", "keel review"), " lists all, and decides on what intake holds."),
  ];
}

function alerts({ texts, missing }) {
  const item = (text) => make("li.warn", { "data-key": text }, make("bdi", text));
  return [
    texts.length > 0 && [make("h3", `Intake has ${count(texts.length, "alert")}`), paged("alerts", texts, 8, (shown) => make("ul.list", shown.map(item)))],
    missing.map((why) => make("p.failure", `Intake's alerts are missing (${why}).`)),
  ];
}

export function reviewCard() {
  const tick = Math.floor(state.cluster.now / RENEW_SECONDS);
  const content = () => [
    loaded(watch("review", {}, `${state.cluster.newest_stop} ${tick}`), holds),
    nodesOf("intake").length > 0 && (may("revoke") ? loaded(watch("alerts", {}, tick), alerts) : remark("Intake's alerts take the scope revoke.")),
  ];
  return card("review", "Waiting for review", null, may("revoke", "audit") ? content() : remark("This takes the scope revoke or audit."));
}
