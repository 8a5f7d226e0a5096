// The fields of the zone's form that make it a job: for some devices, until some time.

import { element } from "./dom.js";
import { clock, moment } from "./words.js";

/** It has no other spelling. */
const PLAIN_ID = /^[!-~]+( +[!-~]+)*$/;

/** Release 0.3.0 may have kept any value under this name. @param {unknown} devices */
export function devicesText(devices) {
  return [devices ?? []].flat().join(", ");
}

/**
 * The end stands with the last shape before it, which may be a pending one.
 * Nothing if it has none, or only a value that 0.3.0 kept and is no time.
 * @param {Zone} zone
 */
export function endOf(zone) {
  const last = [zone, ...(zone.pending ?? [])].find((each) => !each.geometry || each.properties.effective_until);
  const end = new Date(last?.properties.effective_until ?? "");
  return Number.isNaN(end.getTime()) ? undefined : end;
}

/**
 * A mistyped year would delete the zone as of then, so a new end that has passed needs its user's word.
 * @param {string} id @param {Zone} stored @param {ZoneProperties} properties
 */
export function mayEnd(id, stored, { effective_until: end }) {
  if (!end || end === stored.properties.effective_until || Date.parse(end) > Date.now()) return true;
  return confirm(
    `The end, ${moment(end)}, is in the past. Delete ${id} as of then? Every device inside gets an exit, and recomputing would remove its visits since then.`,
  );
}

/** The fields write to the properties as they are edited. @param {Zone} stored @param {ZoneProperties} properties */
export function jobFields(stored, properties) {
  const before = stored.properties.only_devices;
  const devices = element("textarea", {
    name: "only_devices",
    rows: 2,
    placeholder: properties.only_devices?.length === 0 ? "none" : "all",
    value: [properties.only_devices ?? []].flat().join("\n"),
  });
  devices.addEventListener("input", () => {
    const ids = devices.value.split("\n").filter((id) => id.trim() !== "");
    // The node takes an array letter for letter, but finds a pasted id's device if the list comes as text.
    const isExact = ids.every((id) => PLAIN_ID.test(id) || [before].flat().includes(id));
    if (ids.length === 0) properties.only_devices = undefined;
    else properties.only_devices = isExact ? ids : JSON.stringify(ids);
  });
  const end = endOf(stored);
  // A save that leaves the end out keeps it. The zone's panel can cancel it.
  const until = element("input", {
    name: "effective_until",
    type: "datetime-local",
    step: "1",
    max: "9999-12-31T23:59:59",
    required: !!end,
  });
  until.value = moment(end?.getTime())?.slice(0, "2027-01-05 10:41:05".length) ?? "";
  until.addEventListener("input", () => {
    const typed = new Date(until.value + (clock.utc ? "Z" : ""));
    properties.effective_until = Number.isNaN(typed.getTime()) ? undefined : typed.toISOString();
  });
  return [
    element("label", {}, "Only these devices, one a line", devices),
    element("label", {}, clock.utc ? "Ends at (UTC)" : "Ends at", until),
  ];
}
