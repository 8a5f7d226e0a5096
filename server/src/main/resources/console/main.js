// Signing in, choosing an operator, and showing the view that the address names.

import { showAlert } from "./alert-panel.js";
import { json, Refusal, session } from "./api.js";
import { followCluster } from "./cluster.js";
import { showDevice } from "./device-panel.js";
import { attempt, byId, element, inputById, isAbort, notify, onSubmit, reasonFor } from "./dom.js";
import { announceErasure, noticeErasures } from "./erased.js";
import { followErasure, showErasureForm } from "./erasure-panel.js";
import { showFilters, typedFilters } from "./feed-filters.js";
import { followAlerts } from "./feed.js";
import { showGroups } from "./groups.js";
import { keepCurrent, patiently } from "./live.js";
import { followMalformed } from "./malformed.js";
import { MapView } from "./map.js";
import { closePanel } from "./panel.js";
import {
  amend,
  current,
  draft,
  dropOthersView,
  follow,
  go,
  mayLeave,
  openedAlert,
  showsAlert,
  typedInto,
} from "./route.js";
import { showMatches, showZonesAt } from "./search.js";
import { forget, remember, storedKey, takeNotice } from "./tab.js";
import { showVisit } from "./visit-panel.js";
import { showVisits } from "./visits.js";
import { clock } from "./words.js";
import { drawZone } from "./zone-editor.js";
import { showZone } from "./zone-panel.js";

const PAGES = /** @type {const} */ (["map", "visits", "groups", "malformed", "cluster"]);
const OPERATOR_PAUSE_MILLIS = 30_000;
const ERASURES_PAUSE_MILLIS = 2000;

const pageWork = new AbortController();
let viewWork = new AbortController();
let operatorWork = new AbortController();
/** The operator and clock that the map and the list of alerts are showing. */
let followed = "";
/** @type {string | undefined} */
let ownOperator;

/** @param {string} key */
async function signIn(key) {
  session.key = key.trim();
  if (storedKey() !== session.key) forget();
  if (!/^[ -~]+$/.test(session.key)) throw new Refusal(0, "That is not a key.");
  /** @type {{operator?: string, scopes: string[]}} */
  const self = await patiently(pageWork.signal, () => json("keys/self"));
  if (!self.scopes.includes("read")) throw new Refusal(0, "This key lacks the read scope.");
  remember(session.key);
  inputById("key").value = "";
  addEventListener("key-refused", () => signOut("The key has been revoked."), { signal: pageWork.signal });
  ownOperator = self.operator;
  session.admin = self.scopes.includes("admin");
  session.manages = self.scopes.includes("manage");
  /** @type {Settings} */
  const settings = await patiently(pageWork.signal, () => json("../console/settings.json"));

  byId("sign-in").hidden = true;
  byId("app").hidden = false;
  byId("tools").hidden = !session.manages;
  byId("show-cluster").textContent = session.admin ? "Cluster" : "Sinks";
  byId("show-cluster").hidden = !session.manages;
  inputById("operator").disabled = !session.admin;
  const view = new MapView(settings);
  wire(view);
  follow((route) => show(view, route));
}

/** @param {string} [why] */
function signOut(why) {
  endPage();
  forget(why);
  history.replaceState(null, "", location.pathname);
  location.reload();
}

/**
 * Leaves the page with no key and nothing to show. A page can outlive its sign-in: in the back/forward cache, or while
 * a reload waits for a node that is frozen.
 */
function endPage() {
  if (pageWork.signal.aborted) return;
  for (const work of [pageWork, viewWork, operatorWork]) work.abort();
  closePanel();
  draft.changed = false;
  session.key = inputById("key").value = "";
  byId("app").remove();
  byId("sign-in").hidden = byId("notice").hidden = true;
}

/** @param {MapView} view @param {Route} route */
async function show(view, route) {
  viewWork.abort();
  viewWork = new AbortController();
  const { signal } = viewWork;
  closePanel();
  clock.utc = route.clock === "utc";
  showClock();
  const page = PAGES.find((each) => each === route.page) ?? "map";
  for (const each of PAGES) {
    byId(`${each}-page`).hidden = each !== page;
    byId(`show-${each}`).ariaCurrent = String(each === page);
  }
  // It needs no operator, which cannot be looked up during an outage, when this page is wanted.
  if (page === "cluster") {
    inputById("operator").value ||= ownOperator ?? route.operator ?? "";
    return followCluster(signal);
  }
  if (page === "map") view.moveTo(route.map);
  const hasOtherFilters = showFilters(route);
  if (followed !== `${route.operator} ${route.clock}`) await choose(view, route, signal);
  else if (hasOtherFilters) byId("feed-filters").dispatchEvent(new Event("change"));
  if (page === "visits") return showVisits(route, signal);
  if (page === "groups") return showGroups(route, signal);
  if (page === "malformed") return followMalformed(signal);
  try {
    await fillPanel(view, route, openedAlert());
  } catch (error) {
    if (!isAbort(error)) byId("panel").append(element("p", { className: "bad" }, reasonFor(error)));
  }
}

function showClock() {
  inputById("clock").value = clock.utc ? "utc" : "";
}

/** @param {MapView} view @param {Route} route @param {Alert} [alert] */
function fillPanel(view, route, alert) {
  if (alert) return showAlert(view, alert);
  if (route.erasure && session.manages) return followErasure(route.erase ?? "", route.erasure);
  if (route.erase && session.manages) return showErasureForm(route.erase, route);
  if (route.episode) return showVisit(view, route);
  if (route.zone) return showZone(view, route.zone, route.revision, Boolean(route.all));
  if (route.device) return showDevice(view, route.device);
  if (route.point) return showZonesAt(view, route.point);
  if (route.find) return showMatches(route.find);
}

/** @param {MapView} view @param {Route} route @param {AbortSignal} signal */
async function choose(view, route, signal) {
  operatorWork.abort();
  operatorWork = new AbortController();
  followed = "";
  const names = ownOperator === undefined ? await patiently(signal, operatorsBySize) : [ownOperator];
  const operator = names.find((name) => name === route.operator) ?? names[0];
  if (route.operator && route.operator !== operator) notify(`There is no operator '${route.operator}' for this key.`);
  session.operator = inputById("operator").value = operator;
  amend({ operator });
  await patiently(signal, () => Promise.all([loadRules(), noticeErasures(signal)]));
  followed = `${operator} ${route.clock}`;
  void keepCurrent(byId("operator"), OPERATOR_PAUSE_MILLIS, operatorWork.signal, loadRules);
  followUnerased(view, operatorWork.signal);
  void attempt(() => view.follow(operatorWork.signal));
}

/**
 * After an erasure, the list and any view of history start anew, and an open alert closes.
 * @param {MapView} view @param {AbortSignal} signal
 */
function followUnerased(view, signal) {
  let listWork = new AbortController();
  const restart = () => {
    listWork.abort();
    listWork = new AbortController();
    followAlerts(view, AbortSignal.any([signal, listWork.signal]));
  };
  byId("feed-filters").onchange = () => {
    amend(typedFilters());
    restart();
  };
  restart();
  let hadChanged = false;
  void keepCurrent(byId("feed-state"), ERASURES_PAUSE_MILLIS, signal, async () => {
    const changed = await noticeErasures(signal);
    if (changed && showsAlert()) {
      notify("Some history has been erased. If this alert is still listed, you can open it again.");
      go({});
    }
    // An erasure is counted a moment before the last shard obeys it.
    if (changed || hadChanged) {
      restart();
      announceErasure();
    }
    hadChanged = changed;
  });
}

async function loadRules() {
  /** @type {{strict: boolean}} */
  const { strict } = await json(`operators/${encodeURIComponent(session.operator)}`);
  session.strict = strict;
}

/** Also offers them in the header. `default` is always among them. */
async function operatorsBySize() {
  /** @type {{operators: {name: string, zones: number}[]}} */
  const { operators } = await json("operators");
  const names = [...new Set([...operators.sort((a, b) => b.zones - a.zones).map((each) => each.name), "default"])];
  byId("operators").replaceChildren(...names.map((value) => element("option", { value })));
  return names;
}

/** The admin key creates an operator by first use, so a mistyped name is not taken. */
async function changeOperator() {
  const operator = inputById("operator").value;
  inputById("operator").value = session.operator;
  if (!(await operatorsBySize()).includes(operator)) throw new Refusal(0, `There is no operator '${operator}'.`);
  const { page } = current();
  go({ page: page === "cluster" ? undefined : page, operator, map: undefined });
}

/** @param {MapView} view */
function wire(view) {
  for (const page of PAGES) byId(`show-${page}`).onclick = () => go(page === "map" ? {} : { page });
  byId("draw-polygon").onclick = () => drawZone(view, "Polygon");
  byId("draw-circle").onclick = () => drawZone(view, "Point");
  byId("draw-corridor").onclick = () => drawZone(view, "LineString");
  byId("operator").onchange = () => attempt(changeOperator);
  byId("clock").onchange = () => {
    const form = [...document.forms].find((each) => each.matches(".of-view") && each.checkVisibility());
    if (!go({ ...current(), ...(form && typedInto(form)), clock: inputById("clock").value }, openedAlert()))
      showClock();
  };
  onSubmit(byId("find"), () => go({ find: inputById("find-id").value.trim() }));
  byId("sign-out").onclick = () => mayLeave() && signOut();
}

dropOthersView();
// A link may carry the key in its fragment, which no server sees. It leaves the address at once.
const key = current().key ?? storedKey();
amend({ key: undefined });
addEventListener("pagehide", endPage);
addEventListener("pageshow", (event) => event.persisted && location.reload());
addEventListener("popstate", (event) => {
  dropOthersView();
  if (!current().key && !pageWork.signal.aborted) return;
  event.stopImmediatePropagation();
  location.reload();
});
const notice = takeNotice();
if (notice) notify(notice);
onSubmit(byId("sign-in"), () => signIn(inputById("key").value));
if (key) await attempt(() => signIn(key));
if (!pageWork.signal.aborted) byId("sign-in").hidden = !byId("app").hidden;
