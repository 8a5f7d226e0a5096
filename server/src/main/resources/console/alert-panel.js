// Why an alert fired: the device's track, and the zone and margin as they were at that revision.

import { json, track, zonePath } from "./api.js";
import { button, duration, element, facts, moment } from "./dom.js";
import { latLng } from "./map.js";
import { openPanel } from "./panel.js";
import { COLORS, marginLayer, ownMarginMeters, zoneLayer } from "./shapes.js";

const BEFORE_MILLIS = 10 * 60_000;
const AFTER_MILLIS = 3 * 60_000;

/** @param {Alert} alert */
export function badge(alert) {
  return element("span", { className: `badge ${alert.type}` }, alert.type);
}

/** @param {Stage} stage @param {Alert} alert */
export async function showAlert(stage, alert) {
  const time = Date.parse(alert.time);
  const [zone, places] = await Promise.all([
    revision(alert.zone, alert.revision),
    track(alert.device, time - BEFORE_MILLIS, time + AFTER_MILLIS),
  ]);
  const edited = alert.cause === "zone_edit" || !zone.geometry;
  const before = edited && alert.revision > 1 ? await revision(alert.zone, alert.revision - 1) : undefined;
  const own = ownMarginMeters(zone);
  const margin = Math.max(own, alert.noise_m ?? 0);
  const source = margin > own ? `widened from ${own} m for this device's noise` : "the zone's own; none if strict";

  const signal = openPanel(
    [badge(alert), " ", alert.device, " · ", alert.zone],
    element("p", {}, explain(alert, zone)),
    facts({
      Time: moment(alert.time),
      Device: button(alert.device, () => stage.showDevice(alert.device), "link"),
      Zone: button(zone.properties.name ?? alert.zone, () => stage.showZone(alert.zone), "link"),
      Revision: `${alert.revision}${before?.geometry ? `, with ${alert.revision - 1} dashed` : ""}`,
      "Exit margin": zone.geometry && `${margin} m, in amber (${source})`,
      Position: `seq ${alert.seq}${alert.decided_seq === alert.seq ? "" : `, settled by ${alert.decided_seq}`}`,
      Entered: moment(alert.entered_at),
      Dwell: duration(alert.dwell_s),
      Unobserved: alert.unobserved_s ? duration(alert.unobserved_s) : undefined,
      Id: element("small", {}, alert.id),
    }),
  );
  const shown = { weight: 3, fillOpacity: 0.15, interactive: false };
  const spot = {
    color: "white",
    fillColor: COLORS[alert.type],
    fillOpacity: 1,
    radius: 8,
    weight: 2,
    interactive: false,
  };
  stage.view.highlight(
    signal,
    ...(before?.geometry ? [zoneLayer(before, { ...shown, dashArray: "6 8", fillOpacity: 0 })] : []),
    ...(zone.geometry ? [marginLayer(zone, margin), zoneLayer(zone, shown)] : []),
    stage.view.trackLayer(places),
    L.circleMarker(latLng(alert), spot),
  );
  const near = places.filter((place) => Math.abs((place.seq ?? Infinity) - alert.seq) <= 4).map(latLng);
  stage.view.reveal(near.reduce((box, at) => box.extend(at), latLng(alert).toBounds(300)));
}

/** @param {string} id @param {number} number @returns {Promise<Zone>} */
function revision(id, number) {
  return json(zonePath(id), { revision: number });
}

/** @param {Alert} alert @param {Zone} zone */
function explain(alert, zone) {
  const moved = {
    enter: alert.first_seen ? "The device was inside when first heard." : "The device moved inside the shape.",
    exit: "The device moved outside by more than the margin.",
    linger: `The device was still inside ${duration(zone.properties.linger_s)} after it entered.`,
  }[alert.type];
  const edit = zone.geometry
    ? `An edit of the zone put the device ${alert.type === "exit" ? "outside" : "inside"}.`
    : "The zone was deleted with the device inside.";
  return [
    alert.crossed
      ? "The device passed over the zone between two positions."
      : alert.cause === "zone_edit"
        ? edit
        : moved,
    alert.presumed && "This is presumed from its silence.",
    alert.late && "It was recovered from a late backlog.",
  ]
    .filter(Boolean)
    .join(" ");
}
