// The page of an operator's recent messages that could not be read. Their senders may never have been told.

import { json } from "./api.js";
import { byId, element, quiet, refill, table } from "./dom.js";
import { keepCurrent } from "./live.js";
import { moment, number } from "./words.js";

const PAUSE_MILLIS = 5000;
const MOST_ROWS = 200;

/** @type {Record<string, string>} */
const SENDERS = {
  mqtt: "MQTT, topic",
  kafka: "Kafka, source",
  osmand: "OsmAnd, key",
  traccar: "Traccar, key",
  http: "HTTP, key",
};

/**
 * @typedef {{way: string, sender: string, cause: string, message: string, count: number, first_at: string,
 *   last_at: string}} Malformed
 */

/** @param {AbortSignal} signal */
export function followMalformed(signal) {
  const list = element("div", { id: "malformed" }, quiet("Loading…"));
  byId("malformed-page").replaceChildren(
    element("h2", {}, "Malformed messages"),
    quiet(
      "These could not be read, so their positions were not saved. Repeats are shown as one, with the latest text.",
    ),
    list,
  );
  void keepCurrent(list, PAUSE_MILLIS, signal, async () => {
    /** @type {{malformed: Malformed[]}} */
    const { malformed } = await json("malformed", { limit: MOST_ROWS + 1 }, { signal });
    refill(
      list,
      malformed.length === 0
        ? element("p", {}, "There have been none lately.")
        : table(["Last seen", "Times", "From", "Cause and message"], malformed.slice(0, MOST_ROWS).map(row)),
      malformed.length > MOST_ROWS && quiet(`These are the latest ${MOST_ROWS}. 'waypost malformed' lists more.`),
    );
  });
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
