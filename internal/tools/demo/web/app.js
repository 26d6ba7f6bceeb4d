// @ts-check
// Connects the map, the side panel and the demo's API.

import { LatencyChart } from "./latency.js";
import { VerifiedTileLayer } from "./tiles.js";

const POLL_INTERVAL_MS = 500;
/** Exceeds the time for which the demo waits for a paused server. */
const STATE_TIMEOUT_MS = 10_000;
const FAULT_KINDS = ["lag", "kill"];

/**
 * @typedef {{kind: "" | "lag" | "kill", servers: string[], phase: "" | "active" | "recovering" | "ended", error: string}} Fault
 * @typedef {{name: string, condition: "up" | "lagging" | "down" | "catching-up" | "unknown", unsettledKeyCount: number}} Server
 * @typedef {object} DemoState
 * @property {string} startTime
 * @property {string[]} bucketUrls
 * @property {number} maxZoom
 * @property {number} uploadCount
 * @property {number} tagUpdateCount
 * @property {number} failureCount
 * @property {Server[]} servers
 * @property {Fault} fault
 */

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @returns {Promise<DemoState | null>} null if the demo does not answer */
function fetchState() {
  return fetch("api/state", { cache: "no-store", signal: AbortSignal.timeout(STATE_TIMEOUT_MS) }).then((response) => response.json()).catch(() => null);
}

/** @returns {Promise<DemoState | null>} */
async function fetchNextState() {
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  return fetchState();
}

/** @param {boolean} isEnabled */
function setButtonsEnabled(isEnabled) {
  for (const kind of FAULT_KINDS) getElement(kind).toggleAttribute("disabled", !isEnabled);
}

/** @param {string} kind */
async function startFault(kind) {
  setButtonsEnabled(false);
  const response = await fetch(`api/faults/${kind}`, { method: "POST" }).catch(() => null);
  // The next state explains a lost connection and a conflict.
  getElement("request-error").textContent = response === null || response.status === 409 ? "" : await response.text();
}

/**
 * @param {Fault} fault
 * @param {Server[]} servers
 */
function describeCluster(fault, servers) {
  if (fault.phase === "active") {
    return `${fault.servers.length} servers ` + (fault.kind === "lag" ? "delay every reply by 500 ms for 15 s." : "were killed, and start again after 6 s.");
  }
  const downCount = servers.filter(({ condition }) => condition === "down").length;
  if (downCount > 0 && fault.phase !== "recovering") {
    return `At most ${servers.length - downCount} of each tile's 14 fragments are reachable. The buttons need every server up.`;
  }
  if (fault.phase === "recovering" || servers.some(({ condition, unsettledKeyCount }) => condition !== "up" || unsettledKeyCount > 0)) {
    return "Waiting until every tile has 14 fragments again.";
  }
  return fault.phase === "" ? "Press a button, and watch the broken-tile count." : fault.error || "Every tile has 14 fragments again.";
}

/** @param {Server[]} servers */
function showServers(servers) {
  getElement("servers").replaceChildren(...servers.map(({ name, condition }, index) => {
    const item = L.DomUtil.create("li", condition);
    item.dataset.index = String(index);
    item.title = name;
    item.textContent = condition === "catching-up" ? "catch-up" : condition;
    return item;
  }));
}

/**
 * @param {DemoState} state
 * @param {VerifiedTileLayer} layer
 * @param {LatencyChart} chart
 */
function showState({ fault, servers, uploadCount, tagUpdateCount, failureCount }, layer, chart) {
  const counts = {
    "read-count": layer.verifiedCount, "broken-count": layer.brokenCount,
    "upload-count": uploadCount, "tag-count": tagUpdateCount, "failure-count": failureCount,
  };
  for (const [id, count] of Object.entries(counts)) {
    getElement(id).textContent = count.toLocaleString("en");
    getElement(id).classList.toggle("nonzero", count > 0);
  }
  const colorProperty = fault.phase !== "active" ? "--green" : fault.kind === "lag" ? "--amber" : "--red";
  chart.color = getComputedStyle(document.body).getPropertyValue(colorProperty);
  chart.drawSamples(/** @type {HTMLCanvasElement} */ (getElement("chart")));
  getElement("latency").textContent = chart.formatPercentiles();
  getElement("tile-error").textContent = layer.lastError;
  getElement("status").textContent = describeCluster(fault, servers);
  setButtonsEnabled(["", "ended"].includes(fault.phase) && servers.every(({ condition }) => condition === "up"));
  showServers(servers);
}

/** @param {Server[]} servers */
function showDisconnectedState(servers) {
  setButtonsEnabled(false);
  showServers(servers.map((server) => ({ ...server, condition: "unknown" })));
  getElement("status").textContent = "The figures are those from before the disconnection.";
}

/**
 * Shows the disconnected state until the demo answers.
 * @param {Promise<DemoState | null>} firstAttempt
 * @param {Server[]} servers
 */
async function waitForState(firstAttempt, servers) {
  for (let state = await firstAttempt; ; state = await fetchNextState()) {
    getElement("disconnected").hidden = state !== null;
    if (state !== null) return state;
    showDisconnectedState(servers);
  }
}

async function runPage() {
  let state = await waitForState(fetchState(), []);
  const { startTime, bucketUrls, maxZoom } = state;
  const chart = new LatencyChart(bucketUrls);
  // The demo stops its API before its cluster.
  const layer = new VerifiedTileLayer(bucketUrls, maxZoom, async () => (await fetchState())?.startTime === startTime);
  L.map("map", { crs: L.CRS.Simple, center: [-127, 119], zoom: maxZoom, minZoom: 1, maxZoom: maxZoom + 1, layers: [layer] });
  layer.refreshForever();
  for (const kind of FAULT_KINDS) getElement(kind).addEventListener("click", () => startFault(kind));
  while (state.startTime === startTime) {
    showState(state, layer, chart);
    const attempt = fetchNextState();
    layer.isPaused = (await attempt) === null;
    state = await waitForState(attempt, state.servers);
  }
  // A new run has new frame numbers, and may have other proxies than the page's Content-Security-Policy allows.
  location.reload();
}

runPage();
