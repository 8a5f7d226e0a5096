// Requests to the node that served the page, for the signed-in key and the chosen operator.

import { inPagesWords } from "./refusals.js";

/** @typedef {Record<string, string | number | undefined>} Query */

/** Zones beyond this much text are left for a closer view. */
const MAX_ZONE_CHARS = 6_000_000;
const MAX_TRACK_PLACES = 200_000;

/** A node that is frozen or cut off neither answers nor hangs up. */
const ANSWER_MILLIS = 10_000;
/** They come only once all their visits have been read. */
const TOTALS_MILLIS = 300_000;
const FOR_NO_OPERATOR = /^(cluster|operators|keys\/self|\.\.)/;

export const session = { key: "", operator: "", admin: false, manages: false, strict: false };

/** A failure in words for the user. `status` is 0 if it did not come from the node. */
export class Refusal extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** @param {unknown} error @param {number} status */
export function isRefusal(error, status) {
  return error instanceof Refusal && error.status === status;
}

/**
 * @template T
 * @param {string} path @param {Query} query @param {RequestInit} init @param {(answer: Response) => Promise<T>} read
 */
async function request(path, query, init, read) {
  const url = new URL(`../v1/${path}`, location.href);
  const operator = FOR_NO_OPERATOR.test(path) || query.all_operators ? undefined : session.operator;
  for (const [name, value] of Object.entries({ operator, ...query })) {
    if (value !== undefined && value !== "") url.searchParams.set(name, String(value));
  }
  const headers = { Authorization: `Bearer ${session.key}`, ...init.headers };
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(), path === "visits/totals" ? TOTALS_MILLIS : ANSWER_MILLIS);
  const signal = AbortSignal.any(init.signal ? [init.signal, silence.signal] : [silence.signal]);
  try {
    const answer = await fetch(url, { ...init, headers, signal, cache: "no-store" });
    // A download may take long, and shows nothing as current.
    if (query.format === "csv") clearTimeout(timer);
    if (answer.ok) return await read(answer);
    const problem = await answer.json().catch(() => ({}));
    if (answer.status === 401) dispatchEvent(new Event("key-refused"));
    throw new Refusal(
      answer.status,
      inPagesWords(problem.detail ?? `The answer was ${answer.status} ${answer.statusText}.`),
    );
  } catch (error) {
    init.signal?.throwIfAborted();
    throw error instanceof Refusal ? error : new Refusal(0, "The node does not answer, or broke its answer off.");
  } finally {
    clearTimeout(timer);
  }
}

/**
 * @template T
 * @param {string} path @param {Query} [query] @param {RequestInit} [init]
 * @returns {Promise<T>}
 */
export function json(path, query = {}, init = {}) {
  return request(path, query, init, (answer) => answer.json());
}

/**
 * A revision whose numbers stay as they are written, for `JSON.stringify` to write back. A JavaScript
 * number would round an id of over 15 digits.
 * @param {string} id @param {number} revision @returns {Promise<Zone>}
 */
export function verbatimZoneAt(id, revision) {
  return request(zonePath(id), { revision }, {}, async (answer) =>
    JSON.parse(await answer.text(), (_, value, { source }) =>
      typeof value === "number" ? JSON.rawJSON(source) : value,
    ),
  );
}

/** Saves an answer as a CSV file, once all of it has come. @param {string} path @param {Query} query */
export async function download(path, query) {
  const file = await request(path, { ...query, format: "csv" }, {}, (answer) => answer.blob());
  const name = [path.replace("/", "-"), query.zone, query.device].filter(Boolean).join("-");
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(file), download: `${name}.csv` });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

/**
 * Reads up to `wanted` items, and looks for one more, since a full page has a cursor even if it is the last.
 * @template T
 * @param {string} path @param {string} member @param {Query} query @param {number} wanted @param {AbortSignal} signal
 * @returns {Promise<{items: T[], more: boolean, completeFrom?: string}>}
 */
export async function pages(path, member, query, wanted, signal) {
  /** @type {T[]} */
  let items = [];
  /** @type {string | undefined} */
  let cursor;
  /** @type {string | undefined} */
  let completeFrom;
  do {
    const limit = Math.min(5000, wanted + 1 - items.length);
    /** @type {Record<string, T[]> & {next?: string, complete_from?: string}} */
    const page = await json(path, { ...query, format: "json", limit, cursor }, { signal });
    items = items.concat(page[member]);
    cursor = page.next;
    completeFrom = page.complete_from;
  } while (cursor && items.length <= wanted);
  return { items: items.slice(0, wanted), more: items.length > wanted, completeFrom };
}

/** A browser takes `.` and `..` out of a path, which then names something else. @param {string} id */
export function fitsInPath(id) {
  return id !== "." && id !== "..";
}

/** @param {string} id */
function segment(id) {
  if (!fitsInPath(id)) throw new Error(`A browser cannot ask for the id "${id}". Use the commands.`);
  return encodeURIComponent(id);
}

/** @param {string} id */
export function zonePath(id) {
  return `zones/${segment(id)}`;
}

/** @param {string} id */
export function devicePath(id) {
  return `devices/${segment(id)}`;
}

/** @param {string} name */
export function groupPath(name) {
  return `groups/${segment(name)}`;
}

/** @param {string} id @param {number} revision @param {AbortSignal} signal @returns {Promise<Zone>} */
export function zoneAt(id, revision, signal) {
  return json(zonePath(id), { revision }, { signal });
}

/** Oldest first. @param {string} id @param {AbortSignal} signal */
export async function revisionsOf(id, signal) {
  /** @type {{revisions: Revision[]}} */
  const { revisions } = await json(`${zonePath(id)}/revisions`, { brief: "true" }, { signal });
  return revisions;
}

/**
 * Some of the zones that a query picks, and whether there are more.
 * @param {Query} query @param {number} limit @param {AbortSignal} signal
 * @returns {Promise<{zones: Zone[], more: boolean}>}
 */
export function someZones(query, limit, signal) {
  return request("zones", { ...query, limit: limit + 1 }, { signal }, async (answer) => {
    const reader = answer.body?.pipeThrough(new TextDecoderStream()).getReader();
    let text = "";
    for (let part = await reader?.read(); part && !part.done; part = await reader?.read()) {
      text += part.value;
      if (text.length > MAX_ZONE_CHARS) await reader?.cancel();
    }
    const lines = text.split("\n").slice(0, -1);
    return {
      zones: lines.slice(0, limit).map((line) => JSON.parse(line)),
      more: lines.length > limit || text.length > MAX_ZONE_CHARS,
    };
  });
}

/** A device that was retired or only imported is known by nothing else. @param {string} device @param {AbortSignal} signal */
export async function hasHistory(device, signal) {
  const query = { device, partial: "true" };
  return (
    (await pages("visits", "visits", query, 0, signal)).more ||
    (await pages("positions", "positions", { ...query, history: "true" }, 0, signal)).more
  );
}

/** Throws the node's 404 for one that it has never heard of. @param {string} device @param {AbortSignal} signal */
export async function requireDevice(device, signal) {
  try {
    await json(devicePath(device), {}, { signal });
  } catch (error) {
    if (!isRefusal(error, 404) || !(await hasHistory(device, signal))) throw error;
  }
}

/** @param {string} device @param {AbortSignal} signal */
export async function isDevice(device, signal) {
  try {
    await requireDevice(device, signal);
    return true;
  } catch (error) {
    // An id with a tab or a line end is refused as no id at all.
    if (isRefusal(error, 404) || isRefusal(error, 400)) return false;
    throw error;
  }
}

/** @param {string} device @param {number} fromMillis @param {number} toMillis */
export function trackQuery(device, fromMillis, toMillis) {
  return { device, from: new Date(fromMillis).toISOString(), to: new Date(toMillis).toISOString(), partial: "true" };
}

/** A device's saved positions that have a place, in order of time. @param {Query} query @param {AbortSignal} signal */
export async function track(query, signal) {
  /** @type {{items: Place[], more: boolean, completeFrom?: string}} */
  const { items, more, completeFrom } = await pages("positions", "positions", query, MAX_TRACK_PLACES, signal);
  const places = items
    .filter((place) => (place.lat !== 0 || place.lon !== 0) && place.valid !== false)
    .sort((a, b) => Date.parse(a.time ?? "") - Date.parse(b.time ?? "") || (a.seq ?? 0) - (b.seq ?? 0));
  return { places, more, completeFrom };
}
