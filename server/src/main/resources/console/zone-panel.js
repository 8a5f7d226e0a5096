// One zone: what it is, who is in it, editing it, and watching an edit take effect.

import { json, Refusal, session, zonePath } from "./api.js";
import { attempt, button, count, duration, element, facts, moment, notify, repeat, table } from "./dom.js";
import { closePanel, openPanel } from "./panel.js";
import { boundsOf, DEFAULT_MARGIN_METERS, marginLayer, ownMarginMeters, zoneLayer } from "./shapes.js";
import { Sketch } from "./sketch.js";

const SHOWN_DEVICES = 8;
const PAUSE_MILLIS = 1000;

/** @param {Stage} stage @param {string} id @param {Edit} [edit] one just made, to follow */
export async function showZone(stage, id, edit) {
  /** @type {Zone} */
  const zone = await json(zonePath(id));
  const { name, radius_m: radius, linger_s: linger } = zone.properties;
  const progress = element("div", {});
  const inside = element("div", {});
  const actions = [button("Edit", () => editZone(stage, zone)), button("Delete", () => remove(stage, zone))];
  const signal = openPanel(
    ["Zone ", id],
    facts({
      Name: name,
      Revision: zone.revision,
      Radius: radius && `${radius} m`,
      "Lingers after": duration(linger) ?? "never",
      "Exit margin": `${ownMarginMeters(zone)} m`,
    }),
    session.manages && element("div", { className: "actions" }, ...actions),
    progress,
    inside,
  );
  stage.view.highlight(
    signal,
    marginLayer(zone),
    zoneLayer(zone, { weight: 3, fillOpacity: 0.15, interactive: false }),
  );
  if (
    !stage.view.map.getBounds().intersects(boundsOf(zone)) ||
    stage.view.map.getBoundsZoom(boundsOf(zone)) > stage.view.map.getZoom() + 5
  ) {
    stage.view.reveal(boundsOf(zone));
  }
  if (edit) followEdit(edit, progress, signal);
  void repeat(PAUSE_MILLIS, signal, async () => {
    /** @type {{devices: Stay[], next?: string}} */
    const { devices, next } = await json(`${zonePath(id)}/devices`, { limit: 1000 }, { signal });
    const rows = devices
      .slice(0, SHOWN_DEVICES)
      .map((stay) => [button(stay.device, () => stage.showDevice(stay.device), "link"), moment(stay.entered_at)]);
    inside.replaceChildren(element("h3", {}, `${next ? "Over " : ""}${count(devices.length, "device")} inside`));
    if (rows.length > 0) inside.append(table(["Device", "Since"], rows));
  });
}

/** @param {Stage} stage @param {"Polygon" | "Point" | "LineString"} type */
export function drawZone(stage, type) {
  const geometry = /** @type {Shape} */ ({ type, coordinates: type === "Polygon" ? [[]] : [] });
  const radius = { Polygon: undefined, Point: 100, LineString: 25 }[type];
  editZone(stage, { type: "Feature", id: "", geometry, properties: { radius_m: radius } });
}

/** @param {Stage} stage @param {Zone} stored */
function editZone(stage, stored) {
  const zone = structuredClone(stored);
  const isNew = zone.id === "";
  // The edit governs from now on, not from the date of the revision that it starts from.
  delete zone.properties.effective_at;

  /** @param {string} label @param {"name" | "radius_m" | "linger_s" | "exit_margin_m"} name @param {string} placeholder */
  const field = (label, name, placeholder) => {
    const kind = name === "name" ? {} : { type: "number", min: "0", step: "any" };
    const input = element("input", { name, placeholder, value: String(zone.properties[name] ?? ""), ...kind });
    input.addEventListener("input", () => {
      const value = name === "name" ? input.value : input.valueAsNumber;
      Object.assign(zone.properties, { [name]: input.value === "" ? undefined : value });
      sketch.redraw();
    });
    return element("label", {}, label, input);
  };
  const id = element("input", { name: "zone", value: zone.id, required: true, disabled: !isNew });
  const cancel = button("Cancel", () => (isNew ? closePanel() : stage.showZone(zone.id)));
  const form = element(
    "form",
    {},
    element("label", {}, "Id", id),
    field("Name", "name", ""),
    field("Lingers after (s)", "linger_s", "never"),
    field("Exit margin (m)", "exit_margin_m", String(DEFAULT_MARGIN_METERS)),
    zone.properties.radius_m !== undefined && field("Radius (m)", "radius_m", ""),
    element("div", { className: "actions" }, element("button", { className: "primary" }, "Save"), cancel),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    void attempt(() => save(stage, { ...zone, id: id.value }, stored.revision));
  };
  const hint =
    zone.geometry?.type === "Point"
      ? "Click or drag to place the centre."
      : `${isNew ? "Click the map to add corners. " : ""}Drag a corner to move it, or a pale dot to add one. Right-click removes one.`;
  const signal = openPanel([isNew ? "New zone" : `Edit ${zone.id}`], element("p", { className: "quiet" }, hint), form);
  const sketch = new Sketch(stage.view, zone, signal);
}

/** Never overwrites what somebody else saved meanwhile. @param {Stage} stage @param {Zone} zone @param {number | undefined} revision */
async function save(stage, zone, revision) {
  /** @type {Record<string, string>} */
  const headers = revision === undefined ? { "If-None-Match": "*" } : { "If-Match": `"${revision}"` };
  /** @type {Edit} */
  const edit = await json(zonePath(zone.id), {}, { method: "PUT", headers, body: JSON.stringify(zone) });
  if (edit.warnings.length > 0) notify(edit.warnings.join(" "));
  await showZone(stage, zone.id, edit);
  await stage.view.loadZones();
}

/** @param {Stage} stage @param {Zone} zone */
async function remove(stage, zone) {
  if (!confirm(`Delete ${zone.id}? Every device inside gets an exit.`)) return;
  const headers = { "If-Match": `"${zone.revision}"` };
  /** @type {Edit} */
  const edit = await json(zonePath(zone.id), {}, { method: "DELETE", headers });
  const progress = element("div", {});
  followEdit(edit, progress, openPanel(["Deleted ", zone.id], progress));
  await stage.view.loadZones();
}

/** @param {Edit} edit @param {HTMLElement} progress @param {AbortSignal} signal */
function followEdit({ edit }, progress, signal) {
  if (edit === undefined) return;
  const words = element("div", { textContent: "Saved." });
  const hurry = button(
    "Stop waiting for silent devices",
    () => json(`edits/${edit}/reclassify`, {}, { method: "POST" }),
    "link",
  );
  hurry.hidden = true;
  progress.append(element("div", { className: "progress" }, words, hurry));
  void repeat(PAUSE_MILLIS, signal, async () => {
    /** @type {EditStatus} */
    const { reclassified, awaited } = await json(`edits/${edit}`, {}, { signal });
    words.textContent = `Edit ${edit}: ${count(reclassified, "device")} reclassified, ${awaited} awaited.`;
    hurry.hidden = awaited === 0;
  });
}

/** Opens the zone with this id, or else the device. @param {Stage} stage @param {string} id */
export async function find(stage, id) {
  for (const show of [stage.showZone, stage.showDevice]) {
    try {
      return await show(id);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 404)) throw error;
    }
  }
  notify(`There is no zone or device '${id}'.`);
}
