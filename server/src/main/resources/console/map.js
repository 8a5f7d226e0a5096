// The map: the zones and devices in view, a bounded number of each, and what a panel highlights.

import { json, someZones } from "./api.js";
import { byId, element } from "./dom.js";
import { keepCurrent, patiently } from "./live.js";
import { isToCome } from "./revisions.js";
import { amend, current, go } from "./route.js";
import { boundsOf, COLORS, MARGIN_PANE, NOT_IN_FORCE, zoneLayer } from "./shapes.js";
import { count, moment, number } from "./words.js";

const MAX_ZONES = 1500;
const MAX_DEVICES = 2000;
const MAX_DOTS = 5000;
const CROWD = 400;
const DEVICE_PAUSE_MILLIS = 1500;
const ZONE_PAUSE_MILLIS = 15_000;
const PULSE_MILLIS = 1500;

export class MapView {
  /** While a shape is being drawn, clicks belong to it. */
  drawing = false;
  #zones = L.layerGroup();
  #devices = L.layerGroup();
  #zoneRequest = new AbortController();
  #summary = { zones: "", devices: "", more: [false, false] };
  #following = false;

  /** @param {Settings} settings */
  constructor(settings) {
    this.map = L.map("map", { preferCanvas: true, maxZoom: 21, worldCopyJump: true }).setView([20, 0], 2);
    this.map.createPane(MARGIN_PANE);
    this.map.attributionControl.setPrefix("Leaflet");
    L.control.scale({ imperial: false }).addTo(this.map);
    for (const layer of [background(settings), this.#zones, this.#devices]) layer.addTo(this.map);
    this.map.on("contextmenu", ({ latlng }) => {
      const { lat, lng } = latlng.wrap();
      if (!this.drawing) go({ point: `${lng.toFixed(7)},${lat.toFixed(7)}` });
    });
    this.map.on("moveend", () => {
      if (!this.#following || !this.#isShown()) return;
      const { lat, lng } = this.map.getCenter();
      amend({ map: `${lat.toFixed(6)}_${lng.toFixed(6)}_${this.map.getZoom()}` });
      // The regular requests report a failure.
      this.loadZones().catch(() => {});
    });
  }

  /** Call when the map has come into sight. @param {string | undefined} place from the address */
  moveTo(place) {
    const [lat, lon, zoom] = (place ?? "").split("_").map(parseFloat);
    this.map.invalidateSize({ pan: false });
    if ([lat, lon, zoom].every(Number.isFinite)) this.map.setView([lat, lon], zoom, { animate: false });
  }

  /** Shows the current operator's world until `signal` aborts. @param {AbortSignal} signal */
  async follow(signal) {
    this.#following = true;
    signal.addEventListener("abort", () => {
      this.#following = false;
      this.#zoneRequest.abort();
      for (const layers of [this.#zones, this.#devices]) layers.clearLayers();
    });
    const { zones } = await patiently(signal, () => someZones({}, 200, signal));
    void keepCurrent(byId("in-view"), ZONE_PAUSE_MILLIS, signal, () => this.loadZones());
    void keepCurrent(byId("map"), DEVICE_PAUSE_MILLIS, signal, async () => {
      if (!this.#isShown()) return;
      if (!current().map && zones.length > 0)
        this.map.fitBounds(neighbourhood(zones.map(boundsOf)), { animate: false });
      await this.#loadDevices(signal);
    });
  }

  async loadZones() {
    if (!this.#isShown()) return;
    this.#zoneRequest.abort();
    this.#zoneRequest = new AbortController();
    const { zones, more } = await someZones({ bbox: this.#bbox() }, MAX_ZONES, this.#zoneRequest.signal);
    this.#zones.clearLayers();
    // The smallest end up on top, where they can be clicked.
    const sized = zones.map((zone) => ({ zone, size: diagonal(boundsOf(zone)) }));
    for (const { zone } of sized.sort((a, b) => a.size - b.size)) {
      const { name = zone.id, effective_at: start } = zone.properties;
      const waits = isToCome(zone.properties);
      const layer = zoneLayer(zone, waits ? NOT_IN_FORCE : {})
        .addTo(this.#zones)
        .bringToBack();
      this.#name(layer, waits ? `${name}, from ${moment(start)}` : name, { zone: zone.id });
    }
    const toCome = zones.filter((zone) => isToCome(zone.properties)).length;
    this.#summary.zones = count(zones.length, "zone") + (toCome > 0 ? ` (${number(toCome)} yet to begin, dashed)` : "");
    this.#summarise(0, more);
  }

  /** Shows `layers` above the rest until `signal` aborts. @param {AbortSignal} signal @param {L.Layer[]} layers */
  highlight(signal, ...layers) {
    if (signal.aborted) return;
    const group = L.layerGroup(layers).addTo(this.map);
    signal.addEventListener("abort", () => group.remove());
  }

  /** @param {L.LatLngBounds} bounds */
  reveal(bounds) {
    this.map.fitBounds(bounds, { padding: [40, 40], maxZoom: 19, animate: false });
  }

  /** Moves only if the box is out of sight or too small to make out. @param {L.LatLngBounds} box */
  revealIfLost(box) {
    if (!this.map.getBounds().intersects(box) || this.map.getBoundsZoom(box) > this.map.getZoom() + 5) this.reveal(box);
  }

  /** A line through the positions, with a dot for each unless they are very many. @param {Place[]} places */
  trackLayer(places) {
    const style = { color: COLORS.track, weight: 1.5 };
    const line = L.polyline(places.map(latLng), { ...style, interactive: false });
    const dots = (places.length <= MAX_DOTS ? places : []).map((place) => {
      const dot = L.circleMarker(latLng(place), { ...style, radius: 3, fillColor: "white", fillOpacity: 1 });
      const accuracy = place.accuracy_m && `±${place.accuracy_m} m`;
      const words = [place.seq !== undefined && `seq ${place.seq}`, moment(place.time), accuracy];
      return dot.bindTooltip(() => element("span", {}, words.filter(Boolean).join(" · ")));
    });
    return L.layerGroup([line, ...dots]);
  }

  /** @param {Alert} alert */
  pulse(alert) {
    const ring = L.circleMarker(latLng(alert), { color: COLORS[alert.type], radius: 9, weight: 2, interactive: false });
    this.highlight(AbortSignal.timeout(PULSE_MILLIS), ring);
  }

  /** @param {AbortSignal} signal */
  async #loadDevices(signal) {
    /** @type {{devices: Place[], more: boolean}} */
    const { devices, more } = await json("devices", { bbox: this.#bbox(), limit: MAX_DEVICES }, { signal });
    this.#devices.clearLayers();
    const radius = devices.length > CROWD ? 2.25 : 3.5;
    const style = { radius, weight: radius / 4, color: "white", fillColor: COLORS.device, fillOpacity: 0.9 };
    for (const place of devices) {
      const dot = L.circleMarker(latLng(place), style).addTo(this.#devices);
      this.#name(dot, place.device, { device: place.device });
    }
    this.#summary.devices = count(devices.length, "device");
    this.#summarise(1, more);
  }

  /** Leaflet reads a tooltip given as a string as HTML. @param {L.Layer} layer @param {string} name @param {Route} view */
  #name(layer, name, view) {
    layer.bindTooltip(() => element("span", {}, name), { sticky: true });
    layer.on("click", () => this.drawing || go(view));
  }

  /** @param {0 | 1} kind @param {boolean} more */
  #summarise(kind, more) {
    const summary = this.#summary;
    summary.more[kind] = more;
    const parts = [summary.zones, summary.devices, summary.more.includes(true) && "zoom in for the rest"];
    byId("in-view").textContent = parts.filter(Boolean).join(" · ");
  }

  #isShown() {
    return !byId("map-page").hidden;
  }

  /** West is greater than east for a view across the antimeridian. */
  #bbox() {
    const view = this.map.getBounds();
    const whole = view.getEast() - view.getWest() >= 360;
    const [west, east] = whole ? [-180, 180] : [view.getSouthWest().wrap().lng, view.getNorthEast().wrap().lng];
    return [west, Math.max(-90, view.getSouth()), east, Math.min(90, view.getNorth())]
      .map((degrees) => degrees.toFixed(7))
      .join(",");
  }
}

/** @param {Place} place */
export function latLng(place) {
  return L.latLng(place.lat, place.lon);
}

/** @param {L.LatLngBounds} box */
function diagonal(box) {
  return box.getSouthWest().distanceTo(box.getNorthEast());
}

/** Where to open: round a zone of middling size, with its like nearby. @param {L.LatLngBounds[]} boxes */
function neighbourhood(boxes) {
  const typical = boxes.toSorted((a, b) => diagonal(a) - diagonal(b))[Math.floor(boxes.length / 2)];
  const reach = typical.getCenter().toBounds(Math.max(4000, 20 * diagonal(typical)));
  return boxes.filter((box) => reach.contains(box)).reduce((all, box) => all.extend(box), typical.pad(0.2));
}

/** The configured tiles, or else a grid labelled with coordinates. @param {Settings} settings */
function background({ tile_url: url, tile_attribution: credit }) {
  if (url) {
    const attribution = credit && element("span", {}, credit).innerHTML;
    return L.tileLayer(url, { attribution, maxNativeZoom: 19, maxZoom: 21 });
  }
  return Object.assign(L.gridLayer({ maxZoom: 21 }), {
    /** @param {L.Coords} tile */
    createTile(tile) {
      const corner = L.CRS.EPSG3857.pointToLatLng(tile.multiplyBy(256), tile.z);
      const places = Math.floor(tile.z / 4);
      return element("div", { className: "grid-tile" }, `${corner.lat.toFixed(places)}, ${corner.lng.toFixed(places)}`);
    },
  });
}
