// The machines that have reported installing a package, and what the answer could not see.

import { askAgain, watch } from "./api.js";
import { nodesOf } from "./cluster.js";
import { make } from "./dom.js";
import { count, iso, readable, utc } from "./format.js";
import { button, card, exportButton, filtered, isInForce, loaded, paged, remark, table, targetLink } from "./parts.js";
import { may } from "./session.js";
import { choose, state } from "./state.js";

const TITLE = "Where was it installed?";
const COLUMNS = ["machine", "address", "token", "folder", "job", "packages", "unsure", "first", "last", "gone", "seconds_after", "complete"];

/** Every mirror searches its records, so that is done unasked only for what is stopped. */
export function installedCard({ target, stops, bundles }) {
  if (!may("audit")) return null;
  const stopped = stops.filter(isInForce).flatMap((stop) => stop.targets).length + Boolean(bundles);
  const search = () => {
    choose(`installs of ${target}`, true);
    askAgain("installed");
  };
  if (!stopped && !state.choices.get(`installs of ${target}`)) return card("installed", TITLE, button("Find installs", search));
  const isAfter = Boolean(stopped && state.choices.get(`installs after the stop of ${target}`));
  const answer = watch("installed", { target, after_stop: isAfter ? "1" : "" }, stopped);
  const { value } = answer;
  if (!answer.loading && nodesOf("mirror").some((node) => !node.error && value?.skipped.includes(node.url))) answer.stamp = undefined;
  const rows = () => value.installs.map((it) => ({ ...it, packages: it.packages.join(" "), complete: value.complete }));
  const actions = value && [
    button(answer.loading ? "Searching…" : "Search again", search),
    stopped > 0 && button("Only after its stop", () => choose(`installs after the stop of ${target}`, !isAfter), { "aria-pressed": String(isAfter) }),
    value.installs.length > 0 && exportButton(`installs-${readable(target)}`, COLUMNS, rows),
  ];
  return card("installed", TITLE, actions, loaded(answer, view));
}

function view(report) {
  const answered = report.mirrors.filter((mirror) => mirror.since).length;
  const isAfter = "never_stopped" in report;
  const when = isAfter ? " after its stop" : "";
  const words = (it) => `${it.machine} ${it.address} ${it.token} ${it.folder} ${it.job} ${it.packages.map(readable).join(" ")}`;
  const [box, installs] = filtered("installs", report.installs, words);
  const row = (it) => [
    JSON.stringify([it.machine, it.folder, it.token, it.seconds_after]),
    make("b", make("bdi", it.machine || "–")), make("code", it.address), make("bdi", it.token), make("bdi", it.folder), make("bdi", it.job || "–"),
    [it.unsure && "perhaps ", it.packages.map((name, at) => [at > 0 && ", ", targetLink(name, readable(name).replace(/^pkg:/, ""))])],
    make("time", utc(it.first)), isAfter ? `${it.seconds_after.toFixed(1)} s` : make("time", utc(it.last)), it.gone ? make("time", utc(it.gone)) : "–",
  ];
  const heading = ["Machine", "Address", "Token", "Folder", "Job", "Packages", ...(isAfter ? ["Began", "After"] : ["First", "Last"]), "Gone"];
  const refused = new Set(report.refused.map((it) => `${it.machine} ${it.address}`)).size;
  return [
    make("p.headline", report.machines ? `${count(report.machines, "machine")} installed it${when}` : answered ? `No install${when} is on record` : "Not known"),
    remark(`From the reports of keel install and keel run at ${answered} of ${count(report.mirrors.length, "mirror")}, as of ${utc(iso(report.now))}.`),
    refused > 0 && remark(`It was refused to ${count(refused, "machine")}.`),
    !report.complete && make("div.gaps", make("b", "Installs may be missing."), paged("install gaps", report.gaps, 5, (shown) => make("ul", shown.map((gap) => make("li", gap))))),
    box,
    report.machines > 0 && paged("installs", installs, 25, (shown) => table(heading, shown.map(row))),
  ];
}
