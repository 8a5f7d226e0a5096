// The page of an operator's groups of devices, and the form that makes or changes one.

import { groupPath, isDevice, isRefusal, json, Refusal, session } from "./api.js";
import { button, byId, element, notify, onSubmit, quiet, table } from "./dom.js";
import { patiently } from "./live.js";
import { actions, link } from "./panel.js";
import { go } from "./route.js";
import { number } from "./words.js";

/** @typedef {{name: string, size: number, devices: string[]}} DeviceGroup */
/** @typedef {{name: string, add: string[], remove: string[]}} GroupChanges */

/** Unsaved changes are kept with the key, so that they outlast a reload and a look at another view. */
const STORED_CHANGES = "waypost-group-";
const SEPARATOR = /[,;|\t]/;

/** @param {Route} route @param {AbortSignal} signal */
export async function showGroups({ group: name }, signal) {
  const page = byId("groups-page");
  page.replaceChildren();
  /** @type {{groups: DeviceGroup[]}} */
  const { groups } = await patiently(signal, () => json("groups", {}, { signal }));
  const rows = groups.map((each) => [
    link(each.name, { page: "groups", group: each.name }),
    number(each.size),
    link("Visits", { page: "visits", group: each.name }),
  ]);
  page.append(
    element("h2", {}, "Groups of devices"),
    rows.length > 0 ? table(["Name", "Devices", ""], rows) : quiet("There are none."),
  );
  /** @type {DeviceGroup | undefined} */
  const stored = name ? await patiently(signal, () => json(groupPath(name), {}, { signal })) : undefined;
  if (stored || session.manages) page.append(element("h2", {}, name ?? "New group"), formOf(stored, signal));
}

/** @param {DeviceGroup | undefined} stored @param {AbortSignal} signal */
function formOf(stored, signal) {
  const place = STORED_CHANGES + JSON.stringify([session.operator, stored?.name]);
  /** @type {GroupChanges | null} */
  const unsaved = JSON.parse(sessionStorage.getItem(place) ?? "null");
  const name = element("input", { name: "group", required: true, value: stored?.name ?? unsaved?.name ?? "" });
  const before = new Set(stored?.devices);
  const shown = without(new Set([...before, ...(unsaved?.add ?? [])]), new Set(unsaved?.remove));
  const devices = element("textarea", {
    name: "devices",
    rows: 10,
    readOnly: !session.manages,
    value: shown.join("\n"),
  });
  /** @returns {GroupChanges} */
  const changes = () => {
    const typed = new Set(devices.value.split("\n").map((id) => (before.has(id) ? id : id.trim())));
    typed.delete("");
    const [add, remove] = [without(typed, before), without(before, typed)];
    return { name: stored?.name ?? name.value.trim(), add, remove };
  };
  /** @param {string} [group] */
  const leaveFor = (group) => {
    sessionStorage.removeItem(place);
    go({ page: "groups", group });
  };
  const form = element(
    "form",
    {
      id: "group-form",
      autocomplete: "off",
      oninput: () => keep(place, changes()),
    },
    unsaved &&
      quiet(
        "Your changes are not saved yet. ",
        button("Discard them", () => leaveFor(stored?.name), "link"),
      ),
    !stored && element("label", {}, "Name", name),
    element("label", {}, "Devices, one a line", devices),
    session.manages &&
      actions(
        element("button", { className: "primary" }, "Save"),
        stored && button("Delete", async () => (await remove(stored)) && leaveFor()),
      ),
  );
  onSubmit(form, async () => {
    const wanted = changes();
    await requireOneALine(wanted.add, signal);
    await (stored ? change(wanted) : create(wanted));
    notify(`Saved ${wanted.name}.`);
    leaveFor(wanted.name);
  });
  return form;
}

/** @param {Set<string>} ids @param {Set<string>} others */
function without(ids, others) {
  return [...ids].filter((id) => !others.has(id));
}

/** @param {string} place @param {GroupChanges} changes */
function keep(place, changes) {
  try {
    sessionStorage.setItem(place, JSON.stringify(changes));
  } catch {
    sessionStorage.removeItem(place);
    notify("These changes are too large to outlast a reload, so save them first.");
  }
}

/** An id may hold a comma, but then its device must show that. @param {string[]} ids @param {AbortSignal} signal */
async function requireOneALine(ids, signal) {
  for (const id of ids.filter((each) => SEPARATOR.test(each))) {
    if (!(await isDevice(id, signal))) {
      throw new Refusal(0, `There is no device '${id}'. Put each id on a line of its own. Nothing was saved.`);
    }
  }
}

/** Only the differences are sent, so that what somebody else has changed meanwhile stands. @param {GroupChanges} changes */
function change({ name, add, remove }) {
  return json(groupPath(name), {}, { method: "PATCH", body: JSON.stringify({ add, remove }) });
}

/** @param {GroupChanges} changes */
function create({ name, add: devices }) {
  const headers = { "If-None-Match": "*" };
  return json(groupPath(name), {}, { method: "PUT", headers, body: JSON.stringify({ devices }) }).catch((error) => {
    throw isRefusal(error, 412) ? new Refusal(412, `There is a group '${name}' already. Choose another name.`) : error;
  });
}

/** Returns whether it did. @param {DeviceGroup} group */
async function remove({ name }) {
  if (!confirm(`Delete the group ${name}? Its devices and their history stay.`)) return false;
  await json(groupPath(name), {}, { method: "DELETE" });
  return true;
}
