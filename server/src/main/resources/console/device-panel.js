// One device: where it is, which zones it is in, what it waits for, and its recent track.

import { json, track } from "./api.js";
import { button, element, facts, moment, repeat, table } from "./dom.js";
import { latLng } from "./map.js";
import { openPanel } from "./panel.js";

const TRACK_MILLIS = 30 * 60_000;
const PAUSE_MILLIS = 3000;
const SHOWN_ZONES = 10;

/** @typedef {{position?: Place & {exit_margin_m: number}, waits: {detail: string}[], zones: Stay[]}} Device */

/** @param {Stage} stage @param {string} id */
export async function showDevice(stage, id) {
  const path = `devices/${encodeURIComponent(id)}`;
  /** @type {Device} */
  const { position: first } = await json(path);
  const body = element("div", {});
  const layers = L.layerGroup();
  const signal = openPanel(["Device ", id], body);
  stage.view.highlight(signal, layers);
  if (first) stage.view.map.setView(latLng(first), Math.max(stage.view.map.getZoom(), 15), { animate: false });

  void repeat(PAUSE_MILLIS, signal, async () => {
    /** @type {Device} */
    const { position, waits, zones } = await json(path, {}, { signal });
    const rows = zones
      .slice(0, SHOWN_ZONES)
      .map((stay) => [button(stay.zone, () => stage.showZone(stay.zone), "link"), moment(stay.entered_at)]);
    body.replaceChildren(
      facts({
        Place: position && `${position.lat}, ${position.lon}`,
        Time: moment(position?.time),
        Sequence: position?.seq,
        "Waits for": waits.map((wait) => wait.detail).join("; ") || "nothing",
        "Exit margin": position && `${position.exit_margin_m} m, unless a zone sets its own`,
        Zones: zones.length,
      }),
    );
    if (rows.length > 0) body.append(table(["Zone", "Since"], rows));
    if (position?.time) {
      const now = Date.parse(position.time);
      const places = await track(id, now - TRACK_MILLIS, now + 1000);
      const ring = L.circleMarker(latLng(position), { color: "#7c3aed", radius: 9, interactive: false });
      layers.clearLayers().addLayer(stage.view.trackLayer(places)).addLayer(ring);
    }
  });
}
