// The page for developers: signing in, asking the gateway, and choosing the view by the address.

import { byId, make, show } from "./dom.js";
import { packageView, projectsView } from "./packages.js";
import { backFromProvider, endGrantedToken, goToProvider, hasProvider } from "./provider.js";
import { settingsView } from "./settings.js";

const PATIENCE_MS = 90_000;
const BELIEVED_MS = 30_000; // at most, and no longer than the metadata behind the answer is fresh
const RETRY_MS = 2000;
const TICK_MS = 500;
const credential = () => sessionStorage.getItem("token");

async function ask(path, query = {}) {
  let response;
  try {
    const options = { headers: { Authorization: `Bearer ${credential()}` }, signal: AbortSignal.timeout(PATIENCE_MS) };
    response = await fetch(`/page/${path}?${new URLSearchParams(query)}`, options);
  } catch {
    throw new Error("The gateway does not answer.");
  }
  const answer = await response.json().catch(() => ({ detail: `The gateway gives status ${response.status}.` }));
  if (!response.ok) throw new Error(answer.detail, { cause: response.status });
  return answer;
}

/** Asks for what the address names. It gives a function that draws that, and for how many ms it may be believed. */
async function load(address) {
  const me = await ask("me");
  byId("source").textContent = me.name;
  if (address.settings) {
    const drawn = await settingsView(address.settings, credential());
    return { view: () => drawn };
  }
  if (address.target) {
    const found = await ask("package", { target: address.target });
    return { view: (isOld) => packageView(found, address, isOld), lasts: Math.min(1000 * found.lasts, BELIEVED_MS) };
  }
  const { text = "", ecosystem = "", own = "false", after = "" } = address;
  const found = await ask("projects", { text, ecosystem, own, after });
  return { view: () => projectsView(found, address, me.ecosystems) };
}

// The first clock may stand still while a computer sleeps, and the second may be put back.
const now = () => [performance.now(), Date.now()];
const since = (then) => Math.max(...now().map((it, at) => it - then[at]));

let shown = {}; // `view` and `lasts`, when it was `asked`, and whether it is `loading`, has `failed` or `isOld`

async function draw({ quietly = false } = {}) {
  for (const id of ["search", "menu", "leave"]) byId(id).hidden = !credential();
  byId("gate").hidden = Boolean(credential());
  if (!credential()) {
    shown = {};
    byId("source").textContent = "";
    hasProvider().then((has) => (byId("provider").hidden = !has));
    return show(byId("board"));
  }
  const address = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  // A list stays until the next has come, so that its buttons keep the focus.
  if (!quietly && (address.target || shown.lasts !== undefined || !shown.view)) present(make("p.remark", "Loading…"));
  const asked = now();
  const turn = (shown = { ...(quietly && shown), loading: true });
  try {
    const loaded = await load(address);
    if (turn !== shown) return;
    shown = { ...loaded, asked };
    paint();
  } catch (error) {
    if (turn !== shown) return;
    shown = { asked: now(), failed: error.cause !== 400 };
    if (error.cause === 401) signOut("That token is not valid, or has ended. Sign in again.");
    else present(make("p.card.failure", { role: "alert" }, make("bdi", error.message)));
  }
}

function present(...content) {
  const hadFocus = byId("board").contains(document.activeElement);
  show(byId("board"), content);
  if (hadFocus && document.activeElement === document.body) byId("board").focus({ preventScroll: true });
}

const ageText = () => `${shown.isOld ? "Not known just now. The last answer is" : "This answer is"} ${Math.floor(since(shown.asked) / 1000)} s old.`;

function paint() {
  shown.isOld = since(shown.asked) > shown.lasts;
  present(shown.lasts !== undefined && make(`p.${shown.isOld ? "failure" : "remark"}`, { id: "age" }, ageText()), shown.view(shown.isOld));
}

/** So that a tab that is left open neither goes on calling a version allowed, nor keeps an error. */
function tick() {
  if (!credential() || document.hidden || !shown.asked) return;
  const age = since(shown.asked);
  if (shown.lasts !== undefined) {
    if (shown.isOld === age > shown.lasts) byId("age").textContent = ageText();
    else paint();
  }
  const isDue = shown.failed ? age > RETRY_MS : age > Math.max(shown.lasts / 3, RETRY_MS);
  if (isDue && !shown.loading) draw({ quietly: true });
}

const tell = (trouble) => (byId("trouble").textContent = trouble);

function signOut(why = "") {
  sessionStorage.removeItem("token");
  tell(why);
  endGrantedToken((text) => tell(why || text));
  draw();
}

function signIn(token) {
  sessionStorage.setItem("token", token);
  tell("");
}

byId("gate").onsubmit = (event) => {
  event.preventDefault();
  const token = byId("token").value.match(/keel[a-z]?_[\w-]+/); // also as it is pasted from a file
  byId("token").value = "";
  if (!token) return signOut("That is no token.");
  signIn(token[0]);
  draw();
};
byId("search").onsubmit = (event) => {
  event.preventDefault();
  const text = byId("query").value.trim();
  const before = location.hash;
  location.hash = new URLSearchParams(/^pkg:\S+$/i.test(text) ? { target: text } : { text });
  if (location.hash === before) draw();
};
byId("leave").onclick = () => signOut();
byId("provider").onclick = () => goToProvider().catch((error) => signOut(error.message));
addEventListener("hashchange", () => draw());
setInterval(tick, TICK_MS);
document.addEventListener("visibilitychange", tick);
endGrantedToken(tell, { resumes: true });

try {
  const granted = await backFromProvider();
  if (granted) {
    signIn(granted);
    if (!location.hash) history.replaceState(null, "", "#settings=pip");
  }
} catch (error) {
  tell(error.message);
}
draw();
