// The page for developers: signing in, asking the gateway, and choosing the view by the address.

import { byId, make, show } from "./dom.js";
import { packageView, projectsView } from "./packages.js";
import { backFromProvider, endGrantedToken, goToProvider, hasProvider } from "./provider.js";
import { settingsView } from "./settings.js";

const PATIENCE_MS = 90_000;
const RENEW_MS = 30_000; // so that a tab that is left open does not go on calling a version allowed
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

async function view(address) {
  const me = await ask("me");
  byId("source").textContent = me.name;
  if (address.settings) return settingsView(address.settings, credential());
  if (address.target) return packageView(await ask("package", { target: address.target }), address);
  const { text = "", ecosystem = "", own = "false", after = "" } = address;
  return projectsView(await ask("projects", { text, ecosystem, own, after }), address, me.ecosystems);
}

let drawings = 0;

async function draw({ quietly = false } = {}) {
  const turn = ++drawings;
  for (const id of ["search", "menu", "leave"]) byId(id).hidden = !credential();
  byId("gate").hidden = Boolean(credential());
  if (!credential()) {
    byId("source").textContent = "";
    hasProvider().then((has) => (byId("provider").hidden = !has));
    return show(byId("board"));
  }
  if (!quietly) show(byId("board"), make("p.remark", "Loading…"));
  try {
    const drawn = await view(Object.fromEntries(new URLSearchParams(location.hash.slice(1))));
    if (turn === drawings) show(byId("board"), drawn);
  } catch (error) {
    if (turn !== drawings) return;
    if (error.cause === 401) signOut("That token is not valid, or has ended. Sign in again.");
    else show(byId("board"), make("p.card.failure", { role: "alert" }, make("bdi", error.message)));
  }
}

function signOut(why = "") {
  sessionStorage.removeItem("token");
  endGrantedToken();
  byId("trouble").textContent = why;
  draw();
}

function signIn(token) {
  sessionStorage.setItem("token", token);
  byId("trouble").textContent = "";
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
  location.hash = new URLSearchParams(/^pkg:/i.test(text) ? { target: text } : { text });
};
byId("leave").onclick = () => signOut();
byId("provider").onclick = () => goToProvider().catch((error) => signOut(error.message));
addEventListener("hashchange", () => draw());
const renew = () => credential() && !document.hidden && location.hash.includes("target=") && draw({ quietly: true });
setInterval(renew, RENEW_MS);
document.addEventListener("visibilitychange", renew);

try {
  const granted = await backFromProvider();
  if (granted) {
    signIn(granted);
    if (!location.hash) history.replaceState(null, "", "#settings=pip");
  }
} catch (error) {
  byId("trouble").textContent = error.message;
}
draw();
