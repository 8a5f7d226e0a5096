// Building the page. Users' text only ever enters it as text nodes.

import { Refusal } from "./api.js";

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

/**
 * One that acts once at a time, and once for a double click.
 * @param {Child} label @param {() => unknown} action @param {string} [className]
 */
export function button(label, action, className = "") {
  const run = oneAtATime(action);
  return element("button", { type: "button", className, onclick: (event) => event.detail > 1 || run() }, label);
}

/** @param {HTMLElement} form @param {() => unknown} action */
export function onSubmit(form, action) {
  const run = oneAtATime(action);
  form.onsubmit = (event) => {
    event.preventDefault();
    void run();
  };
}

/** @param {() => unknown} action */
function oneAtATime(action) {
  let running = false;
  return async () => {
    if (running) return;
    running = true;
    await attempt(action);
    running = false;
  };
}

/** Names and values, without those that have no value. @param {Record<string, Child>} values */
export function facts(values) {
  const known = Object.entries(values).filter(([, value]) => nodes([value]).length > 0);
  const rows = known.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]);
  return element("dl", {}, ...rows);
}

/** It scrolls sideways where it does not fit. @param {string[]} heads @param {Child[][]} rows */
export function table(heads, rows) {
  /** @param {"th" | "td"} tag @param {Child[]} cells */
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const whole = element("table", {}, row("th", heads));
  rows.forEach((cells) => whole.append(row("td", cells)));
  return element("div", { className: "table" }, whole);
}

/** @param {Child[]} children */
export function quiet(...children) {
  return element("p", { className: "quiet" }, ...children);
}

/** Replaces the content only if its text differs, so that a refresh spoils no click, selection or scrolling. @param {HTMLElement} parent @param {Child[]} children */
export function refill(parent, ...children) {
  const next = element("div", {}, ...children);
  if (next.textContent !== parent.textContent) parent.replaceChildren(...next.childNodes);
}

/** Runs `action`, showing why if it fails. @param {() => unknown} action */
export async function attempt(action) {
  try {
    await action();
  } catch (error) {
    if (!isAbort(error)) notify(reasonFor(error));
  }
}

/** @param {unknown} error */
export function isAbort(error) {
  return error instanceof DOMException && error.name === "AbortError";
}

/** @param {unknown} error */
export function reasonFor(error) {
  if (error instanceof Refusal) return error.message;
  console.error(error);
  return "The console could not show this. The browser's log has the cause.";
}

/** @param {string} text */
export function notify(text) {
  const notice = Object.assign(byId("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_MILLIS);
}
