// Requests to the node that served the page, for the signed-in key and the chosen operator.

/** @typedef {Record<string, string | number | undefined>} Query */

/** Zones beyond this much text are left for a closer view. */
const MAX_ZONE_CHARS = 6_000_000;

const FOR_NO_OPERATOR = /^(cluster|operators|keys\/self)/;

export const session = { key: "", operator: "", admin: false, manages: false };

export class Refusal extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** @param {string} path @param {Query} [query] @param {RequestInit} [init] */
async function request(path, query = {}, init = {}) {
  const url = new URL(`../v1/${path}`, location.href);
  const operator = FOR_NO_OPERATOR.test(path) ? undefined : session.operator;
  for (const [name, value] of Object.entries({ operator, ...query })) {
    if (value !== undefined && value !== "") url.searchParams.set(name, String(value));
  }
  const headers = { Authorization: `Bearer ${session.key}`, ...init.headers };
  const response = await fetch(url, { ...init, headers, cache: "no-store" });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw new Refusal(response.status, problem.detail);
  }
  return response;
}

/**
 * @template T
 * @param {string} path @param {Query} [query] @param {RequestInit} [init]
 * @returns {Promise<T>}
 */
export async function json(path, query, init) {
  return (await request(path, query, init)).json();
}

/** @param {string} id */
export function zonePath(id) {
  return `zones/${encodeURIComponent(id)}`;
}

/**
 * Some of the zones in a box, and whether there are more.
 * @param {string | undefined} bbox @param {number} limit @param {AbortSignal} [signal]
 * @returns {Promise<{zones: Zone[], more: boolean}>}
 */
export async function zonesIn(bbox, limit, signal) {
  const response = await request("zones", { bbox, limit: limit + 1 }, { signal });
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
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
}

/**
 * A device's saved positions in a period, in order of time.
 * @param {string} device @param {number} fromMillis @param {number} toMillis
 */
export async function track(device, fromMillis, toMillis) {
  const [from, to] = [fromMillis, toMillis].map((millis) => new Date(millis).toISOString());
  /** @type {{positions: Place[]}} */
  const page = await json("positions", { device, from, to, format: "json", limit: 5000 });
  return page.positions
    .filter((place) => place.lat !== 0 || place.lon !== 0)
    .sort((a, b) => Date.parse(a.time ?? "") - Date.parse(b.time ?? "") || (a.seq ?? 0) - (b.seq ?? 0));
}
