// The page of an operator's recent messages that could not be read. Their senders may never have been told.

import { json, session } from "./api.js";
import { byId, element, quiet, refill, table } from "./dom.js";
import { keepCurrent } from "./live.js";
import { moment, number } from "./words.js";

const PAUSE_MILLIS = 5000;
const MOST_ROWS = 200;
const MOST_LISTED = 1000;

/** @type {Record<string, string>} */
const SENDERS = {
  mqtt: "MQTT, topic",
  kafka: "Kafka, source",
  osmand: "OsmAnd, key",
  traccar: "Traccar, key",
  http: "HTTP, key",
};

/**
 * @typedef {{operator?: string, way: string, sender: string, cause: string, message: string, count: number,
 *   first_at: string, last_at: string}} Malformed
 */

/** @param {AbortSignal} signal */
export function followMalformed(signal) {
  const list = element("div", { id: "malformed" }, quiet("Loading…"));
  byId("malformed-page").replaceChildren(
    element("h2", {}, "Malformed messages"),
    quiet("Their positions were not saved, unless the cause says so. Repeats are shown as one, with the latest text."),
    list,
  );
  void keepCurrent(list, PAUSE_MILLIS, signal, async () => {
    const [own, all] = await Promise.all([
      read({ limit: MOST_ROWS + 1 }, signal),
      session.admin ? read({ operator: undefined, limit: MOST_LISTED }, signal) : [],
    ]);
    // They may hold any operator's rows, so they are on no operator's list.
    const ofAdmin = all.filter((entry) => !entry.operator);
    const isCut = all.length === MOST_LISTED;
    refill(
      list,
      own.length + ofAdmin.length === 0 && !isCut && element("p", {}, "There have been none lately."),
      ...listOf(own),
      (ofAdmin.length > 0 || isCut) &&
        element("h3", {}, "Sent with the admin key, or read by a source with no operator"),
      ...listOf(ofAdmin),
      isCut && quiet(`Only the cluster's latest ${number(MOST_LISTED)} were searched for these.`),
    );
  });
}

/** @param {import("./api.js").Query} query @param {AbortSignal} signal */
async function read(query, signal) {
  /** @type {{malformed: Malformed[]}} */
  const { malformed } = await json("malformed", query, { signal });
  return malformed;
}

/** @param {Malformed[]} entries */
function listOf(entries) {
  return [
    entries.length > 0 &&
      table(["Last seen", "Times", "From", "Cause and message"], entries.slice(0, MOST_ROWS).map(row)),
    entries.length > MOST_ROWS && quiet(`These are the latest ${MOST_ROWS}. 'waypost malformed' lists more.`),
  ];
}

/** @param {Malformed} entry */
function row({ way, sender, cause, message, count, first_at: first, last_at: last }) {
  return [
    element("div", {}, moment(last), count > 1 && quiet(`since ${moment(first)}`)),
    number(count),
    element("div", { className: "sender" }, quiet(SENDERS[way] ?? way), sender),
    element("div", { className: "fault" }, cause, element("pre", {}, message)),
  ];
}
