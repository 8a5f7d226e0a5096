// What is on the screen, kept in the address, so that Back, a reload and a link all lead to the same view.

import { attempt } from "./dom.js";
import { signInId } from "./tab.js";

/** Set while a drawing has changes that are not saved. */
export const draft = { changed: false };

/** These carry over from one view to the next. */
const LASTING = /** @type {const} */ (["operator", "map", "clock", "feed-type", "feed-hours"]);

/** These do until the operator changes. */
const OPERATORS_OWN = /** @type {const} */ (["feed-zone", "feed-group"]);

/** Opened alerts are kept with the key, and go with it. The browser's history would show them to the tab's next user. */
const STORED_ALERT = "waypost-alert-";

/** @type {(route: Route) => Promise<void> | void} */
let show = () => {};
let shownAt = location.href;

/** @returns {Route} */
export function current() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Calls `listener` with the view in the address, now and at each change. @param {typeof show} listener */
export function follow(listener) {
  show = listener;
  addEventListener("popstate", () => (mayLeave() ? arrive() : history.pushState(entry(), "", shownAt)));
  addEventListener("beforeunload", (event) => draft.changed && event.preventDefault());
  arrive();
}

/**
 * Returns whether it went.
 * @param {Route} view @param {Alert} [alert] which no request can fetch again, so the tab keeps it
 */
export function go(view, alert) {
  if (!mayLeave()) return false;
  const isSameOperator = !view.operator || view.operator === current().operator;
  const names = [...LASTING, ...(isSameOperator ? OPERATORS_OWN : [])];
  const lasting = Object.fromEntries(names.map((name) => [name, current()[name]]));
  const next = address({ ...lasting, ...view });
  if (alert) sessionStorage.setItem(STORED_ALERT + alert.id, JSON.stringify(alert));
  history[next === location.hash && !alert ? "replaceState" : "pushState"](entry(alert?.id), "", next);
  arrive();
  return true;
}

/** @returns {Alert | undefined} */
export function openedAlert() {
  return JSON.parse(sessionStorage.getItem(STORED_ALERT + history.state?.alert) ?? "null") ?? undefined;
}

export function showsAlert() {
  return Boolean(history.state?.alert);
}

export function forgetAlerts() {
  Object.keys(sessionStorage)
    .filter((name) => name.startsWith(STORED_ALERT))
    .forEach((name) => sessionStorage.removeItem(name));
}

/**
 * What a form's fields hold, whose names are those of a view. Blanks may be a part of a device's id.
 * @param {HTMLFormElement} form @returns {Route}
 */
export function typedInto(form) {
  const fields = [...new FormData(form)].map(([name, value]) => {
    const trimmed = String(value).trim();
    return [name, name === "device" && trimmed ? value : trimmed];
  });
  return Object.fromEntries(fields);
}

/** Changes the address without showing anything anew. @param {Route} changes */
export function amend(changes) {
  history.replaceState(entry(history.state?.alert), "", address({ ...current(), ...changes }));
  shownAt = location.href;
}

/** A page cannot remove entries from the browser's history, so those of an earlier sign-in are emptied on arrival. */
export function dropOthersView() {
  const shownTo = history.state?.signIn;
  if (shownTo && shownTo !== signInId()) history.replaceState(null, "", location.pathname);
}

export function mayLeave() {
  draft.changed &&= !confirm("Discard the changes to this zone?");
  return !draft.changed;
}

/** What the browser's history keeps beside an address. @param {string} [alert] the id of the one that is open */
function entry(alert) {
  return { signIn: signInId(), alert };
}

function arrive() {
  amend({});
  void attempt(() => show(current()));
}

/** @param {Route} route */
function address(route) {
  return `#${new URLSearchParams(Object.entries(route).filter(([, value]) => value))}`;
}
