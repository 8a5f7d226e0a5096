// A zone's opening hours and lock, as its panel and its form show them.

import { session } from "./api.js";
import { element } from "./dom.js";

/** One part a line. Release 0.5.0 may have kept any value under this name. @param {ZoneProperties} properties */
export function hoursText({ opening_hours: hours }) {
  if (typeof hours !== "object" || !hours?.timezone) return typeof hours === "string" ? hours : JSON.stringify(hours);
  const closed = [hours.closed ?? []].flat();
  return [hours.timezone, hours.weekly ?? [], closed.length > 0 ? `closed ${closed.join(", ")}` : []].flat().join("\n");
}

/** The fields write to the properties as they are edited. @param {ZoneProperties} properties */
export function termFields(properties) {
  const hours = element("textarea", {
    name: "opening_hours",
    rows: 3,
    placeholder: "Europe/Warsaw\nmon-fri 07:00-17:00\nclosed 2026-12-25",
    value: hoursText(properties) ?? "",
    oninput: () => (properties.opening_hours = hours.value.trim() || undefined),
  });
  const lock = element("input", {
    name: "locked",
    type: "checkbox",
    checked: properties.locked === true,
    oninput: () => (properties.locked = lock.checked || undefined),
  });
  return [
    element("label", {}, "Opening hours", hours),
    session.admin && element("label", { className: "inline" }, lock, "Locked against its operator's keys"),
  ];
}
