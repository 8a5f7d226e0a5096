// The list of alerts: the latest of the log, and above them those that arrive. A browser cannot
// show a busy operator's every alert, so when it falls behind it skips to the newest and says so.

import { badge } from "./alert-panel.js";
import { isRefusal, json } from "./api.js";
import { button, byId, element, inputById } from "./dom.js";
import { keepCurrent } from "./live.js";
import { go } from "./route.js";
import { moment } from "./words.js";

const ALL_TYPES = "enter,exit,linger,speeding,silent,resumed";
const KEPT_ALERTS = 200;
const PAGE_ALERTS = 2000;
const PAUSE_MILLIS = 300;
const WAIT_SECONDS = 3;
const MAX_PULSES = 30;
const LOOK_BACK_MILLIS = [1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e12];
const HALVINGS = 20;
const BURST_PAGES = 10;

/** As they were when the list began, since a group's name may be half typed. */
let filters = { hours: "", group: "" };

/** @typedef {{alerts: Alert[], cursor: string, caught_up: boolean}} Page */

/** @param {import("./map.js").MapView} view @param {AbortSignal} signal */
export function followAlerts(view, signal) {
  const [list, state] = [byId("alerts"), byId("feed-state")];
  filters = { hours: inputById("feed-hours").value, group: inputById("feed-group").value.trim() };
  list.replaceChildren();
  state.textContent = "loading";
  /** @type {string | undefined} */
  let cursor;
  /** @type {Alert[]} */
  let unshown = [];
  let skipped = false;
  /** The ids that the list opened with, of which some may have been logged after `cursor`. */
  let opening = new Set();

  const open = async () => {
    const page = await latest(signal);
    cursor = page.cursor;
    opening = new Set(page.alerts.map((alert) => alert.id));
    list.replaceChildren(...byTime(page.alerts).slice(-KEPT_ALERTS).reverse().map(row));
    if (page.alerts.length > 0) list.prepend(element("li", { className: "quiet divider" }, "Logged earlier"));
  };
  const advance = async () => {
    const wait = unshown.length === 0 && state.textContent?.startsWith("live") ? WAIT_SECONDS : 0;
    const page = await read(cursor, wait, signal);
    skipped ||= isFull(page);
    cursor = isFull(page) ? await endOfLog(signal) : page.cursor;
    page.alerts.slice(-MAX_PULSES).forEach((alert) => view.pulse(alert));
    const fresh = page.alerts.filter((alert) => !opening.has(alert.id));
    unshown = [...unshown, ...byTime(fresh)].slice(-KEPT_ALERTS);

    // The list holds still under a mouse, so that a row can be clicked. A finger never leaves.
    const held = list.matches(":hover") && matchMedia("(hover: hover)").matches;
    state.textContent = held && unshown.length > 0 ? "paused under the pointer" : skipped ? "live, a sample" : "live";
    if (!held) {
      unshown.forEach((alert) => list.prepend(row(alert)));
      unshown = [];
      while (list.querySelectorAll("button").length > KEPT_ALERTS) list.lastElementChild?.remove();
    }
  };
  void keepCurrent(list, PAUSE_MILLIS, signal, async () => {
    try {
      await (cursor === undefined ? open() : advance());
    } catch (error) {
      if (!signal.aborted) state.textContent = "not updating";
      if (isRefusal(error, 410)) cursor = undefined;
      throw error;
    }
  });
}

/**
 * The log's last alerts. It can be read only forwards, from a time, so this looks further and further back, and
 * comes halfway in again where one page does not reach the end.
 * @param {AbortSignal} signal
 */
async function latest(signal) {
  const nowMillis = Date.now();
  /** @param {number} backMillis */
  const since = (backMillis) => read(new Date(nowMillis - backMillis).toISOString(), 0, signal);
  let best = await read("now", 0, signal);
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
      return best.alerts.length >= KEPT_ALERTS ? best : await filledUp(best, page, signal);
    }
    [near, best] = [far, page];
    if (best.alerts.length >= KEPT_ALERTS) break;
  }
  return best;
}

/**
 * The log's last few alerts, behind the end of the burst that came before them. A burst too long to read to its end was
 * logged in a moment, so that any part of it is as late as another.
 * @param {Page} last @param {Page} burst its first page @param {AbortSignal} signal
 */
async function filledUp(last, burst, signal) {
  let { alerts } = burst;
  for (let page = burst, i = 1; i < BURST_PAGES && isFull(page); i++) {
    page = await read(page.cursor, 0, signal);
    alerts = alerts.concat(page.alerts);
  }
  const listed = new Set(last.alerts.map((alert) => alert.id));
  const before = byTime(alerts.filter((alert) => !listed.has(alert.id)));
  return { ...last, alerts: [...before.slice(last.alerts.length - KEPT_ALERTS), ...last.alerts] };
}

/** @param {string | undefined} cursor @param {number} wait @param {AbortSignal} signal @returns {Promise<Page>} */
function read(cursor, wait, signal) {
  return json("alerts", { cursor, limit: PAGE_ALERTS, wait, types: ALL_TYPES, ...filters }, { signal });
}

/** @param {AbortSignal} signal */
async function endOfLog(signal) {
  return (await read("now", 0, signal)).cursor;
}

/** Whether the log goes on well beyond it. Shards share a page, so a full one may hold less than was asked for. @param {Page} page */
function isFull(page) {
  return !page.caught_up && page.alerts.length >= KEPT_ALERTS;
}

/** @param {Alert[]} alerts */
function byTime(alerts) {
  return alerts.toSorted((a, b) => Date.parse(a.time) - Date.parse(b.time));
}

/** @param {Alert} alert */
function row(alert) {
  const zone = ` ${alert.zone ?? ""}${alert.cause === "zone_edit" ? " (edit)" : ""}${alert.in_hours === false ? " (out of hours)" : ""}`;
  const open = button(badge(alert), () => go({}, alert));
  open.append(
    element("span", { className: "what" }, alert.device, element("span", { className: "quiet" }, zone)),
    element("time", { className: "quiet" }, moment(alert.time)),
  );
  return element("li", {}, open);
}
