// The sums of the visits that the page of visits picks.

import { download, json } from "./api.js";
import { button, element, quiet, table } from "./dom.js";
import { patiently } from "./live.js";
import { actions } from "./panel.js";
import { count, duration, moment, number } from "./words.js";

const MOST_ROWS = 1000;

/**
 * @typedef {{operator: string, key: string | null, visits: number, dwell_s: number, in_hours_s: number,
 *   over_s: number, unobserved_s: number}} Total
 */

/** @param {HTMLElement} results @param {import("./api.js").Query} query @param {AbortSignal} signal */
export async function showTotals(results, query, signal) {
  /** @type {{totals: Total[], complete_from?: string}} */
  const { totals, complete_from: completeFrom } = await patiently(signal, () =>
    json("visits/totals", query, { signal }),
  );
  const rows = totals
    .slice(0, MOST_ROWS)
    .map((total) => [
      total.operator,
      total.key ?? quiet("none"),
      number(total.visits),
      ...[total.dwell_s, total.in_hours_s, total.over_s, total.unobserved_s].map(duration),
    ]);
  const visits = totals.reduce((sum, total) => sum + total.visits, 0);
  results.replaceChildren(
    element("h2", {}, `${count(totals.length, "total")} of ${count(visits, "closed visit")}`),
    completeFrom ? element("p", {}, `Retention has dropped visits that ended before ${moment(completeFrom)}.`) : "",
    actions(
      button("Download all as CSV", () => download("visits/totals", query)),
      totals.length > MOST_ROWS && quiet(`These are the first ${number(MOST_ROWS)}.`),
    ),
    rows.length > 0 ? table(["Operator", "Key", "Visits", "Dwell", "In hours", "Over", "Unobserved"], rows) : "",
  );
}
