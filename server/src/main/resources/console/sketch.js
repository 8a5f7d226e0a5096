// Drawing and reshaping a zone on the map. The zone's coordinates are changed in place.

import { COLORS, zoneLayer } from "./shapes.js";

/** A shape with more corners than this gets handles only when few enough are in view. */
const MAX_HANDLES = 300;

/** @typedef {{points: GeoJSON.Position[], closed: boolean}} Path */

export class Sketch {
  #map;
  #zone;
  #onChange;
  #handles = L.layerGroup();
  #preview = L.layerGroup();

  /**
   * A zone without coordinates takes them from clicks, and a circle its centre.
   * @param {import("./map.js").MapView} view @param {Zone} zone @param {AbortSignal} signal ends the sketch
   * @param {() => unknown} onChange
   */
  constructor(view, zone, signal, onChange) {
    this.#onChange = onChange;
    this.#map = view.map;
    this.#zone = zone;
    const takesClicks = zone.geometry?.type === "Point" || zone.geometry?.coordinates.flat().length === 0;
    const events = {
      /** @param {L.LeafletMouseEvent} event */
      click: (event) => takesClicks && event.originalEvent.detail < 2 && this.#extend(event.latlng),
      moveend: () => this.#placeHandles(),
    };
    /** @param {boolean} on */
    const setDrawing = (on) => {
      view.drawing = on;
      view.map.getContainer().classList.toggle("drawing", on && takesClicks);
      view.map.doubleClickZoom[on ? "disable" : "enable"]();
      view.map[on ? "on" : "off"](events);
    };
    setDrawing(true);
    signal.addEventListener("abort", () => setDrawing(false));
    view.highlight(signal, this.#preview, this.#handles);
    this.redraw();
    this.#placeHandles();
  }

  isComplete() {
    const least = { Polygon: 3, LineString: 2 }[String(this.#zone.geometry?.type)] ?? 1;
    return this.#paths().every((path) => cornersOf(path).filter((point) => point.length > 0).length >= least);
  }

  /** Shows the shape again, after its radius has changed. */
  redraw() {
    this.#preview.clearLayers();
    if (this.#paths().every((path) => path.points.length > 0 && path.points[0].length > 0)) {
      const style = { color: COLORS.linger, weight: 2, fillOpacity: 0.15, interactive: false };
      zoneLayer(this.#zone, style).addTo(this.#preview);
    }
  }

  #changed() {
    this.#onChange();
    this.redraw();
    this.#placeHandles();
  }

  /** @returns {Path[]} */
  #paths() {
    const shape = this.#zone.geometry;
    switch (shape?.type) {
      case "Point":
        return [{ points: [shape.coordinates], closed: false }];
      case "MultiPoint":
        return shape.coordinates.map((point) => ({ points: [point], closed: false }));
      case "LineString":
        return [{ points: shape.coordinates, closed: false }];
      case "MultiLineString":
        return shape.coordinates.map((points) => ({ points, closed: false }));
      case "Polygon":
        return shape.coordinates.map((points) => ({ points, closed: true }));
      case "MultiPolygon":
        return shape.coordinates.flat().map((points) => ({ points, closed: true }));
      default:
        return [];
    }
  }

  /** @param {L.LatLng} at */
  #extend(at) {
    const [path] = this.#paths();
    if (this.#zone.geometry?.type === "Point") {
      path.points[0].splice(0, 2, at.lng, at.lat);
    } else {
      change(path, (corners) => corners.push([at.lng, at.lat]));
    }
    this.#changed();
  }

  #placeHandles() {
    this.#handles.clearLayers();
    const view = this.#map.getBounds();
    const visible = this.#paths().flatMap((path) =>
      cornersOf(path).flatMap(([lon, lat], index) =>
        lat !== undefined && view.contains([lat, lon]) ? [{ path, index }] : [],
      ),
    );
    for (const { path, index } of visible.length <= MAX_HANDLES ? visible : []) {
      this.#addCorner(path, index);
      if (cornersOf(path).length > 1 && index + 1 < path.points.length) this.#addMiddle(path, index);
    }
  }

  /** @param {Path} path @param {number} index */
  #addCorner(path, index) {
    this.#addHandle(path, index, path.points[index], "handle").on("contextmenu", () => {
      if (cornersOf(path).length > (path.closed ? 3 : 2)) change(path, (corners) => corners.splice(index, 1));
      this.#changed();
    });
  }

  /** Dragging the middle of an edge makes it a corner. @param {Path} path @param {number} index */
  #addMiddle(path, index) {
    const middle = [0, 1].map((axis) => (path.points[index][axis] + path.points[index + 1][axis]) / 2);
    this.#addHandle(path, index + 1, middle, "handle middle").on("dragstart", () =>
      change(path, (corners) => corners.splice(index + 1, 0, middle)),
    );
  }

  /** @param {Path} path @param {number} index @param {GeoJSON.Position} at @param {string} className */
  #addHandle(path, index, [lon, lat], className) {
    const handle = L.marker([lat, lon], { draggable: true, icon: L.divIcon({ className, iconSize: [13, 13] }) });
    handle.on("drag", () => {
      change(path, (corners) => corners[index].splice(0, 2, handle.getLatLng().lng, handle.getLatLng().lat));
      this.redraw();
    });
    return handle.on("dragend", () => this.#changed()).addTo(this.#handles);
  }
}

/** The points without a ring's repeated last one. @param {Path} path */
function cornersOf({ points, closed }) {
  return closed ? points.slice(0, -1) : points;
}

/** Lets `edit` work on the corners, and closes a ring again. @param {Path} path @param {(corners: GeoJSON.Position[]) => unknown} edit */
function change({ points, closed }, edit) {
  if (closed) points.pop();
  edit(points);
  if (closed) points.push([...points[0]]);
}
