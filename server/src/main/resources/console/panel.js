// The one panel beside the map. Opening it ends whatever its last content was doing.

import { button, byId, element } from "./dom.js";
import { go } from "./route.js";

let current = new AbortController();

/**
 * @param {import("./dom.js").Child[]} title
 * @returns {{body: HTMLElement, signal: AbortSignal}} `signal` aborts when the panel closes or shows something else
 */
export function openPanel(...title) {
  closePanel();
  const close = Object.assign(
    button("×", () => go({}), "close"),
    { ariaLabel: "Close" },
  );
  const body = element("div", {});
  byId("panel").replaceChildren(close, element("h2", {}, ...title), body);
  byId("panel").hidden = false;
  return { body, signal: current.signal };
}

export function closePanel() {
  current.abort();
  current = new AbortController();
  byId("panel").hidden = true;
}

/** @param {import("./dom.js").Child} label @param {Route} view */
export function link(label, view) {
  return button(label, () => go(view), "link");
}

/** @param {import("./dom.js").Child[]} buttons */
export function actions(...buttons) {
  return element("div", { className: "actions" }, ...buttons);
}
