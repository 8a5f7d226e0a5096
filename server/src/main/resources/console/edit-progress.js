// How far a zone's edits have got. A later edit, such as a new name, does not end the waits of an earlier one.

import { json, session } from "./api.js";
import { button, element, refill } from "./dom.js";
import { keepCurrent } from "./live.js";
import { begunMillis, isToCome } from "./revisions.js";
import { count } from "./words.js";

const PAUSE_MILLIS = 1000;

/** An edit gives up on a silent device after an hour. This leaves room for the cluster's own delays. */
const LONGEST_WAIT_MILLIS = 3 * 3_600_000;

/** Each question makes every shard look through its devices. */
const EARLIER_EDITS_AT_ONCE = 4;

/**
 * Shows the edits that have awaited a device since the panel opened, and the last one unless it had nothing to do beside those.
 * @param {() => Revision[]} revisions oldest first @param {HTMLElement} progress @param {AbortSignal} signal
 */
export function followEdits(revisions, progress, signal) {
  /** @type {Map<string, EditStatus & {finished: boolean, hasAwaited: boolean, askedMillis: number}>} */
  const known = new Map();
  /** @param {Revision} revision */
  const ask = async (revision) => {
    /** @type {EditStatus} */
    const status = await json(`edits/${revision.edit}`, {}, { signal });
    const finished = status.in_force && !isToCome(revision) && status.awaited === 0;
    const hasAwaited = status.awaited > 0 || Boolean(known.get(revision.edit)?.hasAwaited);
    known.set(revision.edit, { ...status, finished, hasAwaited, askedMillis: performance.now() });
  };
  /** @param {Revision} revision */
  const isOpen = ({ edit }) => !known.get(edit)?.finished;
  /** @param {Revision} revision */
  const askedMillis = ({ edit }) => known.get(edit)?.askedMillis ?? 0;

  void keepCurrent(progress, PAUSE_MILLIS, signal, async () => {
    const [last, ...earlier] = revisions().toReversed();
    const due = earlier
      .filter((each) => each.edit !== last.edit && begunMillis(each) > Date.parse(last.edited_at) - LONGEST_WAIT_MILLIS)
      .filter(isOpen)
      .sort((a, b) => askedMillis(a) - askedMillis(b));
    await Promise.all([last, ...due.slice(0, EARLIER_EDITS_AT_ONCE)].filter(isOpen).map(ask));
    const awaiting = earlier.filter(({ edit }) => known.get(edit)?.hasAwaited);
    const isIdle = awaiting.length > 0 && !isOpen(last) && known.get(last.edit)?.reclassified === 0;
    const edits = [...new Set((isIdle ? awaiting : [last, ...awaiting]).map(({ edit }) => edit))];
    progress.className = "progress";
    refill(progress, ...edits.flatMap((edit) => describe(edit, /** @type {EditStatus} */ (known.get(edit)))));
  });
}

/** @param {string} edit @param {EditStatus} status */
function describe(edit, { in_force: inForce, reclassified, awaited }) {
  const hurry = () => json(`edits/${edit}/reclassify`, {}, { method: "POST" });
  return [
    element("div", {}, `Edit ${edit}: ${count(reclassified, "device")} reclassified, ${awaited} awaited.`),
    !inForce && element("div", {}, "Some shard has yet to learn of it."),
    awaited > 0 && session.manages && button("Stop waiting for silent devices", hurry, "link"),
  ];
}
