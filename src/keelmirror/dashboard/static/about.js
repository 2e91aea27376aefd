// What a developer asks of a package: what it is, how to install it, or why that is refused.

import { watch } from "./api.js";
import { make } from "./dom.js";
import { button, card, loaded, pill, reason, remark, targetLink } from "./parts.js";
import { choose, state } from "./state.js";

const fact = (title, ...children) => make("div", { "data-key": title }, make("dt", title), make("dd", children));

/** A browser has no clipboard for a page without TLS. One click selects the command there. */
function command(text) {
  const copy = () => navigator.clipboard.writeText(text).then(() => choose("copied", text), () => {});
  return [make("pre.command", text), navigator.clipboard && button(state.choices.get("copied") === text ? "Copied" : "Copy", copy)];
}

function refused({ refusal, instead }) {
  return [
    pill(refusal.state), make("p", make("bdi", refusal.reason)), remark(`Next: ${refusal.next_step}.`),
    instead && make("p", "The newest that installs is ", targetLink(instead), "."),
  ];
}

function written({ description, license, license_from: parent, readme, is_cut: isCut, unread }) {
  const none = make("span.remark", unread ? "Not known" : "None");
  return [
    fact("Description", description ? make("bdi", description) : none.cloneNode(true)),
    fact("Licence", license ? make("bdi", license) : parent ? ["That of ", targetLink(parent)] : none.cloneNode(true)),
    fact("README", readme ? make("pre.readme", { tabindex: "0", role: "region", "aria-label": "README" }, readme) : none, isCut && remark("The rest is in the package.")),
    unread && fact("Not read", make("bdi", unread)),
  ];
}

export function aboutCard({ target, project, files }) {
  if (!project || !files.length) return null;
  const view = (about) => !about.release ? remark("It is a part of an image.") : make(
    "dl.facts",
    fact("Version", targetLink(about.release, about.version)),
    about.refusal ? fact("Refused", refused(about)) : fact("Install", command(about.install)),
    about.notice !== null && fact("Deprecated or yanked", reason(about.notice) || "No reason is given."),
    about.file ? loaded(watch("texts", { target: about.file }), written) : about.unread && fact("Not read", about.unread),
  );
  return card("about", "About", null, loaded(watch("about", { target }, state.cluster.version), view));
}
