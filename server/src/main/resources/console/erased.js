// Noticing that somebody has erased history, so that the page lets go of the alerts that it holds.

import { json, session } from "./api.js";
import { forgetAlerts } from "./route.js";

const STORED_COUNTS = "waypost-erasures-";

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
