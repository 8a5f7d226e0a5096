// The one panel beside the map. Opening it ends whatever its last content was doing.

import { button, byId, element, nodes } from "./dom.js";

let current = new AbortController();

/**
 * @param {import("./dom.js").Child[]} title @param {import("./dom.js").Child[]} content
 * @returns {AbortSignal} aborts when the panel closes or shows something else
 */
export function openPanel(title, ...content) {
  closePanel();
  const close = Object.assign(button("×", closePanel, "close"), { ariaLabel: "Close" });
  byId("panel").replaceChildren(close, element("h2", {}, ...title), ...nodes(content));
  byId("panel").hidden = false;
  return current.signal;
}

export function closePanel() {
  current.abort();
  current = new AbortController();
  byId("panel").hidden = true;
}
