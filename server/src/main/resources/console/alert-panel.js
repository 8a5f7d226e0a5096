// Why an alert fired: the device's track, and the zone and margin as they were at that revision.

import { revisionsOf, session, track, trackQuery, zoneAt } from "./api.js";
import { button, element, facts } from "./dom.js";
import { patiently } from "./live.js";
import { latLng } from "./map.js";
import { ownProperties } from "./own-properties.js";
import { actions, link, openPanel } from "./panel.js";
import { begunMillis, lineage } from "./revisions.js";
import { go } from "./route.js";
import { COLORS, EARLIER, marginLayer, ownMarginMeters, SHOWN, zoneLayer } from "./shapes.js";
import { AROUND_MILLIS, doubts, viewOf } from "./visit-panel.js";
import { duration, moment } from "./words.js";

/** @param {Alert} alert */
export function badge(alert) {
  return element("span", { className: `badge ${alert.type}` }, alert.type);
}

/** @param {import("./map.js").MapView} view @param {Alert} alert */
export async function showAlert(view, alert) {
  if (alert.zones) return showSilence(view, alert, alert.zones);
  const { body, signal } = openPanel(badge(alert), " ", alert.device, " · ", alert.zone);
  const enteredAt = alert.entered_at ?? alert.time;
  const query = trackQuery(alert.device, Date.parse(enteredAt) - AROUND_MILLIS, Date.parse(alert.time) + AROUND_MILLIS);
  /** @param {number} number */
  const revision = (number) => patiently(signal, () => zoneAt(alert.zone, number, signal));
  const [zone, { places }] = await Promise.all([
    revision(alert.revision),
    patiently(signal, () => track(query, signal)),
  ]);
  const edited = alert.cause === "zone_edit" || !zone.geometry;
  const [ruling, replaced] = edited
    ? lineage(await patiently(signal, () => revisionsOf(alert.zone, signal)), alert.revision)
    : [];
  const before = replaced && (await revision(replaced.revision));
  const properties = await patiently(signal, () => ownProperties(!zone.geometry && before ? before : zone));
  const own = ownMarginMeters(zone);
  const margin = Math.max(own, alert.noise_m ?? 0);
  const source = margin > own ? `widened from ${own} m for this device's noise` : "the zone's own";

  body.append(
    element("p", {}, explain(alert, zone, ruling)),
    facts({
      Time: moment(alert.time),
      "Opening hours": hoursOf(alert),
      Device: link(alert.device, { device: alert.device }),
      Zone: link(zone.properties.name ?? alert.zone, { zone: alert.zone }),
      Revision: `${alert.revision}${before?.geometry ? `, with ${before.revision} dashed` : ""}`,
      "Exit margin": !session.strict && zone.geometry && `${margin} m, in amber (${source})`,
      Position: `seq ${alert.seq}${alert.decided_seq === alert.seq ? "" : `, settled by ${alert.decided_seq}`}`,
      Entered: moment(alert.entered_at),
      Dwell: duration(alert.dwell_s),
      Unobserved: alert.unobserved_s ? duration(alert.unobserved_s) : undefined,
      ...doubts(alert),
      Id: element("small", {}, alert.id),
    }),
    properties ?? "",
    actions(button("The whole visit", () => go(viewOf(alert)))),
  );
  view.highlight(
    signal,
    ...(before?.geometry ? [zoneLayer(before, EARLIER)] : []),
    ...(zone.geometry ? [marginLayer(zone, margin), zoneLayer(zone, SHOWN)] : []),
    view.trackLayer(places),
    spot(alert),
  );
  const near = places.filter((place) => Math.abs((place.seq ?? Infinity) - alert.seq) <= 4).map(latLng);
  view.reveal(near.reduce((box, at) => box.extend(at), latLng(alert).toBounds(300)));
}

/** @param {import("./map.js").MapView} view @param {Alert} alert @param {string[]} zones */
async function showSilence(view, alert, zones) {
  const { body, signal } = openPanel(badge(alert), " ", alert.device);
  const since = Date.parse(alert.silent_since ?? alert.time);
  const why = alert.reason === "no_fix" ? "Its messages had no usable place." : "No live message came.";
  const links = zones.map((zone) => element("div", {}, link(zone, { zone })));
  body.append(
    element("p", {}, alert.type === "silent" ? `The device fell silent. ${why}` : "The device reports again."),
    facts({
      Time: moment(alert.time),
      Device: link(alert.device, { device: alert.device }),
      "Opening hours": hoursOf(alert),
      "Silent since": moment(since),
      "Was in": zones.length > 0 ? element("div", {}, ...links) : "no zone",
      Position: `seq ${alert.seq}`,
      Id: element("small", {}, alert.id),
    }),
  );
  const around = alert.type === "silent" ? since : Date.parse(alert.time);
  const query = trackQuery(alert.device, around - AROUND_MILLIS, around + AROUND_MILLIS);
  const { places } = await patiently(signal, () => track(query, signal));
  view.highlight(signal, view.trackLayer(places), spot(alert));
  view.reveal(latLng(alert).toBounds(300));
}

/** @param {Alert} alert */
function hoursOf({ in_hours: isIn }) {
  return isIn === undefined ? undefined : isIn ? "in hours" : "out of hours";
}

/** @param {Alert} alert */
function spot(alert) {
  const style = { color: "white", fillOpacity: 1, radius: 8, weight: 2, interactive: false };
  return L.circleMarker(latLng(alert), { ...style, fillColor: COLORS[alert.type] });
}

/** @param {Alert} alert @param {Zone} zone @param {Revision} [ruling] if an edit raised it */
function explain(alert, zone, ruling) {
  if (alert.cause === "retired") return "The device was retired while it was inside.";
  /** @type {Record<string, string>} */
  const moved = {
    enter: alert.first_seen ? "The device was inside when first heard." : "The device moved inside the shape.",
    exit: `The device moved outside${session.strict ? "" : " by more than the margin"}.`,
    linger: `The device was still inside ${duration(zone.properties.linger_s)} after it entered.`,
    speeding: `The device did ${alert.speed_mps} m/s, above the limit of ${zone.properties.speeding_above_mps} m/s.`,
  };
  const edit = zone.geometry
    ? `An edit of the zone put the device ${alert.type === "exit" ? "outside" : "inside"}.`
    : ruling && begunMillis(ruling) > Date.parse(ruling.edited_at)
      ? "The zone reached its end with the device inside."
      : "The zone was deleted with the device inside.";
  return [
    alert.crossed
      ? "The device passed over the zone between two positions."
      : alert.cause === "zone_edit"
        ? edit
        : moved[alert.type],
    alert.presumed && "This is presumed from its silence.",
    alert.late && "It was recovered from a late backlog.",
  ]
    .filter(Boolean)
    .join(" ");
}
