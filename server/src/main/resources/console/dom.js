// Building the page. Users' text only ever enters it as text nodes.

/** @typedef {Node | string | number | false | null | undefined} Child */

const NOTICE_MILLIS = 6000;
let noticeTimer = 0;

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag @param {NoInfer<Partial<HTMLElementTagNameMap[K]>>} properties @param {Child[]} children
 * @returns {NoInfer<HTMLElementTagNameMap[K]>}
 */
export function element(tag, properties, ...children) {
  const made = document.createElement(tag);
  Object.assign(made, properties);
  made.append(...nodes(children));
  return made;
}

/** @param {Child[]} children */
export function nodes(children) {
  return children
    .filter((child) => child !== false && child !== null && child !== undefined)
    .map((child) => (child instanceof Node ? child : String(child)));
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function inputById(id) {
  return /** @type {HTMLInputElement} */ (byId(id));
}

/** @param {string} label @param {() => unknown} action @param {string} [className] */
export function button(label, action, className = "") {
  return element("button", { type: "button", className, onclick: () => attempt(action) }, label);
}

/** Names and values, without those that have no value. @param {Record<string, Child>} values */
export function facts(values) {
  const known = Object.entries(values).filter(([, value]) => nodes([value]).length > 0);
  const rows = known.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]);
  return element("dl", {}, ...rows);
}

/** @param {string[]} heads @param {Child[][]} rows */
export function table(heads, rows) {
  /** @param {"th" | "td"} tag @param {Child[]} cells */
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", heads), ...rows.map((cells) => row("td", cells)));
}

/** Runs `action`, showing why if it fails. @param {() => unknown} action */
export async function attempt(action) {
  try {
    await action();
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "AbortError")) {
      notify(error instanceof Error ? error.message : String(error));
    }
  }
}

/** @param {string} text */
export function notify(text) {
  const notice = Object.assign(byId("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_MILLIS);
}

/**
 * Runs `step` now and after each pause, while the tab is visible, until `signal` aborts.
 * @param {number} pauseMillis @param {AbortSignal} signal @param {() => Promise<unknown>} step
 */
export async function repeat(pauseMillis, signal, step) {
  while (!signal.aborted) {
    if (!document.hidden) await attempt(step);
    await new Promise((resolve) => setTimeout(resolve, pauseMillis));
  }
}

/** @param {number} value */
export function number(value) {
  return Math.round(value).toLocaleString("en");
}

/** @param {number} value @param {string} noun */
export function count(value, noun) {
  return `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {number | undefined} seconds */
export function duration(seconds) {
  if (seconds === undefined) return undefined;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {string | undefined} time */
export function moment(time) {
  return time && new Date(time).toLocaleString("sv");
}
