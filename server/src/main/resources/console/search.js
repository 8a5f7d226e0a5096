// Zones and devices by a part of their id or name, and zones by a point in them.

import { devicePath, fitsInPath, hasHistory, isRefusal, json, revisionsOf, someZones } from "./api.js";
import { button, element, quiet, refill, table } from "./dom.js";
import { showUnerased } from "./erased.js";
import { patiently } from "./live.js";
import { actions, link, openPanel } from "./panel.js";
import { COLORS, SHOWN, zoneLayer } from "./shapes.js";
import { moment, number } from "./words.js";

const MAX_MATCHES = 100;
const SEARCHED_DEVICES = 10_000;

/** @param {string} text */
export function showMatches(text) {
  const { body, signal } = openPanel("Search: ", text);
  return showUnerased(body, signal, (showing) => listMatches(body, text, showing));
}

/** @param {HTMLElement} body @param {string} text @param {AbortSignal} signal */
async function listMatches(body, text, signal) {
  const [zones, devices] = await patiently(signal, () =>
    Promise.all([findZones(text, signal), findDevices(text, signal)]),
  );
  const rows = [
    ...zones.found.map(({ id, name }) => ["Zone", link(id, { zone: id }), name]),
    ...devices.found.slice(0, MAX_MATCHES).map((id) => ["Device", link(id, { device: id }), ""]),
  ];
  const fill = () =>
    refill(
      body,
      rows.length > 0 ? table(["Kind", "Id", "Name"], rows) : element("p", {}, "No zone or device matches."),
      (zones.more || devices.found.length > MAX_MATCHES) && quiet("There are more. Type more of the id or name."),
      devices.sampled && quiet(`Only ${number(SEARCHED_DEVICES)} devices were searched. A whole id finds any device.`),
    );
  // Looking through history may take a while, so other matches do not wait for it.
  if (rows.length > 0) fill();
  if (!devices.found.includes(text) && (await patiently(signal, () => unlessNoId(hasHistory(text, signal))))) {
    rows.push(["Device", link(text, { device: text }), "retired or imported"]);
  }
  fill();
}

/** @param {import("./map.js").MapView} view @param {string} point longitude and latitude, with a comma */
export async function showZonesAt(view, point) {
  const [lon, lat] = point.split(",").map(Number);
  const { body, signal } = openPanel(`Zones at ${lat}, ${lon}`);
  const { zones, more } = await patiently(signal, () => someZones({ contains: point }, MAX_MATCHES, signal));
  const dot = L.circleMarker([lat, lon], { color: COLORS.track, radius: 5, interactive: false });
  view.highlight(signal, ...zones.map((zone) => zoneLayer(zone, SHOWN)), dot);
  const rows = zones.map(({ id, properties }) => [link(id, { zone: id }), properties.name]);
  refill(
    body,
    rows.length > 0 ? table(["Id", "Name"], rows) : element("p", {}, "No zone in force contains this point."),
    more && quiet("There are more. 'waypost zones export --contains' lists them all."),
  );
  body.append(actions(button("The nearest devices", () => showNearest(point))));
}

/** @param {string} point longitude and latitude, with a comma */
function showNearest(point) {
  const { body, signal } = openPanel(`Devices near ${point.split(",").reverse().join(", ")}`);
  return showUnerased(body, signal, (showing) => listNearest(body, point, showing));
}

/** @param {HTMLElement} body @param {string} point @param {AbortSignal} signal */
async function listNearest(body, point, signal) {
  /** @type {{devices: (Place & {distance_m: number})[]}} */
  const { devices } = await patiently(signal, () => json("devices", { near: point }, { signal }));
  const rows = devices.map(({ device, distance_m: meters, time }) => [
    link(device, { device }),
    `${number(meters)} m`,
    moment(time),
  ]);
  refill(body, rows.length > 0 ? table(["Device", "Distance", "Last seen"], rows) : quiet("No device has a place."));
}

/** A whole id also finds a zone that was deleted. @param {string} text @param {AbortSignal} signal */
async function findZones(text, signal) {
  const { zones, more } = await someZones({ search: text }, MAX_MATCHES, signal);
  const found = zones.map((zone) => ({ id: zone.id, name: zone.properties.name }));
  if (!found.some(({ id }) => id === text) && fitsInPath(text) && (await unlessNoId(revisionsOf(text, signal)))) {
    found.unshift({ id: text, name: undefined });
  }
  return { found, more };
}

/** @param {string} text @param {AbortSignal} signal */
async function findDevices(text, signal) {
  /** @type {{devices: Place[], more: boolean}} */
  const { devices, more } = await json("devices", { limit: SEARCHED_DEVICES }, { signal });
  const others = devices.map((place) => place.device).filter((id) => id !== text && folded(id).includes(folded(text)));
  const whole = fitsInPath(text) && (await unlessNoId(json(devicePath(text), {}, { signal }))) ? [text] : [];
  return { found: [...whole, ...others.sort()], sampled: more };
}

/** Without case, accents or strokes. @param {string} text */
function folded(text) {
  return text
    .normalize("NFKD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .replace(/[łøđħı]/g, (letter) => "lodhi"["łøđħı".indexOf(letter)]);
}

/** False if the text that was asked for is nobody's id, or can be none. @param {Promise<unknown>} answer */
async function unlessNoId(answer) {
  try {
    return Boolean(await answer);
  } catch (error) {
    if (isRefusal(error, 404) || isRefusal(error, 400)) return false;
    throw error;
  }
}
