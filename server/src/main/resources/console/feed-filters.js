// Which alerts the list shows. The address keeps that, so it outlasts a reload and a change of view.

import { inputById } from "./dom.js";

const ALL_TYPES = "enter,exit,linger,speeding,silent,resumed";
const NAMES = /** @type {const} */ (["feed-type", "feed-zone", "feed-hours", "feed-group"]);

/** Ends the choices of hours that take in zones with none, as a sink's do. */
const OR_NONE = "-or-none";

/** @returns {Route} */
export function typedFilters() {
  return Object.fromEntries(NAMES.map((name) => [name, inputById(name).value.trim()]));
}

/** Puts a view's filters into their fields, and returns whether that changed any. @param {Route} route */
export function showFilters(route) {
  const before = JSON.stringify(typedFilters());
  for (const name of NAMES) inputById(name).value = route[name] ?? "";
  return before !== JSON.stringify(typedFilters());
}

/** The filters as they are now, since a name may later be half typed. */
export function chosenFilter() {
  const { "feed-type": type, "feed-zone": zone, "feed-hours": hours = "", "feed-group": group } = typedFilters();
  const needsHours = hours !== "" && !hours.endsWith(OR_NONE);
  return {
    zone,
    narrows: Boolean(type || zone || hours || group),
    query: { types: type || ALL_TYPES, hours: hours.replace(OR_NONE, ""), group },
    /** What the query cannot say. @param {Alert} alert */
    passes: (alert) =>
      (!zone || (alert.zones ?? [alert.zone]).includes(zone)) && (!needsHours || alert.in_hours !== undefined),
  };
}
