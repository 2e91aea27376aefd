// The list of projects, and one project: how to install it, or why that is refused.

import { make } from "./dom.js";
import { iso } from "./format.js";
import { card, choice, href, table, toPaste } from "./pieces.js";

const ROWS = 100;
const TONES = { allowed: "good", revoked: "bad", refused: "bad", "not admitted yet": "plain", unknown: "plain" };
const INSTALLABLE = ["allowed", "not admitted yet"];
const UPSTREAMS = ["npm", "pypi", "cargo", "golang", "maven"];

const pill = (state) => make(`span.pill.${TONES[state] ?? "warn"}`, state);
const link = (target, text) => make("a", { href: href({ target }) }, make("code", text));

export function projectsView({ rows, next, limited }, { text, ecosystem, own, after }, ecosystems) {
  const asked = { text, ecosystem, own };
  const row = (it) => [link(it.target, [it.name, it.version].filter(Boolean).join(" ")), it.ecosystem, it.own ? "published here" : "upstream"];
  // Only a click sends a name upstream, since what is typed may be a private one.
  const elsewhere = (ecosystem ? [ecosystem] : UPSTREAMS).map((kind) => [" ", link(`pkg:${kind}/${encodeURIComponent(text)}`, kind)]);
  return card(
    "packages", text ? ["Packages with ", make("code", text), " in their name"] : "Packages",
    make(
      "div.choices",
      ["", ...ecosystems].map((it) => choice(it || "all", it === (ecosystem ?? ""), { ...asked, ecosystem: it })),
      choice("Only those published here", Boolean(own), { ...asked, own: !own && "true" }),
    ),
    rows.length ? table(["Package", "Kind", "Source"], rows.map(row)) : make("p", next ? "None so far. The next page goes on looking." : limited ? "Some names are restricted. You may read no such package." : "The catalog has no such package."),
    make("nav.pager", { "aria-label": "Pages" }, after && make("a", { href: href(asked) }, "First"), next && make("a", { href: href({ ...asked, after: next }) }, "Next")),
    text && !own && make("p.remark", "A public package enters the catalog when it is first asked for. Look this very name up in:", elsewhere),
  );
}

function about({ chosen, command, texts, ecosystem }) {
  if (!chosen) return make("p", ecosystem === "oci" ? "No such tag or image is here." : "No such version is here.");
  return [
    make("p.chosen", make("code", chosen.version), " ", pill(chosen.state)),
    chosen.reason && make("p.reason", make("bdi", chosen.reason)),
    chosen.warning && make("p.warn", make("bdi", chosen.warning)),
    chosen.notice !== null && make("p.warn", "Deprecated or yanked. ", make("bdi", chosen.notice)),
    texts?.description && make("p.description", make("bdi", texts.description)),
    command && toPaste(command),
    texts?.readme && [make("h3", "README"), make("pre.readme", { tabindex: "0" }, texts.readme)],
    texts?.is_cut && make("p.remark", "The rest is in the package."),
    texts?.unread && make("p.remark", make("bdi", texts.unread)),
  ];
}

/** Nothing is called installable on an old word. */
function doubted(found) {
  const row = (it) => it && (INSTALLABLE.includes(it.state) ? { ...it, state: "unknown" } : it);
  return { ...found, command: undefined, chosen: row(found.chosen), versions: found.versions?.map(row) };
}

export function packageView(answer, { target, all }, isOld) {
  const found = isOld ? doubted(answer) : answer;
  const title = [make("code", found.name), " ", make("span.remark", found.ecosystem)];
  if (found.refusal) {
    const { state, reason, next_step: next } = found.refusal;
    return card("package", title, make("p.chosen", pill(state)), make("p.reason", make("bdi", reason)), make("p.remark", `Next: ${next}.`));
  }
  const isImage = found.ecosystem === "oci";
  const row = (it) => [
    link(`${found.project}@${encodeURIComponent(it.version)}`, it.version),
    [pill(it.state), (it.reason || it.warning) && make("p.remark", make("bdi", it.reason || it.warning))],
    isImage && make("code", it.digest.slice(0, 19)),
    it.published ? make("time", iso(it.published).slice(0, 10)) : "–",
  ].filter(Boolean);
  const titles = isImage ? ["Tag", "State", "Image", "Pushed"] : ["Version", "State", "Published"];
  const shown = all ? found.versions : found.versions.slice(0, ROWS);
  return [
    card("package", title, about(found)),
    shown.length > 0 && card(
      "versions", isImage ? "Tags" : "Versions", table(titles, shown.map(row)),
      shown.length < found.versions.length && make("nav.pager", make("a", { href: href({ target, all: "1" }) }, `All ${found.versions.length}`)),
    ),
  ];
}
