// Signing in with the company's provider: the authorization code flow, with PKCE.
// The page makes up its token, and the replica grants it once the provider has confirmed the code.

const LOGIN = "/v1/login";
const NO_PROVIDER = 400;
const ENDING_MS = 20_000;
const RETRY_MS = 2000;

const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const base64url = (bytes) => btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const secret = () => base64url(crypto.getRandomValues(new Uint8Array(32)));
const sha256 = async (text) => new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text)));
const HOME = document.documentElement.dataset.home ?? "/ui";
const redirectUri = () => location.origin + HOME;

/** As `reading_token` in trust/tokens.py. */
export async function readingToken(token) {
  if (token.startsWith("keelr_")) return token;
  const auditing = token.startsWith("keela_") ? token : `keela_${hex(await sha256(`audit:${token}`))}`;
  return `keelr_${hex(await sha256(`read:${auditing}`))}`;
}

const tokenId = async (token) => hex(await sha256(await readingToken(token)));

async function answerOf(options) {
  const response = await fetch(LOGIN, options);
  if (!response.ok) throw new Error(`Signing in failed: ${await response.text()}`, { cause: response.status });
  return response.json();
}

export const hasProvider = () => answerOf().then(() => true, (error) => error.cause !== NO_PROVIDER);

export async function goToProvider() {
  const provider = await answerOf();
  const begun = { token: `keel_${secret()}`, verifier: secret(), state: secret(), view: location.hash };
  sessionStorage.setItem("signing-in", JSON.stringify(begun));
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: redirectUri(),
    state: begun.state,
    nonce: await tokenId(begun.token),
    code_challenge: base64url(await sha256(begun.verifier)),
    code_challenge_method: "S256",
  })) url.searchParams.set(name, value);
  location.assign(url);
}

/** The new token, if the provider has just sent the browser back here. */
export async function backFromProvider() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return undefined;
  const begun = JSON.parse(sessionStorage.getItem("signing-in"));
  sessionStorage.removeItem("signing-in");
  history.replaceState(null, "", HOME + (begun?.view ?? ""));
  if (answer.get("state") !== begun?.state) throw new Error("That sign-in was not begun in this tab.");
  if (!answer.has("code")) throw new Error(`The provider refuses: ${answer.get("error_description") ?? answer.get("error")}`);
  const asked = {
    kind: "code",
    token_id: await tokenId(begun.token),
    code: answer.get("code"),
    code_verifier: begun.verifier,
    redirect_uri: redirectUri(),
  };
  sessionStorage.setItem("grant", JSON.stringify(await answerOf({ method: "POST", body: JSON.stringify(asked) })));
  sessionStorage.setItem("granted", begun.token);
  return begun.token;
}

/** What the token may do and when it ends, unless it was typed in. */
export const granted = () => JSON.parse(sessionStorage.getItem("grant"));

/**
 * A token that was typed in is not the page's to end. For as long as one that it was granted may
 * still work, it keeps trying, and `tell` has that said. Also call it after a reload.
 */
export async function endGrantedToken(tell, { resumes = false } = {}) {
  const token = sessionStorage.getItem(resumes ? "ending" : "granted");
  if (!token) return;
  if (!resumes) for (const name of ["granted", "grant"]) sessionStorage.removeItem(name);
  sessionStorage.setItem("ending", token);
  tell("Signing out…");
  for (;;) {
    const options = { method: "DELETE", headers: { Authorization: `Bearer ${token}` }, keepalive: true, signal: AbortSignal.timeout(ENDING_MS) };
    const response = await fetch(LOGIN, options).catch(() => undefined);
    if (response?.ok || response?.status === 401) break;
    tell("You are not signed out yet: the cluster has not confirmed it, so your token may still work. This tab keeps trying while it is open.");
    await new Promise((wake) => setTimeout(wake, RETRY_MS));
  }
  if (sessionStorage.getItem("ending") === token) sessionStorage.removeItem("ending");
  tell("");
}
