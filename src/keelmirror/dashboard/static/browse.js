// The packages that the viewer may read, by name.

import { watch } from "./api.js";
import { make } from "./dom.js";
import { readable } from "./format.js";
import { button, card, loaded, pill, remark, table, targetLink } from "./parts.js";
import { href, state } from "./state.js";

const RENEW_SECONDS = 10;

export function browseView({ packages, own = "", after = "" }) {
  const stamp = `${state.cluster.newest_stop} ${Math.floor(state.cluster.now / RENEW_SECONDS)}`;
  const answer = watch("packages", { ecosystem: packages === "all" ? "" : packages, own, after }, stamp);
  const choice = (text, isOn, to) => button(text, () => location.assign(href(to)), { "aria-pressed": String(isOn) });
  const row = (it) => [it.target, targetLink(it.target, readable(it.target).replace(/^pkg:/, "")), it.own ? "published here" : "upstream", pill(it.state)];
  const view = ({ ecosystems, results, next }) => [
    make(
      "div.choices",
      ["all", ...ecosystems].map((it) => choice(it, it === packages, { packages: it, own })),
      choice("Only those published here", Boolean(own), { packages, own: !own && "1" }),
    ),
    results.length ? table(["Package", "Source", "State"], results.map(row)) : remark(next ? "None so far. The next page goes on looking." : `There is no ${after ? "further" : "such"} package that you may read.`),
    make("nav.pager", { "aria-label": "Pages of packages" }, after && make("a", { href: href({ packages, own }) }, "First"), next && make("a", { href: href({ packages, own, after: next }) }, "Next")),
  ];
  return card("packages", "Packages", null, loaded(answer, view));
}
