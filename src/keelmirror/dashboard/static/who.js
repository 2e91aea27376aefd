// The machines that fetched a package, and what the answer could not see.

import { askAgain, watch } from "./api.js";
import { isInDoubt, nodesOf } from "./cluster.js";
import { make } from "./dom.js";
import { count, iso, number, readable, utc } from "./format.js";
import { allClear, button, card, exportButton, filtered, isInForce, loaded, paged, remark, table, targetLink } from "./parts.js";
import { may } from "./session.js";
import { choose, state } from "./state.js";

const TITLE = "Who already has it?";
const COLUMNS = ["machine", "address", "token", "package", "sha256", "first", "last", "times", "mirrors", "complete"];

/** Each asking has every mirror search its access log, so that is done unasked only for what is stopped. */
export function whoCard({ target, stops, files, bundles }) {
  if (!may("audit")) return card("who", TITLE, null, remark("This takes the scope audit."));
  const stopped = stops.filter(isInForce).flatMap((stop) => stop.targets).length + Boolean(bundles);
  const wait = state.choices.get(`who of ${target}`);
  const again = (patient) => () => {
    choose(`who of ${target}`, patient);
    askAgain("who");
  };
  if (!stopped && wait === undefined) return card("who", TITLE, button("Ask the mirrors", again("")), allClear("Nothing of it is stopped."));
  const answer = watch("who", { target, wait: wait ?? "" }, stopped);
  const { value } = answer;
  // A mirror that was left out for its silence is asked once it is back.
  if (!answer.loading && nodesOf("mirror").some((node) => !node.error && value?.skipped.includes(node.url))) answer.stamp = undefined;
  const rows = () => value.fetches.map((fetch) => ({ ...fetch, mirrors: fetch.mirrors.join(" "), complete: value.complete }));
  const actions = value && [
    button(answer.loading ? "Asking…" : "Ask again", again("")),
    value.lacking.length > 0 && !wait && button("Wait for every mirror", again("1")),
    value.fetches.length > 0 && exportButton(`who-${readable(target)}`, COLUMNS, rows),
  ];
  return card("who", TITLE, actions, loaded(answer, (report) => view(report, files)));
}

const summaries = new WeakMap(); // a fleet's answer is too long to count at each drawing

function summarize(report, files) {
  if (summaries.get(report)?.files !== files) {
    const states = new Map(files.map((file) => [file.sha256, file.state]));
    const clean = new Set(Object.values(report.bundled_in).flat()).difference(new Set(report.stopped_bundlers));
    const isStopped = (fetch) => (states.has(fetch.sha256) ? states.get(fetch.sha256) !== "allowed" : !clean.has(fetch.package.split("?")[0]));
    const machines = (fetches) => new Set(fetches.map((fetch) => `${fetch.machine} ${fetch.address}`)).size;
    const worst = report.fetches.filter(isStopped);
    const fetches = [...worst, ...report.fetches.filter((fetch) => !isStopped(fetch))];
    summaries.set(report, { files, states, fetches, all: machines(fetches), affected: machines(worst) });
  }
  return summaries.get(report);
}

function view(report, files) {
  const { states, fetches: ordered, all, affected } = summarize(report, files);
  const answered = report.mirrors.filter((mirror) => mirror.since).length;
  const [box, fetches] = filtered("machines", ordered, (it) => `${it.machine} ${it.address} ${it.token} ${readable(it.package)}`);
  const gaps = [
    ...report.mirrors.flatMap((mirror) => mirror.gaps.map((gap) => `${mirror.name}: ${gap}`)),
    ...report.bundles_unread.map((gap) => `Bundled copies may be missing: ${gap}`),
    ...(report.doubt ? [`There may be other mirrors: ${report.doubt}`] : []),
  ];
  const row = (it) => [
    `${it.machine} ${it.address} ${it.token} ${it.sha256}`,
    make("b", make("bdi", it.machine || "–")), make("code", it.address), make("bdi", it.token),
    [targetLink(it.package, readable(it.package).replace(/^pkg:|file_name=/g, "").replace("?", " ")), states.get(it.sha256) === "allowed" && !isInDoubt() && make("span.remark", " · allowed")],
    make("time", utc(it.first)), make("time", utc(it.last)), number(it.times), it.mirrors.join(", "),
  ];
  const headline = all
    ? `${count(all, "machine")} fetched it${affected < all ? `, ${number(affected)} of them a stopped file` : ""}`
    : !answered ? "No mirror answered" : report.unlisted.length ? "No mirror lists it" : "No fetch is on record";
  const bundlers = Object.values(report.bundled_in).flat();
  return [
    make("p.headline", headline),
    remark(`${answered} of ${count(report.mirrors.length, "mirror")} answered at ${utc(iso(report.now))}. An install from a machine's cache is no fetch.`),
    !report.complete && make("div.gaps", make("b", "This answer is incomplete."), paged("gaps", gaps, 5, (shown) => make("ul", shown.map((gap) => make("li", gap))))),
    bundlers.length > 0 && paged("bundlers", bundlers, 10, (shown) => make("p.bundlers", "It is bundled in ", shown.map((it, at) => [at > 0 && ", ", targetLink(it)]))),
    box,
    all > 0 && paged("machines", fetches, 25, (shown) => table(["Machine", "Address", "Token", "Package", "First", "Last", "Times", "From"], shown.map(row))),
  ];
}
