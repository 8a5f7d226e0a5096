// Reading the log of alerts, and finding the latest ones in it.

import { json } from "./api.js";

export const KEPT_ALERTS = 200;
const PAGE_ALERTS = 2000;
const LOOK_BACK_MILLIS = [1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e12];
const HALVINGS = 20;
const BURST_PAGES = 10;
const SEARCHED_PAGES = 250;

/** @typedef {{alerts: Alert[], cursor: string, caught_up: boolean}} Page */
/** @typedef {ReturnType<typeof import("./feed-filters.js").chosenFilter>} Filter */

/**
 * The log's last alerts. It can be read only forwards, from a time, so this looks further and further back, and
 * comes halfway in again where one page does not reach the end.
 * @param {Filter} filter @param {AbortSignal} signal
 */
export async function latest(filter, signal) {
  const nowMillis = Date.now();
  /** @param {number} backMillis */
  const since = (backMillis) => read(filter, new Date(nowMillis - backMillis).toISOString(), 0, signal);
  let best = await read(filter, "now", 0, signal);
  let near = 0;
  for (let far of LOOK_BACK_MILLIS) {
    let page = await since(far);
    if (isFull(page)) {
      for (let i = 0; i < HALVINGS && far - near > 1 && best.alerts.length < KEPT_ALERTS; i++) {
        const middle = (near + far) / 2;
        const tried = await since(middle);
        if (isFull(tried)) [far, page] = [middle, tried];
        else [near, best] = [middle, tried];
      }
      return best.alerts.length >= KEPT_ALERTS ? best : await filledUp(filter, best, page, signal);
    }
    [near, best] = [far, page];
    if (best.alerts.length >= KEPT_ALERTS) break;
  }
  return best;
}

/**
 * The log's last few alerts, behind the end of the burst that came before them. A burst too long to read to its end was
 * logged in a moment, so that any part of it is as late as another.
 * @param {Filter} filter @param {Page} last @param {Page} burst its first page @param {AbortSignal} signal
 */
async function filledUp(filter, last, burst, signal) {
  let { alerts } = burst;
  for (let page = burst, i = 1; i < BURST_PAGES && isFull(page); i++) {
    page = await read(filter, page.cursor, 0, signal);
    alerts = alerts.concat(page.alerts);
  }
  return withEarlier(last, alerts);
}

/** @param {Page} last @param {Alert[]} alerts */
function withEarlier(last, alerts) {
  const listed = new Set(last.alerts.map((alert) => alert.id));
  const before = byTime(alerts.filter((alert) => !listed.has(alert.id)));
  return { ...last, alerts: [...before.slice(last.alerts.length - KEPT_ALERTS), ...last.alerts] };
}

/**
 * The last alerts that pass a filter. A page tells nothing of how many there are, so each look back is read to its end.
 * `searchedFromMillis` is set if the log was too long to go further.
 * @param {Filter} filter @param {AbortSignal} signal @returns {Promise<Page & {searchedFromMillis?: number}>}
 */
export async function latestPassing(filter, signal) {
  const nowMillis = Date.now();
  let best = await read(filter, "now", 0, signal);
  let [near, pagesLeft] = [0, SEARCHED_PAGES];
  for (const far of LOOK_BACK_MILLIS) {
    /** @type {Page} */
    let found = { alerts: [], cursor: new Date(nowMillis - far).toISOString(), caught_up: false };
    while (!found.caught_up) {
      if (pagesLeft-- === 0) return { ...withEarlier(best, found.alerts), searchedFromMillis: nowMillis - near };
      const page = await read(filter, found.cursor, 0, signal);
      found = { ...page, alerts: byTime([...found.alerts, ...page.alerts]).slice(-KEPT_ALERTS) };
    }
    [near, best] = [far, found];
    if (best.alerts.length >= KEPT_ALERTS) break;
  }
  return best;
}

/**
 * @param {Filter} filter @param {string | undefined} cursor @param {number} wait @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export async function read(filter, cursor, wait, signal) {
  /** @type {Page} */
  const page = await json("alerts", { cursor, limit: PAGE_ALERTS, wait, ...filter.query }, { signal });
  return { ...page, alerts: page.alerts.filter(filter.passes) };
}

/** @param {Filter} filter @param {AbortSignal} signal */
export async function endOfLog(filter, signal) {
  return (await read(filter, "now", 0, signal)).cursor;
}

/** Whether the log goes on well beyond it. Shards share a page, so a full one may hold less than was asked for. @param {Page} page */
export function isFull(page) {
  return !page.caught_up && page.alerts.length >= KEPT_ALERTS;
}

/** @param {Alert[]} alerts */
export function byTime(alerts) {
  return alerts.toSorted((a, b) => Date.parse(a.time) - Date.parse(b.time));
}
