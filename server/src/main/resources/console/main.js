// Signing in, choosing an operator, and switching between the two pages.

import { json, session } from "./api.js";
import { followCluster } from "./cluster.js";
import { showDevice } from "./device-panel.js";
import { attempt, byId, element, inputById } from "./dom.js";
import { followAlerts } from "./feed.js";
import { MapView } from "./map.js";
import { closePanel } from "./panel.js";
import { drawZone, find, showZone } from "./zone-panel.js";

const STORED_KEY = "waypost-key";

let operatorWork = new AbortController();
let pageWork = new AbortController();

/** @param {string} key @param {string | null} wantedOperator */
async function signIn(key, wantedOperator) {
  session.key = key.trim();
  /** @type {{operator?: string, scopes: string[]}} */
  const self = await json("keys/self");
  if (!self.scopes.includes("read")) throw new Error("This key lacks the read scope.");
  sessionStorage.setItem(STORED_KEY, session.key);
  session.admin = self.scopes.includes("admin");
  session.manages = self.scopes.includes("manage");
  const settings = await (await fetch("settings.json")).json();

  byId("sign-in").hidden = true;
  byId("app").hidden = false;
  byId("tools").hidden = !session.manages;
  byId("show-cluster").textContent = session.admin ? "Cluster" : "Sinks";
  byId("show-cluster").hidden = !session.manages;
  inputById("operator").disabled = !session.admin;

  /** @type {Stage} */
  const stage = {
    showZone: (id) => showZone(stage, id),
    showDevice: (id) => showDevice(stage, id),
    view: new MapView(
      settings,
      (id) => stage.showZone(id),
      (id) => stage.showDevice(id),
    ),
  };
  wire(stage);
  // Last, since it fails while a shard has no owner, which is when the cluster page is wanted.
  const operators = self.operator === undefined ? await operatorsBySize() : [self.operator];
  byId("operators").replaceChildren(...operators.map((value) => element("option", { value })));
  await choose(stage, self.operator ?? wantedOperator ?? operators[0] ?? "default");
}

async function operatorsBySize() {
  /** @type {{operators: {name: string, zones: number}[]}} */
  const { operators } = await json("operators");
  return operators.sort((a, b) => b.zones - a.zones).map((operator) => operator.name);
}

/** @param {Stage} stage @param {string} operator */
async function choose(stage, operator) {
  operatorWork.abort();
  operatorWork = new AbortController();
  closePanel();
  session.operator = inputById("operator").value = operator;
  history.replaceState(null, "", `#${new URLSearchParams({ operator })}`);
  followAlerts(stage, operatorWork.signal);
  await stage.view.follow(operatorWork.signal);
}

/** @param {Stage} stage @param {"map" | "cluster"} page */
function turnTo(stage, page) {
  pageWork.abort();
  pageWork = new AbortController();
  for (const each of ["map", "cluster"]) {
    byId(`${each}-page`).hidden = each !== page;
    byId(`show-${each}`).ariaCurrent = String(each === page);
  }
  if (page === "cluster") followCluster(pageWork.signal);
  else stage.view.map.invalidateSize();
}

/** @param {Stage} stage */
function wire(stage) {
  byId("show-map").onclick = () => turnTo(stage, "map");
  byId("show-cluster").onclick = () => turnTo(stage, "cluster");
  byId("draw-polygon").onclick = () => drawZone(stage, "Polygon");
  byId("draw-circle").onclick = () => drawZone(stage, "Point");
  byId("draw-corridor").onclick = () => drawZone(stage, "LineString");
  byId("operator").onchange = () => attempt(() => choose(stage, inputById("operator").value || "default"));
  onSubmit("find", () => {
    turnTo(stage, "map");
    return find(stage, inputById("find-id").value.trim());
  });
  byId("sign-out").onclick = () => {
    sessionStorage.removeItem(STORED_KEY);
    location.reload();
  };
}

/** @param {string} id @param {() => unknown} action */
function onSubmit(id, action) {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    void attempt(action);
  };
}

// A link may carry the key in its fragment, which no server sees. It leaves the address at once.
const link = new URLSearchParams(location.hash.slice(1));
history.replaceState(null, "", location.pathname);
const key = link.get("key") ?? sessionStorage.getItem(STORED_KEY);
onSubmit("sign-in", () => signIn(inputById("key").value, link.get("operator")));
if (key) await attempt(() => signIn(key, link.get("operator")));
byId("sign-in").hidden = !byId("app").hidden;
