// The list of arriving alerts. A browser cannot show a busy operator's every alert, so when it
// falls behind it skips to the newest and says so.

import { badge, showAlert } from "./alert-panel.js";
import { json } from "./api.js";
import { attempt, byId, element, repeat } from "./dom.js";

const KEPT_ALERTS = 200;
const PAUSE_MILLIS = 300;
const MAX_PULSES = 30;

/** @typedef {{alerts: Alert[], cursor: string, caught_up: boolean}} Page */

/** @param {Stage} stage @param {AbortSignal} signal */
export function followAlerts(stage, signal) {
  const list = byId("alerts");
  list.replaceChildren();
  /** The list opens with the start of the log. @type {string | undefined} */
  let cursor;
  /** @type {Alert[]} */
  let unshown = [];
  let skipped = false;
  void repeat(PAUSE_MILLIS, signal, async () => {
    const isFirst = cursor === undefined;
    const wait = isFirst || unshown.length > 0 ? 0 : 5;
    /** @type {Page} */
    const page = await json("alerts", { cursor, limit: KEPT_ALERTS, wait }, { signal });
    const behind = !page.caught_up && page.alerts.length === KEPT_ALERTS;
    skipped ||= behind;
    cursor = behind ? "now" : page.cursor;
    if (!isFirst) page.alerts.slice(-MAX_PULSES).forEach((alert) => stage.view.pulse(alert));
    unshown = [...unshown, ...page.alerts].slice(-KEPT_ALERTS);

    // The list holds still under the pointer, so that a row can be clicked.
    const held = list.matches(":hover");
    byId("feed-state").textContent = held ? "paused under the pointer" : skipped ? "live, a sample" : "live";
    if (!held) {
      unshown.forEach((alert) => list.prepend(row(stage, alert)));
      unshown = [];
      while (list.children.length > KEPT_ALERTS) list.lastElementChild?.remove();
    }
  });
}

/** @param {Stage} stage @param {Alert} alert */
function row(stage, alert) {
  const zone = element("span", { className: "quiet" }, ` ${alert.zone}${alert.cause === "zone_edit" ? " (edit)" : ""}`);
  const open = element(
    "button",
    { onclick: () => attempt(() => showAlert(stage, alert)) },
    badge(alert),
    element("span", { className: "what" }, alert.device, zone),
    element("span", { className: "quiet" }, new Date(alert.time).toLocaleTimeString("sv")),
  );
  return element("li", {}, open);
}
