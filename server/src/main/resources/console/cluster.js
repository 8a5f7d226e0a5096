// The cluster page: rates, latency, nodes, shards and sinks. An operator's key sees only its sinks.

import { json, session } from "./api.js";
import { byId, element, quiet, refill, table } from "./dom.js";
import { keepCurrent } from "./live.js";
import { COLORS } from "./shapes.js";
import { duration, number } from "./words.js";

const PAUSE_MILLIS = 1000;
const KEPT_SAMPLES = 90;

/**
 * @typedef {{id: string, address: string, rack: string, state: string, up: boolean, replicas: number, owns: number,
 *   uptime_s?: number, disk_free_bytes?: number}} Member
 * @typedef {{name: string, from_slot: number, to_slot: number, state: string, owner?: string, term: number,
 *   replicas: string[], waiting_for: string[]}} Group
 * @typedef {{serving: boolean, healthy: boolean, problems: string[], nodes: Member[], control: Group, catalog: Group,
 *   shards: Group[]}} Status
 * @typedef {{id: string, at_ms: number, positions: number, alerts: number, cpu_s: number, slowest_save_ms: number}} Activity
 * @typedef {{id: string, operator: string, type: string, url?: string, topic?: string, paused?: string,
 *   status?: {lag_s?: number, error?: string, partial?: boolean}}} Sink
 */

/** @param {AbortSignal} signal */
export function followCluster(signal) {
  const [cards, status, sinks] = [element("div", { className: "cards" }), element("div", {}), element("div", {})];
  byId("cluster-page").replaceChildren(cards, sinks, status);
  void keepCurrent(sinks, PAUSE_MILLIS, signal, async () => {
    /** @type {{sinks: Sink[]}} */
    const answer = await json("sinks", { operator: undefined }, { signal });
    refill(sinks, element("h2", {}, "Sinks"), sinkTable(answer.sinks));
  });
  if (session.admin) {
    followActivity(cards, signal);
    void keepCurrent(status, 2 * PAUSE_MILLIS, signal, async () => {
      try {
        refill(status, ...describe(await json("cluster", {}, { signal })));
      } catch (error) {
        refill(status, element("h2", { className: "bad" }, "The cluster's state is unknown"));
        throw error;
      }
    });
  }
}

/** @param {HTMLElement} cards @param {AbortSignal} signal */
function followActivity(cards, signal) {
  const charts = ["Positions a second", "Alerts a second", "Slowest save, last 10 s (ms)", "Cores in use"].map(chart);
  cards.append(...charts.map((each) => each.card));
  /** @type {Map<string, Activity>} */
  let before = new Map();
  void keepCurrent(cards, PAUSE_MILLIS, signal, async () => {
    /** @type {{nodes: Activity[]}} */
    const { nodes: now } = await json("cluster/activity", {}, { signal });
    /** A restarted node's counters fall, and add nothing this once. @param {"positions" | "alerts" | "cpu_s"} name */
    const rate = (name) =>
      now.reduce((sum, node) => {
        const last = before.get(node.id);
        return last ? sum + (1000 * Math.max(0, node[name] - last[name])) / (node.at_ms - last.at_ms) : sum;
      }, 0);
    if (before.size > 0) {
      const slowest = Math.max(0, ...now.map((node) => node.slowest_save_ms));
      [rate("positions"), rate("alerts"), slowest, rate("cpu_s")].forEach((value, i) => charts[i].add(value));
    }
    before = new Map(now.map((node) => [node.id, node]));
  });
}

/** A figure with its recent history. @param {string} title */
function chart(title) {
  const figure = element("strong", {}, "…");
  const canvas = element("canvas", { width: 480, height: 80 });
  /** @type {number[]} */
  let samples = [];
  return {
    card: element("div", { className: "card" }, element("span", { className: "quiet" }, title), figure, canvas),
    /** @param {number} value */
    add(value) {
      samples = [...samples, value].slice(-KEPT_SAMPLES);
      figure.textContent = value > 0 && value < 10 ? value.toFixed(1) : number(value);
      const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      const top = Math.max(...samples) || 1;
      pen.reset();
      Object.assign(pen, { strokeStyle: COLORS.zone, lineWidth: 3, lineJoin: "round" });
      samples.forEach((sample, i) =>
        pen.lineTo(
          (i * canvas.width) / Math.max(1, samples.length - 1),
          canvas.height - 3 - (sample / top) * (canvas.height - 6),
        ),
      );
      pen.stroke();
    },
  };
}

/** What needs attention comes first, since a large cluster's tables are long. @param {Status} status */
function describe(status) {
  const addresses = new Map(status.nodes.map((node) => [node.id, node.address]));
  /** @param {string[]} ids */
  const named = (ids) => ids.map((id) => addresses.get(id) ?? id).join(", ");
  const members = status.nodes.toSorted((a, b) => Number(a.up) - Number(b.up) || a.address.localeCompare(b.address));
  const groups = [status.control, status.catalog, ...status.shards].sort(
    (a, b) => Number(a.state === "serving") - Number(b.state === "serving"),
  );
  const verdict = status.healthy ? "Healthy" : status.serving ? "Serving, with replicas missing" : "Not fully serving";
  return [
    element(
      "h2",
      { className: status.healthy ? "" : "bad" },
      `${verdict}: ${members.length} nodes, ${status.shards.length} shards`,
    ),
    ...status.problems.map((problem) => element("p", {}, problem)),
    table(
      ["Node", "State", "Rack", "Shards owned", "Replicas", "Up for", "Disk free"],
      members.map((node) => [
        node.address,
        flagged(node.up ? node.state : "down", !node.up),
        node.rack,
        node.owns,
        node.replicas,
        duration(node.uptime_s && 60 * Math.floor(node.uptime_s / 60)),
        typeof node.disk_free_bytes === "number" && `${(node.disk_free_bytes / 2 ** 30).toFixed(1)} GiB`,
      ]),
    ),
    element("h2", {}, "Groups"),
    table(
      ["Group", "Slots", "State", "Owner", "Term", "Waiting for"],
      groups.map((group) => [
        group.name,
        status.shards.includes(group) && `${group.from_slot}–${group.to_slot - 1}`,
        flagged(group.state, !group.owner || group.waiting_for.length > 0),
        named(group.owner ? [group.owner] : []),
        group.term,
        named(group.waiting_for),
      ]),
    ),
  ];
}

/** @param {Sink[]} sinks */
function sinkTable(sinks) {
  if (sinks.length === 0) return quiet("None. Add one with 'waypost sinks add'.");
  const rows = sinks
    .toSorted((a, b) => (b.status?.lag_s ?? 0) - (a.status?.lag_s ?? 0))

    .map((sink) => [
      sink.operator || "every operator",
      sink.type,
      sink.url ?? sink.topic,
      lagOf(sink),
      flagged(sink.paused ? `Paused: ${sink.paused}` : (sink.status?.error ?? ""), true),
    ]);
  return table(["Operator", "Type", "To", "Lag", "Last error"], rows);
}

/** @param {Sink} sink */
function lagOf({ status }) {
  const lag = duration(status?.lag_s && Math.ceil(status.lag_s));
  return status?.partial ? flagged(`${lag} or more: a shard did not report`, true) : lag;
}

/** @param {string} text @param {boolean} isBad */
function flagged(text, isBad) {
  return element("span", { className: isBad ? "bad" : "" }, text);
}
