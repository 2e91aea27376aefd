// How far a version of the catalog has come, by the mirrors' own word.

import { isOutdated, nodesOf } from "./cluster.js";
import { make } from "./dom.js";
import { byName, count } from "./format.js";
import { remark } from "./parts.js";
import { state } from "./state.js";

const NAMED = 6; // in a line of a list

const has = (version) => (mirror) => state.cluster.versions[mirror.url] >= version;

/** A replica that has restarted knows nothing of a mirror that has not answered since. */
const lacking = (mirror) => (mirror.error && !state.cluster.versions[mirror.url] ? "No word from " : "Waiting for ");

export const regions = () => [...Map.groupBy(nodesOf("mirror"), (node) => node.region || "no region")].sort(([a], [b]) => byName(a, b));

/** A tone that is green only while the replica still answers. */
export const tone = (good) => (isOutdated() ? "plain" : good ? "good" : "warn");

function byRegion(version) {
  return make("ul.regions", regions().map(([region, mirrors]) => {
    const reached = mirrors.filter(has(version)).length;
    return make(`li.region.${tone(reached === mirrors.length)}`, { "data-key": region }, `${region} `, make("b", `${reached} of ${mirrors.length}`));
  }));
}

export function briefReach(version) {
  const mirrors = nodesOf("mirror");
  const lagging = mirrors.filter((mirror) => !has(version)(mirror));
  if (!lagging.length) return make("div.reach", make(`p.total.${tone(true)}`, `On all mirrors, ${mirrors.length} of ${mirrors.length}`));
  const named = ([words, some]) => {
    const rest = some.length > NAMED ? ` and ${some.length - NAMED} more` : "";
    return `. ${words}${some.slice(0, NAMED).map((mirror) => mirror.name).join(", ")}${rest}`;
  };
  const total = `On ${mirrors.length - lagging.length} of ${count(mirrors.length, "mirror")}${[...Map.groupBy(lagging, lacking)].map(named).join("")}`;
  return make("div.reach", make("p.total.warn", total), byRegion(version));
}

export function fullReach(version) {
  const mirrors = nodesOf("mirror");
  const lagging = mirrors.filter((mirror) => !has(version)(mirror));
  const why = (mirror) => mirror.error ?? `still at version ${mirror.version}`;
  return make(
    "div.reach",
    make(`p.headline.${tone(!lagging.length)}`, `On ${mirrors.length - lagging.length} of ${count(mirrors.length, "mirror")}`),
    byRegion(version),
    lagging.length > 0 && [
      make("ul.lagging", { tabindex: lagging.length > NAMED && "0" }, lagging.map((mirror) => make("li", { "data-key": mirror.url }, lacking(mirror), make("b", mirror.name), ` (${mirror.region}): ${why(mirror)}`))),
      remark(`Their machines obey it too, at most ${Math.ceil(state.cluster.max_age)} s after it was saved.`),
    ],
  );
}
