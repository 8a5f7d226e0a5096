// The form that draws a new zone or changes one.

import { isRefusal, json, Refusal, session, verbatimZoneAt, zonePath } from "./api.js";
import { button, element, notify, onSubmit, quiet, reasonFor } from "./dom.js";
import { jobFields, mayEnd } from "./job-fields.js";
import { actions, openPanel } from "./panel.js";
import { isToCome } from "./revisions.js";
import { draft, go } from "./route.js";
import { DEFAULT_MARGIN_METERS } from "./shapes.js";
import { Sketch } from "./sketch.js";
import { randomId } from "./tab.js";
import { termFields } from "./term-fields.js";
import { moment } from "./words.js";

/** The properties in the form that decide alerts. */
const RULES = /** @type {const} */ (["radius_m", "linger_s", "exit_margin_m", "silent_after_s", "speeding_above_mps"]);

const LABELS = {
  name: "Name",
  radius_m: "Radius (m)",
  linger_s: "Lingers after (s)",
  exit_margin_m: "Exit margin (m)",
  silent_after_s: "Silent after (s)",
  speeding_above_mps: "Speeding above (m/s)",
};

const CHANGED_MEANWHILE =
  "Somebody else has changed this zone since you opened it, so nothing was saved. Cancel to see it as it is now.";

const SAVED_UNANSWERED =
  "The zone has changed, probably by your save that got no answer. What you changed since then was not saved. Cancel to see the zone as it is now.";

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
  const hasRadius = zone.properties.radius_m !== undefined;
  const start = isToCome(zone.properties) && zone.properties.effective_at;
  // The same save sent again, after its answer was lost, takes effect once.
  let attempt = randomId();
  let unanswered = false;

  /** @param {keyof typeof LABELS} name @param {string} placeholder */
  const field = (name, placeholder) => {
    const kind = name === "name" ? {} : { type: "number", min: "0", step: "any" };
    const input = element("input", { name, placeholder, value: String(zone.properties[name] ?? ""), ...kind });
    input.addEventListener("input", () => {
      const value = name === "name" ? input.value : input.valueAsNumber;
      Object.assign(zone.properties, { [name]: input.value === "" ? undefined : value });
      sketch.redraw();
    });
    return element("label", {}, LABELS[name], input);
  };
  const id = element("input", { name: "zone", value: zone.id, required: true, disabled: !isNew });
  const cancel = () => {
    draft.changed = false;
    go({ zone: stored.id });
  };
  const form = element(
    "form",
    { autocomplete: "off", oninput: () => (draft.changed = true) },
    element("label", {}, "Id", id),
    field("name", ""),
    field("linger_s", "never"),
    !session.strict && field("exit_margin_m", String(DEFAULT_MARGIN_METERS)),
    hasRadius && field("radius_m", ""),
    field("silent_after_s", "the operator's"),
    field("speeding_above_mps", "no limit"),
    ...jobFields(stored, zone.properties),
    ...termFields(zone.properties),
    actions(element("button", { className: "primary" }, "Save"), button("Cancel", cancel)),
  );
  onSubmit(form, async () => {
    if (!sketch.isComplete()) throw new Refusal(0, "Finish the shape first, by clicking the map.");
    if (id.value.trim() === "") throw new Refusal(0, "Give the zone an id.");
    if (hasRadius && !zone.properties.radius_m) throw new Refusal(0, "Give the zone a radius of more than 0 m.");
    if (!mayEnd(id.value.trim(), stored, zone.properties)) return;
    const edited = isNew ? { ...zone, id: id.value.trim() } : await amended(stored, zone);
    try {
      await save(view, edited, stored.revision, attempt);
    } catch (error) {
      // A copy of a refused save is refused too, also once the conflict has gone or the quota has room.
      if (isRefusal(error, 412) || isRefusal(error, 403)) attempt = randomId();
      if (isRefusal(error, 400)) throw new Refusal(400, inFormsWords(reasonFor(error)));
      unanswered ||= error instanceof Refusal && (error.status === 0 || error.status >= 500);
      if (!isRefusal(error, 412)) throw error;
      if (unanswered) throw new Refusal(412, SAVED_UNANSWERED);
      throw new Refusal(412, isNew ? `There is a zone '${edited.id}' already. Choose another id.` : CHANGED_MEANWHILE);
    }
  });
  const hint =
    { Point: "Click or drag to place the centre.", MultiPoint: "Drag a centre to move it." }[
      String(zone.geometry?.type)
    ] ??
    `${isNew ? "Click the map to add corners. " : ""}Drag a corner to move it, or a pale dot to add one. Right-click removes one.`;
  const { body, signal } = openPanel(isNew ? "New zone" : `Edit ${zone.id}`);
  const next = stored.pending?.find((each) => each.geometry)?.properties.effective_at;
  body.append(
    quiet(hint, start && ` This takes effect at ${moment(start)}.`),
    next
      ? element(
          "p",
          { className: "bad" },
          `At ${moment(next)} a pending revision replaces what you save here, name and all. "Keep as it is" cancels that.`,
        )
      : "",
    form,
  );
  const sketch = new Sketch(view, zone, signal, () => (draft.changed = true));
}

/** The node speaks of a file's lines and properties, which the form's user never saw. @param {string} detail */
function inFormsWords(detail) {
  const cause = detail.replace(/^(line \d+: )?(zone ".*?": )?/, "");
  return RULES.reduce((text, name) => text.replaceAll(name, LABELS[name]), cause);
}

/** The stored zone with the user's changes, and no others. @param {Zone} stored @param {Zone} edited */
async function amended(stored, edited) {
  const { properties } = await verbatimZoneAt(stored.id, stored.revision ?? 0);
  const changed = ["name", "effective_until", "only_devices", "opening_hours", "locked", ...RULES].filter(
    (name) => JSON.stringify(edited.properties[name]) !== JSON.stringify(stored.properties[name]),
  );
  for (const name of changed) properties[name] = edited.properties[name];
  const redrawn = JSON.stringify(edited.geometry) !== JSON.stringify(stored.geometry);
  // What decides alerts governs from now on, unless the zone itself has yet to begin.
  const ruled = ["only_devices", "opening_hours", ...RULES].some((name) => changed.includes(name));
  if ((redrawn || ruled) && !isToCome(stored.properties)) delete properties.effective_at;
  return { ...edited, properties };
}

/**
 * Never overwrites what somebody else saved meanwhile.
 * @param {import("./map.js").MapView} view @param {Zone} zone @param {number | undefined} revision @param {string} attempt
 */
async function save(view, zone, revision, attempt) {
  /** @type {Record<string, string>} */
  const headers = revision === undefined ? { "If-None-Match": "*" } : { "If-Match": `"${revision}"` };
  headers["Idempotency-Key"] = attempt;
  /** @type {{warnings: string[]}} */
  const { warnings } = await json(zonePath(zone.id), {}, { method: "PUT", headers, body: JSON.stringify(zone) });
  if (warnings.length > 0) notify(warnings.map(inFormsWords).join(" "));
  draft.changed = false;
  go({ zone: zone.id });
  await view.loadZones();
}
