// The machines that have reported installing a package, and what the answer could not see.

import { askAgain, watch } from "./api.js";
import { nodesOf } from "./cluster.js";
import { make } from "./dom.js";
import { count, iso, readable, utc } from "./format.js";
import { button, card, exportButton, filtered, isInForce, loaded, paged, remark, table, targetLink } from "./parts.js";
import { may } from "./session.js";
import { choose, state } from "./state.js";

const TITLE = "Where was it installed?";
const COLUMNS = ["machine", "address", "token", "folder", "job", "packages", "first", "last", "complete"];

/** Every mirror searches its records, so that is done unasked only for what is stopped. */
export function installedCard({ target, stops, bundles }) {
  if (!may("audit")) return null;
  const stopped = stops.filter(isInForce).flatMap((stop) => stop.targets).length + Boolean(bundles);
  const search = () => {
    choose(`installs of ${target}`, true);
    askAgain("installed");
  };
  if (!stopped && !state.choices.get(`installs of ${target}`)) return card("installed", TITLE, button("Find installs", search));
  const answer = watch("installed", { target }, stopped);
  const { value } = answer;
  if (!answer.loading && nodesOf("mirror").some((node) => !node.error && value?.skipped.includes(node.url))) answer.stamp = undefined;
  const rows = () => value.installs.map((it) => ({ ...it, packages: it.packages.join(" "), complete: value.complete }));
  const actions = value && [
    button(answer.loading ? "Searching…" : "Refresh", search),
    value.installs.length > 0 && exportButton(`installs-${readable(target)}`, COLUMNS, rows),
  ];
  return card("installed", TITLE, actions, loaded(answer, view));
}

function view(report) {
  const answered = report.mirrors.filter((mirror) => mirror.since).length;
  const words = (it) => `${it.machine} ${it.address} ${it.token} ${it.folder} ${it.job} ${it.packages.map(readable).join(" ")}`;
  const [box, installs] = filtered("installs", report.installs, words);
  const row = (it) => [
    JSON.stringify([it.machine, it.folder, it.token, it.packages]),
    make("b", make("bdi", it.machine || "–")), make("code", it.address), make("bdi", it.token), make("bdi", it.folder), make("bdi", it.job || "–"),
    it.packages.map((name, at) => [at > 0 && ", ", targetLink(name, readable(name).replace(/^pkg:/, ""))]),
    make("time", utc(it.first)), make("time", utc(it.last)),
  ];
  return [
    make("p.headline", report.machines ? `${count(report.machines, "machine")} installed it` : answered ? "No install is on record" : "Not known"),
    remark(`From the reports of keel install and keel run at ${answered} of ${count(report.mirrors.length, "mirror")}, as of ${utc(iso(report.now))}.`),
    !report.complete && make("div.gaps", make("b", "Installs may be missing."), paged("install gaps", report.gaps, 5, (shown) => make("ul", shown.map((gap) => make("li", gap))))),
    box,
    report.machines > 0 && paged("installs", installs, 25, (shown) => table(["Machine", "Address", "Token", "Folder", "Last job", "Packages", "First", "Last"], shown.map(row))),
  ];
}
