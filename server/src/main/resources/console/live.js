// Keeping a part of the page current, and saying so when it is not.

import { Refusal } from "./api.js";
import { byId, isAbort, reasonFor } from "./dom.js";
import { moment } from "./words.js";

const RETRY_MILLIS = 1000;

/** Each part that is out of date: why, and since when. @type {Map<object, {reason: string, sinceMillis: number}>} */
const stale = new Map();

/** The time in the banner. A part that is seldom updated, and fails later, does not turn it back. */
let bannerMillis = 0;

/**
 * Runs `step` now and after each pause, while the tab is visible, until `signal` aborts. While it fails, `part` is
 * dimmed, and a banner says why.
 * @param {HTMLElement} part @param {number} pauseMillis @param {AbortSignal} signal @param {() => Promise<unknown>} step
 */
export async function keepCurrent(part, pauseMillis, signal, step) {
  const task = {};
  let sinceMillis = Date.now();
  /** @param {string} [reason] */
  const mark = (reason) => {
    const wasStale = stale.has(task);
    if (reason) stale.set(task, { reason, sinceMillis });
    else stale.delete(task);
    if (reason || wasStale) part.classList.toggle("stale", Boolean(reason));
    showBanner();
  };
  signal.addEventListener("abort", () => mark());
  while (!signal.aborted) {
    try {
      if (!document.hidden) {
        await step();
        sinceMillis = Date.now();
        mark();
      }
    } catch (error) {
      if (!isAbort(error) && !signal.aborted) mark(reasonFor(error));
    }
    await pause(stale.has(task) || document.hidden ? RETRY_MILLIS : pauseMillis);
  }
}

/**
 * Tries `step` until the cluster can answer it. A refusal that waiting will not cure is thrown.
 * @template T
 * @param {AbortSignal} signal @param {() => Promise<T>} step
 */
export async function patiently(signal, step) {
  const [task, sinceMillis] = [{}, Date.now()];
  try {
    for (;;) {
      try {
        const result = await step();
        signal.throwIfAborted();
        return result;
      } catch (error) {
        if (!(error instanceof Refusal && [0, 429, 502, 503, 504].includes(error.status))) throw error;
        stale.set(task, { reason: error.message, sinceMillis });
        showBanner();
      }
      await pause(RETRY_MILLIS);
      signal.throwIfAborted();
    }
  } finally {
    stale.delete(task);
    showBanner();
  }
}

function showBanner() {
  const [oldest] = [...stale.values()].sort((a, b) => a.sinceMillis - b.sinceMillis);
  byId("banner").hidden = !oldest;
  if (oldest) {
    bannerMillis = Math.max(bannerMillis, oldest.sinceMillis);
    byId("banner").textContent = `Not updated since ${moment(bannerMillis)}, and trying again. ${oldest.reason}`;
  } else {
    bannerMillis = 0;
  }
}

/** @param {number} millis */
export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
