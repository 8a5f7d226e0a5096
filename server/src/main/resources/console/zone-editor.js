// The form that draws a new zone or changes one.

import { json, Refusal, session, zonePath } from "./api.js";
import { button, element, notify, onSubmit, quiet } from "./dom.js";
import { actions, openPanel } from "./panel.js";
import { draft, go } from "./route.js";
import { DEFAULT_MARGIN_METERS } from "./shapes.js";
import { Sketch } from "./sketch.js";
import { moment } from "./words.js";

/** @param {import("./map.js").MapView} view @param {"Polygon" | "Point" | "LineString"} type */
export function drawZone(view, type) {
  const geometry = /** @type {Shape} */ ({ type, coordinates: type === "Polygon" ? [[]] : [] });
  const radius = { Polygon: undefined, Point: 100, LineString: 25 }[type];
  // With no operator chosen yet, a zone would be saved for the wrong one.
  if (session.operator && go({}))
    editZone(view, { type: "Feature", id: "", geometry, properties: { radius_m: radius } });
}

/** @param {import("./map.js").MapView} view @param {Zone} stored */
export function editZone(view, stored) {
  const zone = { ...structuredClone(stored), pending: undefined };
  const isNew = zone.id === "";
  // An edit governs from now on, unless the zone itself has yet to begin.
  if (!(Date.parse(zone.properties.effective_at ?? "") > Date.now())) delete zone.properties.effective_at;
  const start = zone.properties.effective_at;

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
  const cancel = () => {
    draft.changed = false;
    go({ zone: stored.id });
  };
  const form = element(
    "form",
    { oninput: () => (draft.changed = true) },
    element("label", {}, "Id", id),
    field("Name", "name", ""),
    field("Lingers after (s)", "linger_s", "never"),
    !session.strict && field("Exit margin (m)", "exit_margin_m", String(DEFAULT_MARGIN_METERS)),
    zone.properties.radius_m !== undefined && field("Radius (m)", "radius_m", ""),
    actions(element("button", { className: "primary" }, "Save"), button("Cancel", cancel)),
  );
  onSubmit(form, () => {
    if (!sketch.isComplete()) throw new Refusal(0, "Finish the shape first, by clicking the map.");
    return save(view, { ...zone, id: isNew ? id.value.trim() : zone.id }, stored.revision);
  });
  const hint = zone.geometry?.type.endsWith("Point")
    ? "Click or drag to place the centre."
    : `${isNew ? "Click the map to add corners. " : ""}Drag a corner to move it, or a pale dot to add one. Right-click removes one.`;
  const { body, signal } = openPanel(isNew ? "New zone" : `Edit ${zone.id}`);
  body.append(quiet(hint, start && ` This takes effect at ${moment(start)}.`), form);
  const sketch = new Sketch(view, zone, signal, () => (draft.changed = true));
}

/** Never overwrites what somebody else saved meanwhile. @param {import("./map.js").MapView} view @param {Zone} zone @param {number | undefined} revision */
async function save(view, zone, revision) {
  /** @type {Record<string, string>} */
  const headers = revision === undefined ? { "If-None-Match": "*" } : { "If-Match": `"${revision}"` };
  /** @type {{warnings: string[]}} */
  const { warnings } = await json(zonePath(zone.id), {}, { method: "PUT", headers, body: JSON.stringify(zone) });
  if (warnings.length > 0) notify(warnings.join(" "));
  draft.changed = false;
  go({ zone: zone.id });
  await view.loadZones();
}
