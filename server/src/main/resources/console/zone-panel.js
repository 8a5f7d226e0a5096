// One zone: what it is and was, who is in it, and how far its edits have got.

import { isRefusal, json, pages, Refusal, revisionsOf, session, zoneAt, zonePath } from "./api.js";
import { button, element, facts, quiet, refill, table } from "./dom.js";
import { followEdits } from "./edit-progress.js";
import { devicesText, endOf } from "./job-fields.js";
import { keepCurrent, patiently } from "./live.js";
import { ownProperties } from "./own-properties.js";
import { actions, link, openPanel } from "./panel.js";
import { isToCome, lineage } from "./revisions.js";
import { go } from "./route.js";
import { boundsOf, EARLIER, marginLayer, ownMarginMeters, SHOWN, zoneLayer } from "./shapes.js";
import { hoursText } from "./term-fields.js";
import { viewOf } from "./visit-panel.js";
import { count, duration, moment } from "./words.js";
import { editZone } from "./zone-editor.js";

const FIRST_DEVICES = 50;
const PAUSE_MILLIS = 1000;
const ZONE_PAUSE_MILLIS = 3000;

/**
 * @param {import("./map.js").MapView} view @param {string} id @param {string} [wanted] a revision, else the present
 * @param {boolean} [isShared] whether to list every operator's devices in a zone of this id
 */
export async function showZone(view, id, wanted, isShared) {
  const { body, signal } = openPanel("Zone ", id);
  let revisions = await patiently(signal, () => revisionsOf(id, signal));
  const [about, progress, inside, history] = [0, 1, 2, 3].map(() => element("div", {}));
  body.append(about, progress, inside, history);
  const layers = L.layerGroup();
  view.highlight(signal, layers);
  const chosen = () => revisions.find(({ revision }) => String(revision) === wanted);
  /** @type {string | undefined} */
  let drawn;

  void keepCurrent(about, ZONE_PAUSE_MILLIS, signal, async () => {
    const present = await presentZone(id, signal);
    const hasBegun = !isToCome(present?.properties ?? {});
    const state = JSON.stringify([present?.revision, hasBegun, present?.pending?.map((each) => each.revision)]);
    if (state === drawn) return;
    if (drawn !== undefined) revisions = await revisionsOf(id, signal);
    const line = lineage(revisions);
    const other = chosen() ?? line.find((each) => !each.deletes) ?? line[0];
    const zone = present && !chosen() ? present : await zoneAt(id, other.revision, signal);
    const isPresent = zone.revision === present?.revision;
    const properties = await ownProperties(zone);
    signal.throwIfAborted();
    about.replaceChildren(
      describe(zone, present),
      properties ?? "",
      controls(view, id, isPresent ? present : undefined),
    );
    history.replaceChildren(historyOf(id, revisions));
    layers.clearLayers();
    if (zone.geometry) {
      layers.addLayer(marginLayer(zone)).addLayer(zoneLayer(zone, isPresent && hasBegun ? SHOWN : EARLIER));
      if (drawn === undefined) view.revealIfLost(boundsOf(zone));
    }
    drawn = state;
  });
  followEdits(() => [chosen() ?? revisions].flat(), progress, signal);
  followOccupants(id, Boolean(isShared), inside, signal);
}

/** Nothing if it has been deleted. @param {string} id @param {AbortSignal} signal @returns {Promise<Zone | undefined>} */
async function presentZone(id, signal) {
  try {
    return await json(zonePath(id), {}, { signal });
  } catch (error) {
    if (isRefusal(error, 404)) return undefined;
    throw error;
  }
}

/** @param {Zone} zone @param {Zone | undefined} present */
function describe(zone, present) {
  const { name, radius_m: radius, linger_s: linger, effective_at: start, only_devices: devices } = zone.properties;
  const speed = zone.properties.speeding_above_mps;
  const pending = present?.pending?.map(
    (each) => `${each.geometry ? `revision ${each.revision}` : "deletion"} at ${moment(each.properties.effective_at)}`,
  );
  return facts({
    State: stateOf(zone, present),
    Name: name,
    Revision: zone.revision,
    From: moment(start),
    Until: present && zone.revision === present.revision ? moment(endOf(present)?.toISOString()) : undefined,
    "Only for": devices && (devicesText(devices) || "no device"),
    "Opening hours": hoursText(zone.properties)?.replaceAll("\n", "; "),
    Locked: zone.properties.locked === true && "only the admin key may change it",
    Radius: radius && `${radius} m`,
    "Lingers after": duration(linger) ?? "never",
    "Silent after": duration(zone.properties.silent_after_s),
    "Speeding above": speed === undefined ? undefined : `${speed} m/s`,
    "Exit margin": session.strict ? "none: the operator is strict" : `${ownMarginMeters(zone)} m`,
    Pending: pending?.join("; ") || undefined,
  });
}

/** @param {Zone} zone @param {Zone | undefined} present */
function stateOf(zone, present) {
  if (!present) return "deleted";
  if (isToCome(present.properties)) return `not in force until ${moment(present.properties.effective_at)}`;
  return zone.revision !== present.revision && `revision ${present.revision} is in force`;
}

/** @param {import("./map.js").MapView} view @param {string} id @param {Zone | undefined} editable */
function controls(view, id, editable) {
  const zone = session.manages && (session.admin || editable?.properties.locked !== true) && editable;
  return actions(
    button("Visits", () => go({ page: "visits", zone: id })),
    session.admin && button("Every operator's queue", () => go({ zone: id, all: "true" })),
    zone && button("Edit", () => editZone(view, zone)),
    zone && isScheduled(zone) && button("Keep as it is", () => cancelPending(view, zone)),
    zone && button("Delete", () => remove(view, zone)),
  );
}

/** @param {string} id @param {Revision[]} revisions */
function historyOf(id, revisions) {
  const rows = revisions
    .toReversed()
    .map(({ revision, deletes, edited_at: saved, edited_by: key }) => [
      link(deletes ? `${revision}, deletes` : revision, { zone: id, revision: String(revision) }),
      element("div", {}, moment(saved), key && quiet(`by ${key.label ? `${key.label}, ` : ""}key ${key.id}`)),
    ]);
  const summary = element("summary", {}, count(revisions.length, "revision"));
  return element("details", {}, summary, table(["Revision", "Saved"], rows));
}

/** @param {string} id @param {boolean} isShared @param {HTMLElement} inside @param {AbortSignal} signal */
function followOccupants(id, isShared, inside, signal) {
  let wanted = FIRST_DEVICES;
  const query = isShared ? { all_operators: "true" } : {};
  void keepCurrent(inside, PAUSE_MILLIS, signal, async () => {
    /** @type {{items: Stay[], more: boolean}} */
    const { items, more } = await pages(`${zonePath(id)}/devices`, "devices", query, wanted, signal);
    const rows = items.map((stay) => [
      link(isShared ? `${stay.operator}: ${stay.device}` : stay.device, {
        operator: stay.operator,
        device: stay.device,
      }),
      link(moment(stay.entered_at), { ...viewOf(stay), operator: stay.operator }),
    ]);
    refill(
      inside,
      element("h3", {}, `${more ? "At least " : ""}${count(items.length, "device")} inside`),
      rows.length > 0 && table(["Device", "Since"], rows),
      more && button("Show more", () => (wanted *= 4), "link"),
    );
  });
}

/** @param {import("./map.js").MapView} view @param {Zone} zone */
async function remove(view, zone) {
  const also = zone.pending?.length ? ", and its pending revisions are cancelled" : "";
  if (!confirm(`Delete ${zone.id}? Every device inside gets an exit${also}.`)) return;
  await deleteUnlessChanged(view, zone, zonePath(zone.id), "it was not deleted");
}

/** Whether it is in force, and due to change or end. @param {Zone} zone */
function isScheduled(zone) {
  return !isToCome(zone.properties) && Boolean(zone.pending?.length || endOf(zone));
}

/** @param {import("./map.js").MapView} view @param {Zone} zone */
async function cancelPending(view, zone) {
  if (!confirm(`Keep ${zone.id} as it is? It will not end by itself, and no pending revision will take effect.`))
    return;
  await deleteUnlessChanged(view, zone, `${zonePath(zone.id)}/pending`, "nothing was cancelled");
}

/** @param {import("./map.js").MapView} view @param {Zone} zone @param {string} path @param {string} otherwise */
async function deleteUnlessChanged(view, zone, path, otherwise) {
  try {
    await json(path, {}, { method: "DELETE", headers: { "If-Match": `"${zone.revision}"` } });
  } catch (error) {
    if (!isRefusal(error, 412)) throw error;
    throw new Refusal(412, `Somebody else has just changed this zone, so ${otherwise}.`);
  }
  go({ zone: zone.id });
  await view.loadZones();
}
