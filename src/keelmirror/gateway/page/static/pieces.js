// The pieces that the developers' views share.

import { make } from "./dom.js";

export const href = (address) => `#${new URLSearchParams(Object.entries(address).filter(([, value]) => value))}`;

export const card = (id, title, ...children) => make("section.card", { id }, make("div.heading", make("h2", title)), children);

export const choice = (text, isOn, to) => make("button", { type: "button", "aria-pressed": String(isOn), onclick: () => location.assign(href(to)) }, text);

export function table(titles, rows) {
  const head = make("thead", make("tr", titles.map((title) => make("th", { scope: "col" }, title))));
  return make("table", head, make("tbody", rows.map((cells) => make("tr", cells.map((cell) => make("td", cell))))));
}

/** A browser has no clipboard for a page without TLS. One click selects the text there. */
export function toPaste(text) {
  const onclick = ({ target }) => navigator.clipboard.writeText(text).then(() => (target.textContent = "Copied"), () => {});
  return [make("pre.paste", text), navigator.clipboard && make("button", { type: "button", onclick }, "Copy")];
}
