// Asking the replica, and keeping the answers that the view uses current.

import { credential, ENDED, INVALID, signOut } from "./session.js";
import { redraw, state } from "./state.js";

const PATIENCE_MS = 90_000;
const RETRY_MS = 2000;
const OVERDUE_MS = 15_000;
const REST = 2; // a slow answer is not asked for again until this many times its duration has passed

export async function ask(path, query = {}, { body, signal = AbortSignal.timeout(PATIENCE_MS) } = {}) {
  const token = credential();
  let response, text;
  try {
    response = await fetch(`/ui/${path}?${new URLSearchParams(query)}`, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token}`, ...(body && { "Content-Type": "application/json" }) },
      body: body && JSON.stringify(body),
      signal,
    });
    text = await response.text();
  } catch {
    throw new Error("This replica does not answer.");
  }
  if (token !== credential()) throw new Error("You have signed out.");
  if (response.status === 401) signOut(state.cluster ? ENDED : INVALID);
  if (response.status === 503) throw new Error("This replica is catching up, and cannot say yet.");
  if (!response.ok) throw new Error(text, { cause: response.status });
  return JSON.parse(text);
}

const answers = new Map();
let used = new Set();

/**
 * The answer to one question: `value`, `error`, or neither while it loads. It is asked again once
 * `stamp` changes, and views see no answer but that to their own question, so none can be another's.
 */
export function watch(path, query, stamp = "") {
  const key = JSON.stringify([path, query]);
  used.add(key);
  if (!answers.has(key)) answers.set(key, { due: 0 });
  const answer = answers.get(key);
  if (answer.stamp !== stamp) answer.behind ??= performance.now();
  if (!answer.loading && answer.stamp !== stamp && performance.now() >= answer.due) load(answer, path, query, stamp);
  return answer;
}

async function load(answer, path, query, stamp) {
  const began = performance.now();
  answer.loading = new AbortController();
  try {
    const signal = AbortSignal.any([answer.loading.signal, AbortSignal.timeout(PATIENCE_MS)]);
    Object.assign(answer, { value: await ask(path, query, { signal }), error: undefined, stamp, behind: undefined });
    answer.due = performance.now() + REST * (performance.now() - began);
  } catch (error) {
    if (error.cause === 403) answer.value = undefined; // it is no longer the viewer's to see
    // Bad input stays bad. Anything else is tried again.
    Object.assign(answer, { error, stamp: error.cause === 400 ? stamp : undefined, due: performance.now() + RETRY_MS });
  }
  answer.loading = undefined;
  redraw();
}

/** Whether a package's state is shown from an answer that could not be renewed. */
export function showsOldStates() {
  const isOld = ({ value, error, behind }) => value && (error || performance.now() - behind > OVERDUE_MS);
  return [...answers].some(([key, answer]) => /^\["(project|search)"/.test(key) && isOld(answer));
}

export function askAgain(...paths) {
  for (const [key, answer] of answers) {
    if (paths.includes(JSON.parse(key)[0])) Object.assign(answer, { stamp: undefined, due: 0 });
  }
  redraw();
}

/** Call it after each drawing, to give up the questions that the view no longer has. */
export function dropUnused() {
  for (const [key, answer] of answers) {
    if (used.has(key)) continue;
    answer.loading?.abort();
    answers.delete(key);
  }
  used = new Set();
}
