// The page of visits: stays by zone or device and period, with their exact dwell.

import { download, isDevice, pages, Refusal, requireDevice, revisionsOf, session } from "./api.js";
import { button, byId, element, onSubmit, quiet, table } from "./dom.js";
import { showUnerased } from "./erased.js";
import { patiently } from "./live.js";
import { actions, link } from "./panel.js";
import { recompute, showRecomputation } from "./recomputing.js";
import { go, typedInto } from "./route.js";
import { showTotals } from "./totals.js";
import { remarks, viewOf } from "./visit-panel.js";
import { clock, count, duration, moment, startOf } from "./words.js";

const FIRST_VISITS = 1000;

/** @param {Route} route @param {AbortSignal} signal */
export async function showVisits(route, signal) {
  /** @param {string} label @param {keyof Route} name @param {Partial<HTMLInputElement>} [kind] */
  const field = (label, name, kind = { placeholder: "any" }) =>
    element("label", {}, label, element("input", { name, value: route[name] ?? "", ...kind }));
  const period = element(
    "select",
    { name: "period" },
    element("option", { value: "" }, "ended on these days"),
    element("option", { value: "overlap", selected: route.period === "overlap" }, "overlap these days"),
  );
  const hours = element(
    "select",
    { name: "hours" },
    ...Object.entries({ "": "all time", in: "time in hours", out: "time out of hours" }).map(([value, label]) =>
      element("option", { value, selected: route.hours === value }, label),
    ),
  );
  const minutes = { type: "number", min: "0", step: "any" };
  const all = element("input", { name: "all", type: "checkbox", value: "true", checked: Boolean(route.all) });
  const form = element(
    "form",
    { id: "visit-filters", className: "of-view", autocomplete: "off" },
    field("Zone id", "zone"),
    field("Device id", "device"),
    field("Tag", "tag"),
    field("Group", "group"),
    field("Least dwell (min)", "minutes", minutes),
    field(`First day (${clock.utc ? "UTC" : "local"})`, "first", { type: "date" }),
    field("Last day", "last", { type: "date" }),
    element("label", {}, "Visits that", period),
    field("Join gaps of up to (min)", "join", minutes),
    field("Totals by", "by", { placeholder: "zone, device or property.NAME" }),
    field("Free time in totals (min)", "free", minutes),
    element("label", {}, "Beyond that, count", hours),
    session.admin && element("label", { className: "inline" }, all, "Every operator"),
    element("button", { className: "primary" }, "Show"),
  );
  onSubmit(form, () => go({ page: "visits", ...typedInto(form) }));
  const results = element("div", { id: "visits" });
  const canRecompute = session.manages && route.first && route.last && !route.recomputation;
  const again = button("Recompute these days", () => recomputeAs({ page: "visits", ...typedInto(form) }, signal));
  byId("visits-page").replaceChildren(form, canRecompute ? actions(again) : "", caveatOf(route), results);
  await showUnerased(results, signal, async (showing) => {
    if (route.recomputation) return showRecomputation(results, route, showing);
    const query = queryOf(route.all ? route : await asMeant(route, showing));
    if (!route.by) return list(results, query, FIRST_VISITS, showing);
    if (route.all) await patiently(showing, () => requireKnown(query, showing));
    await showTotals(results, { ...query, by: route.by, free_s: seconds(route.free), hours: route.hours }, showing);
  });
}

/** It must change no visit that the form leaves out. @param {Route} typed @param {AbortSignal} signal */
async function recomputeAs(typed, signal) {
  if (typed.tag || typed.minutes || typed.group || typed.join || typed.by || typed.all) {
    throw new Refusal(0, "A recomputation goes only by zone, device and days. Clear the tag and the other fields.");
  }
  if (!typed.first || !typed.last) throw new Refusal(0, "Choose the first and the last day.");
  const meant = await asMeant(typed, signal);
  return recompute(meant, queryOf({ ...meant, period: "overlap" }));
}

/** Blanks round a device's id are left out, unless a device has them. @param {Route} route @param {AbortSignal} signal */
async function asMeant(route, signal) {
  const { device } = route;
  if (!device || device === device.trim()) return route;
  return (await patiently(signal, () => isDevice(device, signal))) ? route : { ...route, device: device.trim() };
}

/** A mistyped id must not pass for one with no visits. @param {import("./api.js").Query} query @param {AbortSignal} signal */
async function requireKnown({ zone, device, all_operators: all }, signal) {
  if (!all) {
    if (zone) await revisionsOf(String(zone), signal);
    if (device) await requireDevice(String(device), signal);
  } else if (device && !(await pages("visits", "visits", { device, all_operators: all }, 0, signal)).more) {
    throw new Refusal(404, `No operator has a visit of a device '${device}'.`);
  }
}

/** What the choice of days does to a bill. @param {Route} route */
function caveatOf({ first, last, period, recomputation }) {
  if (recomputation || !(first || last)) return "";
  return period === "overlap"
    ? element(
        "p",
        { className: "bad" },
        "A stay that reaches beyond these days counts whole, here and on its other days.",
      )
    : quiet("Each stay counts on the day on which it ended, so open ones are left out.");
}

/** @param {Route} route @returns {import("./api.js").Query} */
function queryOf({ zone, device, tag, group, minutes, join, all, first, last, period }) {
  const [from, to] = [first && startOf(first), last && startOf(last, 1)];
  if (from && to && from >= to) throw new Refusal(0, "The first day is after the last.");
  const days = period === "overlap" ? { from, to } : { exited_from: from, exited_to: to };
  return {
    zone,
    device,
    tag,
    group,
    min_dwell_s: seconds(minutes),
    join_gap_s: seconds(join),
    all_operators: all,
    ...days,
  };
}

/** @param {string | undefined} minutes */
function seconds(minutes) {
  // In binary, 60 times 8.3 is a little over 498.
  return minutes && Math.ceil(Math.round(60_000 * Number(minutes)) / 1000);
}

/** What else a joined stay's panel needs to find all of it. @param {Visit} visit @param {import("./api.js").Query} query */
function joiningOf({ episodes = [] }, { join_gap_s: gap, tag }) {
  return episodes.length > 1 ? { gap: String(gap), tag: String(tag ?? "") } : {};
}

/** @param {HTMLElement} results @param {import("./api.js").Query} query @param {number} wanted @param {AbortSignal} signal */
async function list(results, query, wanted, signal) {
  /** @type {{items: Visit[], more: boolean, completeFrom?: string}} */
  const { items, more, completeFrom } = await patiently(signal, () => pages("visits", "visits", query, wanted, signal));
  if (items.length === 0) await patiently(signal, () => requireKnown(query, signal));
  const rows = items
    .sort((a, b) => Date.parse(b.entered_at) - Date.parse(a.entered_at))
    .map((visit) => [
      link(moment(visit.entered_at), { ...viewOf(visit), ...joiningOf(visit, query), operator: visit.operator }),
      query.all_operators ? `${visit.operator}: ${visit.device}` : visit.device,
      visit.zone,
      moment(visit.exited_at) ?? "still inside",
      duration(visit.dwell_s),
      visit.unobserved_s > 0 && duration(visit.unobserved_s),
      remarks(visit),
    ]);
  const total = duration(items.reduce((sum, visit) => sum + Math.round(1000 * visit.dwell_s), 0) / 1000);
  const visits = count(items.length, "visit");
  results.replaceChildren(
    element(
      "h2",
      {},
      more ? `${visits} shown. There are more, perhaps earlier or later` : `${visits}, ${total} in all`,
    ),
    completeFrom ? element("p", {}, `Retention has dropped visits that ended before ${moment(completeFrom)}.`) : "",
    actions(
      button("Download all as CSV", () => download("visits", query)),
      more && button("Show more", () => list(results, query, 3 * wanted, signal)),
      quiet(`As of ${moment(Date.now())}. Choose a visit's start to see its track.`),
    ),
    rows.length > 0 ? table(["Entered", "Device", "Zone", "Exited", "Dwell", "Unobserved", "Remarks"], rows) : "",
  );
}
