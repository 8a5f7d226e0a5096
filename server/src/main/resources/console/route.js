// What is on the screen, kept in the address, so that Back, a reload and a link all lead to the same view.

import { attempt } from "./dom.js";

/** Set while a drawing has changes that are not saved. */
export const draft = { changed: false };

/** These carry over from one view to the next. */
const LASTING = /** @type {const} */ (["operator", "map", "clock"]);

/** Opened alerts are kept with the key, and go with it. The browser's history would show them to the tab's next user. */
const STORED_ALERT = "waypost-alert-";

/** @type {(route: Route, alert?: Alert) => Promise<void> | void} */
let show = () => {};
let shownAt = location.href;

/** @returns {Route} */
export function current() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Calls `listener` with the view in the address, now and at each change. @param {typeof show} listener */
export function follow(listener) {
  show = listener;
  addEventListener("popstate", () => (mayLeave() ? arrive() : history.pushState(null, "", shownAt)));
  addEventListener("beforeunload", (event) => draft.changed && event.preventDefault());
  arrive();
}

/**
 * Returns whether it went.
 * @param {Route} view @param {Alert} [alert] which no request can fetch again, so the tab keeps it
 */
export function go(view, alert) {
  if (!mayLeave()) return false;
  const lasting = Object.fromEntries(LASTING.map((name) => [name, current()[name]]));
  const next = address({ ...lasting, ...view });
  if (alert) sessionStorage.setItem(STORED_ALERT + alert.id, JSON.stringify(alert));
  history[next === location.hash && !alert ? "replaceState" : "pushState"](alert?.id ?? null, "", next);
  arrive();
  return true;
}

/** @returns {Alert | undefined} */
export function openedAlert() {
  return JSON.parse(sessionStorage.getItem(STORED_ALERT + history.state) ?? "null") ?? undefined;
}

/** Changes the address without showing anything anew. @param {Route} changes */
export function amend(changes) {
  history.replaceState(history.state, "", address({ ...current(), ...changes }));
  shownAt = location.href;
}

export function mayLeave() {
  draft.changed &&= !confirm("Discard the changes to this zone?");
  return !draft.changed;
}

function arrive() {
  shownAt = location.href;
  void attempt(() => show(current(), openedAlert()));
}

/** @param {Route} route */
function address(route) {
  return `#${new URLSearchParams(Object.entries(route).filter(([, value]) => value))}`;
}
