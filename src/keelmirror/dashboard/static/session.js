// Who is signed in. The token stays in this tab, and is sent only as a header.

import { byId } from "./dom.js";
import { backFromProvider, endGrantedToken, goToProvider, hasProvider } from "./provider.js";
import { redraw, state } from "./state.js";

export const INVALID = "That token is not valid.";
export const ENDED = "Your token has been withdrawn or has expired. Sign in again.";

export const credential = () => sessionStorage.getItem("token");

export const may = (...scopes) => scopes.some((scope) => state.cluster.viewer.scopes.includes(scope));

export function signIn(token) {
  sessionStorage.setItem("token", token);
  changed("");
}

export function signOut(why = "") {
  sessionStorage.removeItem("token");
  changed(why);
  endGrantedToken((text) => tell(why || text));
}

const tell = (trouble) => (byId("trouble").textContent = trouble);

function changed(trouble) {
  tell(trouble);
  byId("gate").hidden = Boolean(credential());
  byId("search").hidden = byId("leave").hidden = !credential();
  if (!credential()) hasProvider().then((has) => (byId("provider").hidden = !has));
  byId(credential() ? "query" : "token").focus();
  dispatchEvent(new Event("session"));
  redraw();
}

export function startSession() {
  byId("gate").onsubmit = (event) => {
    event.preventDefault();
    // Also as it is pasted from a TOML file.
    const token = byId("token").value.match(/keel[a-z]?_[\w-]+/);
    byId("token").value = "";
    if (token) signIn(token[0]);
    else signOut(INVALID);
  };
  byId("leave").onclick = () => signOut();
  const failed = (error) => changed(error.message);
  byId("provider").onclick = () => goToProvider().catch(failed);
  backFromProvider().then((token) => token && signIn(token), failed);
  changed("");
  endGrantedToken(tell, { resumes: true });
}
