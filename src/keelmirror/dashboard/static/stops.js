// Revocations, holds and releases: the latest, and one with all its targets.

import { watch } from "./api.js";
import { make } from "./dom.js";
import { count, iso, number, readable } from "./format.js";
import { allClear, byWhom, card, exportButton, filtered, loaded, notes, paged, pill, reason, remark, targetLink } from "./parts.js";
import { briefReach, fullReach } from "./reach.js";
import { href, state } from "./state.js";

const TITLES = { revoke: "Revocation", hold: "Hold", release: "Release" };

function item(event) {
  const subject = ({ target, scope, source, now }) => make("p.subject", targetLink(target), notes(scope, source, now && `now ${now}`));
  const total = event.subjects.length + event.more;
  return make(
    "li.event", { "data-key": `${event.id} ${event.reason}` },
    make("div.line", pill(event.action), byWhom(event)),
    event.subjects.map(subject),
    event.more > 0 && make("p.more", `and ${number(event.more)} more: `, make("a", { href: href({ stop: event.id }) }, `see all ${number(total)}`)),
    reason(event.reason),
    briefReach(event.version),
  );
}

export function stopsCard(before = "") {
  const view = ({ events, older }) => [
    events.length ? make("ol.list", events.map(item)) : allClear("Nothing has been stopped."),
    (older || before) && make(
      "nav.pager", { "aria-label": "Pages of revocations and holds" },
      make("span.remark", older ? "There are older ones." : "These are the oldest."),
      before && make("a", { href: "#" }, "Newest"), older && make("a", { href: href({ before: older }) }, "Older"),
    ),
  ];
  const title = `${before ? "Earlier" : "Recent"} revocations and holds`;
  return card("stops", title, null, loaded(watch("stops", { before }, state.cluster.newest_stop), view));
}

export function stopView(id) {
  const answer = watch("stop", { id }, state.cluster.newest_stop);
  const event = answer.value?.events[0];
  if (!event) return card("stop", "Revocation or hold", null, loaded(answer));
  const [box, targets] = filtered("targets", event.targets, readable);
  const rows = () => event.targets.map((target) => ({ ...event, target, time: iso(event.time) }));
  const list = (shown) => make("ul.targets", shown.map((target) => make("li", { "data-key": target }, targetLink(target))));
  return make(
    "div.columns",
    card(
      "stop", `${TITLES[event.action]} of ${count(event.targets.length, "target")}`,
      exportButton(`${event.action}-${event.version}`, ["target", "action", "time", "who", "reason"], rows),
      loaded(answer, () => [make("div.line", pill(event.action), byWhom(event)), reason(event.reason), box, paged("targets", targets, 100, list)]),
    ),
    card("reach", "Has it reached everywhere?", null, fullReach(event.version)),
  );
}
