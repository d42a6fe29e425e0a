// Polls /v1/status while the page is visible, and renders it.

import { updateChildren } from "./dom.js";
import { formatCount, formatMilliseconds } from "./format.js";
import { createGrid } from "./grid.js";
import { History } from "./history.js";
import {
  createAlerts,
  createBulkPanel,
  createIncomingVideoPanel,
  createPeerPanel,
  createPromises,
  createStreamPanel,
} from "./panels.js";
import { createPlots } from "./plots.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;

const getElement = (id) => document.getElementById(id);
const history = new History();
let status = null;
let statusTime = 0;

function renderStatus() {
  if (!status) return;
  const selectedName = new URLSearchParams(location.hash.slice(1)).get("peer");
  const peer = status.peers.find(({ name }) => name === selectedName);
  const selectedPeers = peer ? [peer] : status.peers;
  const connectedCount = status.peers.filter(({ connected }) => connected).length;
  document.title = `${status.name} · Kestrel`;
  const contents = {
    "node-name": status.name,
    summary: `${connectedCount} of ${formatCount(status.peers.length, "peer")} connected · up ${formatMilliseconds(status.uptime_ms)}`,
    promises: createPromises(status.promises),
    alerts: createAlerts(status.alerts),
    peer: peer ? createPeerPanel(peer) : [],
    grid: createGrid(status, {
      width: getElement("grid").clientWidth,
      nameFilter: getElement("name-filter").value,
      showsProblemsOnly: getElement("problems-only").checked,
    }),
    plots: createPlots(history, Object.keys(status.classes), peer?.name ?? null),
    streams: [createStreamPanel(selectedPeers), createIncomingVideoPanel(selectedPeers, history)],
    bulk: createBulkPanel(status.bulk),
  };
  for (const [id, content] of Object.entries(contents)) updateChildren(getElement(id), content);
}

async function refreshStatus() {
  try {
    const response = await fetch("v1/status", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    status = await response.json();
  } catch {
    const age = status ? ` · data is ${Math.round((performance.now() - statusTime) / 1000)} s old` : "";
    document.body.className = "stale";
    updateChildren(getElement("connection"), `No answer from the daemon${age}`);
    return;
  }
  statusTime = performance.now();
  history.addStatus(status);
  renderStatus();
  document.body.className = "live";
  updateChildren(getElement("connection"), "Live");
}

async function pollStatus() {
  try {
    if (!document.hidden) await refreshStatus();
  } finally {
    setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
}

addEventListener("hashchange", () => {
  renderStatus();
  getElement("peer").scrollIntoView({ block: "nearest" });
});
addEventListener("resize", renderStatus);
addEventListener("input", renderStatus);
pollStatus();
