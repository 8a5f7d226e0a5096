// The list of alerts: the latest of the log, and above them those that arrive. A browser cannot
// show a busy operator's every alert, so when it falls behind it skips to the newest and says so.

import { byTime, endOfLog, isFull, KEPT_ALERTS, latest, latestPassing, read } from "./alert-log.js";
import { badge } from "./alert-panel.js";
import { isRefusal, revisionsOf } from "./api.js";
import { button, byId, element, reasonFor } from "./dom.js";
import { chosenFilter } from "./feed-filters.js";
import { keepCurrent, pause } from "./live.js";
import { go } from "./route.js";
import { moment } from "./words.js";

const PAUSE_MILLIS = 300;
const WAIT_SECONDS = 3;
const MAX_PULSES = 30;

/** @param {import("./map.js").MapView} view @param {AbortSignal} signal */
export function followAlerts(view, signal) {
  const [list, state] = [byId("alerts"), byId("feed-state")];
  const filter = chosenFilter();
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
    if (filter.zone) await revisionsOf(filter.zone, signal);
    /** @type {Awaited<ReturnType<typeof latestPassing>>} */
    const page = await (filter.narrows ? latestPassing : latest)(filter, signal);
    cursor = page.cursor;
    opening = new Set(page.alerts.map((alert) => alert.id));
    list.replaceChildren(...byTime(page.alerts).slice(-KEPT_ALERTS).reverse().map(row));
    if (page.alerts.length > 0) list.prepend(element("li", { className: "quiet divider" }, "Logged earlier"));
    if (page.searchedFromMillis) {
      const text = `The log is too long to search whole. Alerts logged before ${moment(page.searchedFromMillis)} may be missing.`;
      list.prepend(element("li", { className: "bad divider" }, text));
    }
  };
  const advance = async () => {
    const wait = unshown.length === 0 && state.textContent?.startsWith("live") ? WAIT_SECONDS : 0;
    const page = await read(filter, cursor, wait, signal);
    skipped ||= isFull(page);
    cursor = isFull(page) ? await endOfLog(filter, signal) : page.cursor;
    page.alerts.slice(-MAX_PULSES).forEach((alert) => view.pulse(alert));
    const fresh = page.alerts.filter((alert) => !opening.has(alert.id));
    unshown = [...unshown, ...byTime(fresh)].slice(-KEPT_ALERTS);

    // The list holds still under a mouse, so that a row can be clicked. A finger never leaves.
    const held = list.matches(":hover") && matchMedia("(hover: hover)").matches;
    const isBehind = filter.narrows && !page.caught_up && !isFull(page);
    const pace = isBehind ? "catching up" : skipped ? "live, a sample" : "live";
    state.textContent = held && unshown.length > 0 ? "paused under the pointer" : pace;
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
      const isMistaken = filter.narrows && (isRefusal(error, 404) || isRefusal(error, 400));
      if (isMistaken || isRefusal(error, 410)) cursor = undefined;
      if (!isMistaken || signal.aborted) throw error;
      list.replaceChildren(element("li", { className: "bad divider" }, reasonFor(error)));
      await pause(1000 * WAIT_SECONDS);
    }
  });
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
