// Noticing that somebody has erased history, so that the page lets go of what it holds of it.

import { json, session } from "./api.js";
import { element, isAbort, quiet, reasonFor } from "./dom.js";
import { forgetAlerts } from "./route.js";

const STORED_COUNTS = "waypost-erasures-";

const erasures = new EventTarget();

/** Has the views that show history load it again. */
export function announceErasure() {
  erasures.dispatchEvent(new Event("erased"));
}

/**
 * Runs `show` now and after each erasure, until `signal` aborts. Each run's own signal aborts as the next begins.
 * @param {HTMLElement} part is emptied first, and shows why a run has failed
 * @param {AbortSignal} signal @param {(signal: AbortSignal, isFirst: boolean) => Promise<unknown>} show
 */
export async function showUnerased(part, signal, show) {
  let work = new AbortController();
  /** @param {boolean} isFirst */
  const run = async (isFirst) => {
    work.abort();
    work = new AbortController();
    part.replaceChildren(quiet("Loading…"));
    try {
      await show(AbortSignal.any([signal, work.signal]), isFirst);
    } catch (error) {
      if (!isAbort(error)) part.replaceChildren(element("p", { className: "bad" }, reasonFor(error)));
    }
  };
  erasures.addEventListener("erased", () => void run(false), { signal });
  await run(true);
}

/**
 * Forgets the alerts that the tab has opened if the operator's erasures have changed since it last asked, also before a
 * reload. Returns whether they have.
 * @param {AbortSignal} signal
 */
export async function noticeErasures(signal) {
  const counts = JSON.stringify(await json("erasures/count", {}, { signal }));
  signal.throwIfAborted();
  const before = sessionStorage.getItem(STORED_COUNTS + session.operator) ?? counts;
  sessionStorage.setItem(STORED_COUNTS + session.operator, counts);
  if (before !== counts) forgetAlerts();
  return before !== counts;
}
