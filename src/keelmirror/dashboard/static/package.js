// One project, version, file or digest: why it is stopped, how far that has come, who has it, and its files.

import { watch } from "./api.js";
import { make } from "./dom.js";
import { count, iso, number, readable, size } from "./format.js";
import { holdButtons, holdForm } from "./holds.js";
import { installedCard } from "./installed.js";
import { allClear, button, byWhom, card, exportButton, filtered, isInForce, loaded, notes, paged, pill, reason, remark, table, targetLink } from "./parts.js";
import { fullReach } from "./reach.js";
import { address, href, narrow, state } from "./state.js";
import { whoCard } from "./who.js";

const STATES = ["revoked", "held", "refused", "allowed", "not admitted"];
const COLUMNS = ["release", "version", "filename", "sha256", "size", "published", "state", "reason"];

export function packageView(target) {
  const answer = watch("project", { target }, state.cluster.version);
  const found = answer.value;
  // A new file or build may bring a stop that is older than itself.
  const stamp = `${state.cluster.newest_stop} ${found?.files.length} ${found?.bundles.target}`;
  const history = found && watch("history", { target }, stamp);
  if (!found) return card("package", make("code", readable(target)), null, loaded(answer));
  const title = [make("code", readable(found.target)), " ", pill(found.state)];
  const wider = found.project && found.project !== found.target && make("a", { href: href({ target: found.project }) }, "All versions");
  // The key keeps what was typed for one package from staying in the boxes of the next.
  return make(
    "div", { "data-key": found.target },
    make(
      "div.columns",
      card("package", title, [wider, holdButtons(found)], holdForm(found), loaded(answer, reasons)),
      card("reach", "Has it reached everywhere?", null, reach(history, history.stamp === stamp, found)),
    ),
    whoCard(found),
    installedCard(found),
    filesCard(found),
  );
}

function reasons({ state: standing, stops, bundles, spellings, published_here: publishedHere }) {
  const item = (stop) => {
    const key = `${stop.state} ${stop.scope} ${stop.source} ${stop.reason}`;
    const subject = (target) => make("p.subject", { "data-key": target }, targetLink(target));
    return make(
      "li.stop", { "data-key": key },
      make("p", pill(stop.state), notes(stop.scope, stop.source, stop.targets.length > 1 && count(stop.targets.length, "target"))),
      reason(stop.reason),
      paged(`targets that are ${key}`, stop.targets, 5, (shown) => shown.map(subject)),
    );
  };
  const bundled = bundles && [make("h3", `Why ${standing === "refused" ? "" : "a part of "}it is refused`), reason(bundles.reason), make("p.subject", targetLink(bundles.target))];
  const others = Object.entries(spellings).map(([target, said]) => make("p.subject", targetLink(target), " ", pill(said)));
  const spelled = others.length > 0 && [make("h3", "The catalog has it in another spelling"), others];
  if (!stops.length) return bundled || spelled || allClear("It has no revocation or hold.");
  const isWarned = stops.some((stop) => stop.state === "warning");
  const heading = stops.some(isInForce) ? "Why it is stopped" : isWarned ? "Why it will be refused" : "Holds that no longer stop it";
  const spared = publishedHere && stops.some((stop) => stop.source && !["a person", "the policy"].includes(stop.source))
    && remark("Advisories and removals are about the public package of this name. They spare the files that are published here.");
  return [bundled, make("h3", heading), spared, paged("stops", stops, 10, (shown) => make("ul.list", shown.map(item))), spelled];
}

function reach(history, isCurrent, found) {
  // Until the log has said when it was stopped, a mirror needs the newest stop of all to count.
  const newest = parseInt(state.cluster.newest_stop.slice(0, 16), 16) || found.version;
  const logged = isCurrent && history.value?.version;
  const wasStopped = found.stops.length > 0 || found.bundles || history.value?.events.length > 0;
  return [wasStopped ? fullReach(logged || newest) : allClear("Nothing of it is stopped, so there is nothing to wait for."), loaded(history, earlier)];
}

function earlier({ events, older }) {
  const item = (event) => make("li", make("div.line", pill(event.action), byWhom(event)), subjects(event), reason(event.reason));
  const subjects = (event) => make("p.subject", event.subjects.map((it, at) => [at > 0 && ", ", targetLink(it)]), event.more && " and more");
  return [
    events.length > 0 && make("h3", "History"),
    paged("history", events, 3, (shown) => make("ol.list", shown.map(item))),
    older && remark("There may be older stops: ", make("code", "keel log"), " has it all."),
  ];
}

const isLayer = (file) => file.release.startsWith("pkg:oci/") && file.filename === "blob";

const tallies = new WeakMap(); // tens of thousands of files are too many to count at each drawing

function tally(files) {
  if (!tallies.has(files)) {
    tallies.set(files, { versions: new Set(files.filter((file) => !isLayer(file)).map((file) => file.release)).size, byState: Map.groupBy(files, (file) => file.state) });
  }
  return tallies.get(files);
}

const images = new WeakMap();

/** A repository's images without their layers, the tagged ones first. */
function imagesIn(files, tagsOf) {
  if (!images.has(files)) images.set(files, files.filter((file) => !isLayer(file)).sort((a, b) => !tagsOf(a) - !tagsOf(b)));
  return images.get(files);
}

function filesCard({ target, files: all, tags }) {
  if (!all.length) return null;
  const tagsOf = (file) => (Object.hasOwn(tags, file.version) ? tags[file.version].join(", ") : "");
  const layers = target.startsWith("pkg:oci/") && imagesIn(all, tagsOf).length ? all.length - imagesIn(all, tagsOf).length : 0;
  const files = layers && !address().layers ? imagesIn(all, tagsOf) : all;
  const showLayers = layers > 0 && button("With layers", () => narrow("layers", address().layers ? "" : "1"), { "aria-pressed": String(files === all) });
  const { versions, byState } = tally(files);
  const only = byState.has(address().state) ? address().state : undefined;
  const [box, listed] = filtered("files", only ? byState.get(only) : files, (file) => `${file.version} ${file.filename} ${file.sha256} ${tagsOf(file)}`);
  const choice = (name, total) => button(`${number(total)} ${name ?? "in all"}`, () => narrow("state", name), { "aria-pressed": String(name === only) });
  const row = (file) => [
    `${file.release} ${file.filename}`,
    [
      make("a", { href: href({ target: file.release }) }, make("b", tagsOf(file) || file.version)),
      tagsOf(file) && remark(file.version), isLayer(file) && remark("a layer or a configuration"),
    ],
    [make("code", file.filename), file.reason && remark(make("bdi", file.reason))],
    pill(file.state), file.size ? size(file.size) : "–", make("time", file.published ? iso(file.published).slice(0, 10) : "–"),
  ];
  const rows = () => all.map((file) => ({ ...file, published: file.published ? iso(file.published) : "" }));
  return card(
    "files", `${count(versions, "version")}, ${count(files.length, "file")}`, exportButton(readable(target), COLUMNS, rows),
    make("div.choices", byState.size > 1 && [choice(undefined, files.length), STATES.filter((it) => byState.has(it)).map((it) => choice(it, byState.get(it).length))], showLayers, box),
    paged("files", listed, 50, (shown) => table(["Version", "File", "State", "Size", "Published"], shown.map(row))),
  );
}
