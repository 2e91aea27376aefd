// Following the nodes, and what to conclude when this replica falls silent.

import { ask, showsOldStates } from "./api.js";
import { credential } from "./session.js";
import { redraw, state } from "./state.js";

const POLL_MS = 400;
const SILENT_MS = 2500;
const PATIENCE_MS = 15_000;

/** Seconds since the replica last answered. The browser's own date is never used. */
export const elapsed = () => (performance.now() - state.heard) / 1000;

export const isSilent = () => state.unanswered !== undefined && performance.now() - state.unanswered > SILENT_MS;

/** Also true in a tab that was hidden, and so has not asked. */
export const isOutdated = () => isSilent() || 1000 * elapsed() > SILENT_MS + POLL_MS;

export const nodesOf = (role) => state.cluster.health.nodes.filter((node) => node.role === role);

export const isFresh = (node) => node.serving && node.beat_age !== null && node.beat_age <= state.cluster.late;

/** Whether this replica lacks what other nodes have. For a moment, a follower may be behind its leader. */
export function isBehind() {
  const { replica, health, late } = state.cluster;
  const own = nodesOf("authority").find((node) => node.name === replica);
  const stale = own && !own.error && !isFresh(own) && health.beat_age !== null && health.beat_age <= late;
  return Boolean(stale) || state.heard - state.trailing > SILENT_MS;
}

/** Whether there may be stops that the page does not show. */
export const isInDoubt = () => isOutdated() || !state.cluster.health.leader || isBehind() || showsOldStates();

export async function followCluster() {
  for (;;) {
    if (credential() && !document.hidden) {
      state.unanswered ??= performance.now();
      try {
        const cluster = await ask("nodes", {}, { signal: AbortSignal.timeout(PATIENCE_MS) });
        const { leader, nodes } = cluster.health;
        const trails = nodes.some((node) => node.role === "authority" && node.name === leader && node.version > cluster.version);
        const trailing = trails ? (state.trailing ?? performance.now()) : undefined;
        Object.assign(state, { cluster, heard: performance.now(), unanswered: undefined, trailing });
      } catch {
        // The alarm tells of it.
      }
      redraw();
    }
    await new Promise((wake) => {
      setTimeout(wake, POLL_MS);
      state.wake = wake;
    });
  }
}
