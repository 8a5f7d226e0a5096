// Erasing a device's history, and following that until it has left every node.

import { json } from "./api.js";
import { element, onSubmit, quiet, refill, table } from "./dom.js";
import { keepCurrent } from "./live.js";
import { actions, openPanel } from "./panel.js";
import { go } from "./route.js";
import { randomId } from "./tab.js";
import { clock, moment } from "./words.js";

const PAUSE_MILLIS = 1000;

/** @typedef {{id: string, state: string, awaiting?: {address: string, reason: string}[]}} Erasure */

/** @param {string} device @param {Route} route */
export function showErasureForm(device, route) {
  const { body } = openPanel("Erase the history of ", device);
  const [from, to] = /** @type {const} */ (["from", "to"]).map((name) =>
    element("input", { name, value: route[name] ?? "", type: "datetime-local", step: "1" }),
  );
  const zone = clock.utc ? " (UTC)" : " (local)";
  const form = element(
    "form",
    { className: "of-view" },
    element("label", {}, `From${zone}, or empty for the very start`, from),
    element("label", {}, `Until${zone}, or empty for now`, to),
    actions(element("button", { type: "submit" }, "Erase for good")),
  );
  let attempt = randomId();
  form.addEventListener("input", () => (attempt = randomId()));
  onSubmit(form, async () => {
    const period = `from ${moment(timeOf(from)) ?? "the very start"} until ${moment(timeOf(to)) ?? "now"}`;
    const what = from.value || to.value ? `history of ${device} ${period}` : `whole history of ${device}`;
    if (!confirm(`Erase the ${what}? This cannot be undone.`)) return;
    const wanted = JSON.stringify({ device, from: timeOf(from), to: timeOf(to) });
    /** @type {Erasure} */
    const { id } = await json(
      "erasures",
      {},
      { method: "POST", headers: { "Idempotency-Key": attempt }, body: wanted },
    );
    go({ erase: device, erasure: id });
  });
  body.append(
    quiet("Its positions of this period go for good, with every visit that overlaps it and their alerts."),
    form,
  );
}

/** @param {HTMLInputElement} input */
function timeOf(input) {
  return input.value ? new Date(input.value + (clock.utc ? "Z" : "")).toISOString() : undefined;
}

/** @param {string} device @param {string} id */
export function followErasure(device, id) {
  const { body, signal } = openPanel("Erasure of ", device);
  void keepCurrent(body, PAUSE_MILLIS, signal, async () => {
    /** @type {Erasure} */
    const { state, awaiting = [] } = await json(`erasures/${encodeURIComponent(id)}`, {}, { signal });
    const rows = awaiting.map((node) => [node.address, node.reason]);
    refill(
      body,
      element("p", {}, state === "done" ? "It has left every node's files." : "It can no longer be read."),
      rows.length > 0 && table(["Waiting for", "Because"], rows),
      quiet("Its id is ", id, "."),
    );
  });
}
