// The search box and its results.

import { askAgain, watch } from "./api.js";
import { byId, make } from "./dom.js";
import { readable } from "./format.js";
import { loaded, pill, remark } from "./parts.js";
import { address, href, redraw, state } from "./state.js";

const TYPING_MS = 150;
const RENEW_SECONDS = 10; // a stop shows at once, but not every publish is worth a search of all names

let typing;

export function startSearch() {
  const box = byId("query");
  const follow = () => {
    box.value = address().q ?? "";
  };
  const settle = () => {
    clearTimeout(typing);
    typing = undefined;
    redraw();
  };
  box.oninput = () => {
    // One search is one step of the history, however it was typed.
    const { q, target } = address();
    history[q && !target ? "replaceState" : "pushState"](null, "", href({ q: box.value }));
    state.choices.clear();
    clearTimeout(typing);
    typing = setTimeout(settle, TYPING_MS);
    redraw();
  };
  byId("search").onsubmit = (event) => {
    event.preventDefault();
    settle();
    askAgain("search", "project");
  };
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !event.target.matches("input") && !event.ctrlKey && !event.metaKey) {
      event.preventDefault();
      box.focus();
      box.select();
    }
  });
  addEventListener("hashchange", follow);
  follow();
}

/** The results for the text that is in the box now, and the target to open: the chosen one, or the first. */
export function results(q, chosen) {
  const answer = typing ? {} : watch("search", { q }, `${state.cluster.newest_stop} ${Math.floor(state.cluster.now / RENEW_SECONDS)}`);
  const opened = chosen ?? answer.value?.results[0]?.target;
  const item = ({ target, state: standing }) => make(
    "li", { "data-key": target },
    make("a", { href: href({ q, target }), "aria-current": target === opened && "true" }, make("code", readable(target).replace(/^pkg:/, "")), pill(standing)),
  );
  const view = ({ results: found, more, limited }) => [
    make("ul", found.map(item)),
    !found.length && remark(limited ? "Some names are restricted. Nothing that you may read matches " : "Nothing in the catalog matches ", make("bdi", q), "."),
    more && remark(`These are the first ${found.length}. Type more to narrow them.`),
  ];
  return [make("nav", { id: "results", "aria-label": "Results" }, loaded(answer, view)), opened];
}
