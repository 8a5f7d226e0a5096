// One device: where it is, which zones it is in, what it waits for, and its recent track.

import { devicePath, isRefusal, json, session, track, trackQuery } from "./api.js";
import { button, facts, quiet, reasonFor, refill, table } from "./dom.js";
import { showUnerased } from "./erased.js";
import { keepCurrent, patiently } from "./live.js";
import { latLng } from "./map.js";
import { actions, link, openPanel } from "./panel.js";
import { go } from "./route.js";
import { COLORS } from "./shapes.js";
import { viewOf } from "./visit-panel.js";
import { moment } from "./words.js";

const TRACK_MILLIS = 30 * 60_000;
const PAUSE_MILLIS = 3000;

/** @typedef {{position?: Place & {exit_margin_m: number}, waits: {detail: string}[], zones: Stay[]}} Device */

/** @param {import("./map.js").MapView} view @param {string} id */
export async function showDevice(view, id) {
  const { body, signal } = openPanel("Device ", id);
  const controls = () =>
    actions(
      button("Visits", () => go({ page: "visits", device: id })),
      session.manages && button("Erase history", () => go({ erase: id })),
    );
  /** Says so if there is none, which may yet change. @param {AbortSignal} signal @returns {Promise<Device | undefined>} */
  const load = async (signal) => {
    try {
      return await json(devicePath(id), {}, { signal });
    } catch (error) {
      if (!isRefusal(error, 404)) throw error;
      refill(body, quiet(reasonFor(error), ". If it was retired or imported, it still has its history."), controls());
    }
  };
  const first = (await patiently(signal, () => load(signal)))?.position;
  const layers = L.layerGroup();
  view.highlight(signal, layers);
  if (first) view.revealIfLost(latLng(first).toBounds(500));

  /** @param {AbortSignal} signal */
  const update = async (signal) => {
    const device = await load(signal);
    if (!device) return layers.clearLayers();
    const { position, waits, zones } = device;
    const rows = zones.map((stay) => [
      link(stay.zone, { zone: stay.zone }),
      link(moment(stay.entered_at), viewOf({ ...stay, device: id })),
    ]);
    refill(
      body,
      facts({
        Place: position && `${position.lat}, ${position.lon}`,
        Time: moment(position?.time),
        Sequence: position?.seq,
        "Waits for": waits.map((wait) => wait.detail).join("; ") || "nothing",
        "Exit margin": !session.strict && position && `${position.exit_margin_m} m, unless a zone sets its own`,
        Zones: zones.length,
      }),
      controls(),
      rows.length > 0 && table(["Zone", "Since"], rows),
    );
    if (!position?.time) layers.clearLayers();
    else {
      const now = Date.parse(position.time);
      const { places } = await track(trackQuery(id, now - TRACK_MILLIS, now + 1000), signal);
      const ring = L.circleMarker(latLng(position), { color: COLORS.track, radius: 9, interactive: false });
      layers.clearLayers().addLayer(view.trackLayer(places)).addLayer(ring);
    }
  };
  void showUnerased(body, signal, (showing) => {
    layers.clearLayers();
    return keepCurrent(body, PAUSE_MILLIS, showing, () => update(showing));
  });
}
