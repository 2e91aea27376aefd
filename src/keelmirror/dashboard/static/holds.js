// Placing and ending a hold.

import { ask, askAgain } from "./api.js";
import { isInDoubt } from "./cluster.js";
import { byId, make } from "./dom.js";
import { iso, readable, utc } from "./format.js";
import { button, remark } from "./parts.js";
import { may } from "./session.js";
import { choose, state } from "./state.js";

const LABELS = { hold: "Place a hold", release: "End the hold" };

export function holdButtons({ target, image, state: standing, series, releasable, version }) {
  const opener = (action) => button(`${LABELS[action]}…`, () => {
    // The version and a tag's image are those that were read before deciding, not those at the end of the typing.
    choose(`draft of ${target}`, { action, shown: image || target, seen: version });
    byId("reason").focus();
  }, { id: `open-${action}` });
  return may("revoke") && [(standing !== "revoked" || series) && opener("hold"), releasable && opener("release")];
}

export function holdForm({ target, project, series, releasable, held_by_people: heldByPeople }) {
  const key = `draft of ${target}`;
  const { action, shown, seen, sending, outcome } = state.choices.get(key) ?? {};
  const close = (said) => {
    choose(key, { outcome: said });
    byId(`open-${action}`)?.focus();
  };
  const onsubmit = async (event) => {
    event.preventDefault();
    if (sending) return;
    const body = { action, target: shown, seen, reason: byId("reason").value.toWellFormed() };
    choose(key, { action, shown, seen, sending: true });
    try {
      const { done, result } = await ask("hold", {}, { body });
      close({ done, action, text: `${readable(shown)}: ${result}, at ${utc(iso(state.cluster.now))}.` });
    } catch (error) {
      const text = error.cause ? error.message : `${error.message} It may or may not have been saved, and sending it again is safe.`;
      choose(key, { action, shown, seen, outcome: { text } });
    }
    askAgain("project", "history", "search");
  };
  const stands = (outcome?.action === "hold") === releasable && !isInDoubt();
  const effect = action === "release"
    ? "This ends people's holds on it and within it. What advisories hold and what is revoked stays stopped, as does a revocation of only a part of it that awaits a second person."
    : `Installs of ${target === project ? "every version, future ones too," : series ? "its builds so far, and of an upstream's later ones," : shown === target ? "it" : readable(shown ?? target)} are refused until the hold ends. Everyone who is refused sees the reason.`;
  return [
    action && make(
      "form.hold", { onsubmit },
      make("label", { for: "reason" }, "Reason"),
      make("input", { id: "reason", required: "required", maxlength: "1000", autocomplete: "off" }),
      remark(effect),
      make("div.actions", make("button.primary", sending ? "Saving…" : LABELS[action]), button("Cancel", () => close())),
    ),
    may("revoke") && heldByPeople && !releasable && remark("To end a hold, open the target that it is on."),
    make(`p.outcome.${outcome?.done ? (stands ? "good" : "plain") : "bad"}`, { role: "status" }, outcome?.text),
  ];
}
