// @ts-check
// Connects the map, the side panel and the demo's API.

import { LatencyChart } from "./latency.js";
import { VerifiedTileLayer } from "./tiles.js";

const POLL_INTERVAL_MS = 500;
const FAULT_KINDS = ["lag", "kill"];

/**
 * @typedef {{kind: "" | "lag" | "kill", servers: string[], phase: "" | "active" | "recovering" | "ended", error: string}} Fault
 * @typedef {{name: string, condition: "up" | "lagging" | "down" | "catching-up"}} Server
 * @typedef {object} DemoState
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

/** @returns {Promise<DemoState>} */
async function fetchState() {
  return (await fetch("api/state")).json();
}

/** @param {string} kind */
async function startFault(kind) {
  const response = await fetch(`api/faults/${kind}`, { method: "POST" });
  getElement("request-error").textContent = await response.text();
}

/** @param {Fault} fault */
function describeFault({ kind, servers, phase, error }) {
  if (phase === "") return "Press a button, and watch the broken-tile count.";
  if (phase === "recovering") return "Waiting until every tile has 14 fragments again.";
  if (phase === "ended") return error || "Every tile has 14 fragments again.";
  return `${servers.length} servers ` + (kind === "lag" ? "delay every reply by 500 ms for 15 s." : "were killed, and start again after 6 s.");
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
  getElement("status").textContent = describeFault(fault);
  for (const kind of FAULT_KINDS) getElement(kind).toggleAttribute("disabled", ["active", "recovering"].includes(fault.phase));
  showServers(servers);
}

async function runPage() {
  let state = await fetchState();
  const chart = new LatencyChart(state.bucketUrls);
  const layer = new VerifiedTileLayer(state.bucketUrls, state.maxZoom);
  L.map("map", { crs: L.CRS.Simple, center: [-127, 119], zoom: state.maxZoom, minZoom: 1, maxZoom: state.maxZoom + 1, layers: [layer] });
  layer.refreshUntilStopped();
  for (const kind of FAULT_KINDS) getElement(kind).addEventListener("click", () => startFault(kind));
  try {
    for (;;) {
      showState(state, layer, chart);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      state = await fetchState();
    }
  } finally {
    layer.isStopped = true;
  }
}

runPage().catch((error) => {
  getElement("request-error").textContent = `The demo has stopped (${error}). Start it again and reload this page.`;
});
