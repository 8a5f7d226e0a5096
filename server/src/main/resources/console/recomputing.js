// Judging the chosen days again: how far it has got, what it would change, and applying that.

import { download, json, pages, session } from "./api.js";
import { billChanges } from "./bill-changes.js";
import { button, element, quiet, table } from "./dom.js";
import { patiently, pause } from "./live.js";
import { actions } from "./panel.js";
import { go } from "./route.js";
import { remarks } from "./visit-panel.js";
import { count, duration, moment, number } from "./words.js";

const PAUSE_MILLIS = 500;
const FIRST_DIFFERENCES = 1000;

/** @param {Route} route @param {import("./api.js").Query} days with `from` and `to` */
export async function recompute(route, { from, to }) {
  const order = {
    from,
    to,
    zones: route.zone ? [route.zone] : undefined,
    devices: route.device ? [route.device] : undefined,
  };
  /** @type {Recomputation} */
  const { id } = await json("recomputations", {}, { method: "POST", body: JSON.stringify(order) });
  go({ ...route, recomputation: id });
}

/** @param {HTMLElement} results @param {Route} route @param {AbortSignal} signal */
export async function showRecomputation(results, route, signal) {
  const { recomputation = "", ...visits } = route;
  const path = `recomputations/${encodeURIComponent(recomputation)}`;
  const discard = () => json(path, {}, { method: "DELETE" }).then(() => go(visits));
  const apply = () =>
    json(`${path}/apply`, {}, { method: "POST" }).then(() => showRecomputation(results, route, signal));
  /** @type {() => Promise<Recomputation>} */
  const ask = () => patiently(signal, () => json(path, {}, { signal }));
  let job = await ask();
  const heading = element("h2", {});
  results.replaceChildren(
    heading,
    scopeOf(job),
    actions(session.manages && !job.applying && button("Discard", discard)),
  );
  for (; job.state === "running"; job = await ask()) {
    heading.textContent = `${job.applying ? "Applying" : "Recomputing"}: ${Math.round(100 * job.progress)}%`;
    await pause(PAUSE_MILLIS);
  }
  const isDone = job.state === "done";
  /** @type {{items: Visit[], more: boolean}} */
  const { items, more } = isDone
    ? await patiently(signal, () => pages("visits", "visits", { recomputation }, FIRST_DIFFERENCES, signal))
    : { items: [], more: false };
  const bills = await patiently(signal, () => billChanges(items, signal));
  results.replaceChildren(
    element("h2", { className: job.error ? "bad" : "" }, outcomeOf(job)),
    scopeOf(job),
    job.unjudged_devices > 0
      ? element("p", {}, `Some of the period could not be judged for ${count(job.unjudged_devices, "device")}.`)
      : "",
    ...(job.unjudged ?? []).map(({ device, from, to, cause }) =>
      element("p", {}, `${device}, from ${moment(from)} to ${moment(to)}: ${cause}.`),
    ),
    actions(
      session.manages && items.length > 0 && button("Apply these changes", apply, "primary"),
      items.length > 0 && button("Download all as CSV", () => download("visits", { recomputation })),
      session.manages && isDone && button("Discard", discard),
      button("Back to the visits", () => go(visits)),
      more && quiet(`Only ${count(items.length, "change")} are shown.`),
    ),
    items.length > 0 ? tableOf(items, bills) : "",
  );
}

/** @param {Recomputation} job */
function scopeOf({ from, to, zones, devices }) {
  return element(
    "p",
    {},
    `From ${moment(from)} to ${moment(to)}, for ${zones?.join(", ") ?? "all zones"} and ${devices?.join(", ") ?? "all devices"}.`,
  );
}

/** @param {Recomputation} job */
function outcomeOf({ state, error, added, changed, removed }) {
  if (error) return `Recomputing has failed: ${error}`;
  return state === "applied"
    ? `Added ${count(added, "visit")}, changed ${number(changed)} and removed ${number(removed)}`
    : `Applying would add ${count(added, "visit")}, change ${number(changed)} and remove ${number(removed)}`;
}

/** @param {Visit[]} differences @param {Map<Visit, string[]>} bills */
function tableOf(differences, bills) {
  const rows = differences
    .sort((a, b) => Date.parse(b.entered_at) - Date.parse(a.entered_at))
    .map((visit) => [
      visit.change,
      moment(visit.entered_at),
      visit.device,
      visit.zone,
      moment(visit.exited_at) ?? "still inside",
      duration(visit.change === "removed" ? visit.dwell_s : visit.before?.dwell_s),
      visit.change !== "removed" && duration(visit.dwell_s),
      visit.before &&
        element(
          "div",
          { className: "was" },
          [...changesFrom(visit.before, visit), ...(bills.get(visit) ?? [])].join("; "),
        ),
    ]);
  return table(["Change", "Entered", "Device", "Zone", "Exited", "Dwell before", "Dwell after", "It was"], rows);
}

/** The earlier value of each field that differs. @param {Visit} before @param {Visit} after */
function changesFrom(before, after) {
  /** @param {Visit} visit @returns {Record<string, string>} */
  const described = (visit) => ({
    entered_at: `entered ${exactly(visit.entered_at)}`,
    exited_at: visit.exited_at ? `exited ${exactly(visit.exited_at)}` : "still inside",
    last_inside_at: `last inside ${exactly(visit.last_inside_at)}`,
    unobserved_s: `unobserved for ${duration(visit.unobserved_s)}`,
    doubtful_s: `in doubt for ${duration(visit.doubtful_s ?? 0)}`,
    revision: `by revision ${visit.revision}`,
    remarks: remarks({ ...visit, amended: false, version: 1, doubtful_s: 0 }) || "with no remark",
  });
  const now = described(after);
  return Object.entries(described(before))
    .filter(([field, text]) => text !== now[field])
    .map(([, text]) => text);
}

/** @param {string} time */
function exactly(time) {
  const millis = new Date(time).getUTCMilliseconds();
  return `${moment(time)}${millis ? ` and ${millis} ms` : ""}`;
}
