// One stay: its exact times, the whole track, and the zone as it was then.

import { download, pages, revisionsOf, track, trackQuery, zoneAt } from "./api.js";
import { button, element, facts, quiet, refill } from "./dom.js";
import { showUnerased } from "./erased.js";
import { patiently } from "./live.js";
import { latLng } from "./map.js";
import { ownProperties } from "./own-properties.js";
import { actions, link, openPanel } from "./panel.js";
import { lineage } from "./revisions.js";
import { go } from "./route.js";
import { boundsOf, EARLIER, marginLayer, SHOWN, zoneLayer } from "./shapes.js";
import { count, duration, moment } from "./words.js";

/** The track begins this long before a stay, and ends this long after. */
export const AROUND_MILLIS = 10 * 60_000;
const MAX_SHAPES = 10;
const GONE =
  "That visit is no longer kept. A correction removed it or joined it to another, or it was erased or expired.";

/** @param {{zone: string, device: string, episode: string}} stay @returns {Route} */
export function viewOf({ zone, device, episode }) {
  return { zone, device, episode };
}

/** What a device's clock has left in doubt. @param {Visit | Alert} stay */
export function doubts({ doubtful_s: seconds, doubtful_time: leapt }) {
  return {
    "May be longer by": seconds ? `${duration(seconds)}, if the device slept and its clock was right` : undefined,
    "Doubtful time": leapt ? "its clock leapt far, and no later position had borne that out" : undefined,
  };
}

/** @param {Visit} visit */
export function remarks(visit) {
  const flags = /** @type {const} */ (["amended", "late", "presumed", "crossed"]).filter((flag) => visit[flag]);
  const cause = {
    movement: "",
    zone_edit: "ended by a zone edit",
    expired: "ended when the zone expired",
    retired: "ended by retiring",
  };
  const version = visit.version > 1 ? `version ${visit.version}` : "";
  return [
    ...flags,
    visit.episodes && visit.episodes.length > 1 && `${visit.episodes.length} joined`,
    visit.doubtful_time && "doubtful time",
    visit.doubtful_s && "may be longer",
    cause[visit.exit_cause ?? "movement"],
    version,
  ]
    .filter(Boolean)
    .join(", ");
}

/** @param {import("./map.js").MapView} view @param {Route} route */
export function showVisit(view, route) {
  const { body, signal } = openPanel("Visit ", route.device, " · ", route.zone);
  return showUnerased(body, signal, (showing, isFirst) => fill(view, body, route, showing, isFirst));
}

/**
 * @param {import("./map.js").MapView} view @param {HTMLElement} body @param {Route} route
 * @param {AbortSignal} signal @param {boolean} movesMap
 */
async function fill(view, body, { zone = "", device = "", episode, gap, tag }, signal, movesMap) {
  const stay = { zone, device, episode, join_gap_s: gap, tag };
  const [{ items }, revisions] = await patiently(signal, () =>
    Promise.all([pages("visits", "visits", stay, 1, signal), revisionsOf(zone, signal)]),
  );
  const visit = /** @type {Visit | undefined} */ (items[0]);
  if (!visit) {
    return refill(
      body,
      element("p", { className: "bad" }, GONE),
      actions(button("The device's visits to this zone", () => go({ page: "visits", zone, device }))),
    );
  }
  const [start, end] = [visit.entered_at, visit.exited_at ?? visit.last_inside_at].map(Date.parse);
  const query = trackQuery(device, start - AROUND_MILLIS, end + AROUND_MILLIS);
  const { places, more, completeFrom } = await patiently(signal, () => track(query, signal));
  const [shape, ...earlier] = await patiently(signal, () =>
    Promise.all(shapesDuring(revisions, visit.revision, start).map((each) => zoneAt(zone, each, signal))),
  );
  const properties = shape && (await patiently(signal, () => ownProperties(shape)));

  refill(
    body,
    facts({
      Device: link(device, { device }),
      Zone: link(shape?.properties.name ?? zone, { zone }),
      Entered: moment(visit.entered_at),
      "Last seen inside": moment(visit.last_inside_at),
      Exited: moment(visit.exited_at) ?? `not by ${moment(Date.now())}`,
      Dwell: duration(visit.dwell_s) + (visit.dwell_s < 60 ? "" : ` (${visit.dwell_s} s)`),
      "In opening hours": duration(visit.in_hours_s),
      Unobserved: duration(visit.unobserved_s),
      ...doubts(visit),
      Remarks: remarks(visit) || undefined,
      "Joined from": gap && partsOf(visit),
      Revision: shape && [shape.revision, ...earlier.map((each) => `${each.revision} dashed`)].join(", "),
      Track: `${more ? "the first " : ""}${count(places.length, "position")}`,
    }),
    properties,
    places.length === 0 && quiet("No position of that time is kept."),
    completeFrom && quiet(`Retention has dropped positions from before ${moment(completeFrom)}.`),
    actions(button("Download the track", () => download("positions", query))),
  );
  view.highlight(
    signal,
    ...earlier.map((each) => zoneLayer(each, EARLIER)),
    ...(shape ? [marginLayer(shape), zoneLayer(shape, SHOWN)] : []),
    view.trackLayer(places),
  );
  const inside = places.filter(({ time = "" }) => Date.parse(time) >= start && Date.parse(time) <= end);
  if (shape && movesMap) view.reveal(inside.reduce((box, place) => box.extend(latLng(place)), boundsOf(shape)));
}

/** @param {Visit} stay */
function partsOf(stay) {
  const parts = stay.episodes?.map((episode, i) => link(`visit ${i + 1}`, viewOf({ ...stay, episode })));
  return element("div", {}, ...(parts ?? []).flatMap((part) => [part, " "]));
}

/**
 * The revision that ended the stay, then those that it replaced during the stay.
 * @param {Revision[]} revisions @param {number} last @param {number} startMillis
 */
function shapesDuring(revisions, last, startMillis) {
  const shapes = [];
  for (const each of lineage(revisions, last)) {
    if (!each.deletes) shapes.push(each.revision);
    const begunMillis = Date.parse(each.effective_at ?? each.edited_at);
    if (shapes.length > 0 && (begunMillis <= startMillis || each.deletes)) break;
  }
  return shapes.slice(0, MAX_SHAPES);
}
