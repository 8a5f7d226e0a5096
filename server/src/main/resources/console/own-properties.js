// The properties that a zone's owner has added, such as a customer or a load.

import { verbatimZoneAt } from "./api.js";
import { element, facts } from "./dom.js";

/** The panels show these in their own ways, or have no need to. */
const KNOWN = [
  "operator",
  "name",
  "radius_m",
  "linger_s",
  "exit_margin_m",
  "silent_after_s",
  "speeding_above_mps",
  "effective_at",
  "effective_until",
  "only_devices",
  "opening_hours",
  "locked",
];
const MAX_SHOWN = 50;
const MAX_CHARS = 500;

/** As they were at this revision, with every digit of their numbers. @param {Zone} zone */
export async function ownProperties(zone) {
  if (Object.keys(zone.properties).every((name) => KNOWN.includes(name))) return undefined;
  const own = await ownValues(zone.id, zone.revision ?? 0);
  const shown = own.slice(0, MAX_SHOWN).map(([name, text]) => [name, shortened(text)]);
  const title = own.length > MAX_SHOWN ? `The zone's first ${MAX_SHOWN} properties` : "The zone's properties";
  return element("div", { className: "own" }, element("h3", {}, title), facts(Object.fromEntries(shown)));
}

/** Names and values as text. @param {string} id @param {number} revision @returns {Promise<[string, string][]>} */
export async function ownValues(id, revision) {
  const { properties } = await verbatimZoneAt(id, revision);
  return Object.entries(properties)
    .filter(([name]) => !KNOWN.includes(name))
    .map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)]);
}

/** @param {string} text */
export function shortened(text) {
  return text.length > MAX_CHARS ? `${text.slice(0, MAX_CHARS)}…` : text;
}
