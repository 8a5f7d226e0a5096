// The page of an operator's groups of devices, and the form that makes or changes one.

import { groupPath, json, Refusal, session } from "./api.js";
import { button, byId, element, notify, onSubmit, quiet, table } from "./dom.js";
import { patiently } from "./live.js";
import { actions, link } from "./panel.js";
import { go } from "./route.js";
import { number } from "./words.js";

/** @typedef {{name: string, size: number, devices: string[]}} DeviceGroup */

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
  if (stored || session.manages) page.append(element("h2", {}, name ?? "New group"), formOf(stored, groups));
}

/** @param {DeviceGroup | undefined} stored @param {DeviceGroup[]} all */
function formOf(stored, all) {
  const name = element("input", { name: "group", required: true, value: stored?.name ?? "" });
  const before = new Set(stored?.devices);
  const devices = element("textarea", {
    name: "devices",
    rows: 10,
    readOnly: !session.manages,
    value: [...before].join("\n"),
  });
  const form = element(
    "form",
    { id: "group-form", autocomplete: "off" },
    !stored && element("label", {}, "Name", name),
    element("label", {}, "Devices, one a line", devices),
    session.manages &&
      actions(element("button", { className: "primary" }, "Save"), stored && button("Delete", () => remove(stored))),
  );
  onSubmit(form, async () => {
    const group = stored?.name ?? name.value.trim();
    if (!stored && all.some((each) => each.name === group))
      throw new Refusal(0, `There is a group '${group}' already.`);
    const typed = new Set(devices.value.split("\n").map((id) => (before.has(id) ? id : id.trim())));
    typed.delete("");
    // Only the differences are sent, so that what somebody else has changed meanwhile stands.
    const changes = {
      add: [...typed].filter((id) => !before.has(id)),
      remove: [...before].filter((id) => !typed.has(id)),
    };
    const body = JSON.stringify(stored ? changes : { devices: [...typed] });
    await json(groupPath(group), {}, { method: stored ? "PATCH" : "PUT", body });
    notify(`Saved ${group}.`);
    go({ page: "groups", group });
  });
  return form;
}

/** @param {DeviceGroup} group */
async function remove({ name }) {
  if (!confirm(`Delete the group ${name}? Its devices and their history stay.`)) return;
  await json(groupPath(name), {}, { method: "DELETE" });
  go({ page: "groups" });
}
