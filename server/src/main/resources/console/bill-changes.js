// What a recomputation would change in a visit's bill besides its dwell: its time in hours, and whose it is.

import { isRefusal, revisionsOf } from "./api.js";
import { ownValues, shortened } from "./own-properties.js";
import { lineage } from "./revisions.js";
import { duration } from "./words.js";

/** @param {Visit[]} differences @param {AbortSignal} signal @returns {Promise<Map<Visit, string[]>>} */
export async function billChanges(differences, signal) {
  /** @type {Map<string, Map<string, string>>} */
  const known = new Map();
  /** @param {Visit} visit */
  const keyOf = (visit) => JSON.stringify([visit.zone, visit.revision, isEndedByEdit(visit)]);
  /** @param {Visit} visit */
  const valuesOf = async (visit) => {
    const values = known.get(keyOf(visit)) ?? (await billedProperties(visit, signal));
    known.set(keyOf(visit), values);
    return new Map([["time in hours", duration(visit.in_hours_s) ?? "none"], ...values]);
  };
  const changes = new Map();
  for (const after of differences) {
    const { before } = after;
    if (!before || (keyOf(before) === keyOf(after) && before.in_hours_s === after.in_hours_s)) continue;
    const [was, is] = [await valuesOf(before), await valuesOf(after)];
    const names = [...new Set([...was.keys(), ...is.keys()])].filter((name) => was.get(name) !== is.get(name));
    changes.set(
      after,
      names.map((name) => `${name} ${shortened(was.get(name) ?? "none")}, now ${shortened(is.get(name) ?? "none")}`),
    );
  }
  return changes;
}

/** @param {Visit} visit */
function isEndedByEdit({ exit_cause: cause }) {
  return cause === "zone_edit" || cause === "expired";
}

/** Totals go by the revision before the edit that ended a visit. @param {Visit} visit @param {AbortSignal} signal */
async function billedProperties(visit, signal) {
  signal.throwIfAborted();
  try {
    const replaced = isEndedByEdit(visit)
      ? lineage(await revisionsOf(visit.zone, signal), visit.revision)[1]
      : undefined;
    return new Map(await ownValues(visit.zone, (replaced ?? visit).revision));
  } catch (error) {
    if (!isRefusal(error, 404) && !isRefusal(error, 410)) throw error;
    return new Map([["properties", "no longer kept"]]);
  }
}
