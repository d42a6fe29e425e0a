// Polls /v1/status while the page is visible, fetches /v1/events when they change, and renders both.

import { getPeerTarget, preserveFocus, updateChildren } from "./dom.js";
import { formatCount, formatMilliseconds } from "./format.js";
import { createGrid, getNameWidth } from "./grid.js";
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
import { createReportedStreamPanel, createUsagePanel } from "./summaries.js";
import { createTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_LIVE_WAIT_MS = 1000; // The page stops saying "Live" when a request has waited this long.
const MAX_EVENT_COUNT = 200;

const getElement = (id) => document.getElementById(id);
const history = new History();
let status = null;
let statusTime = 0;
let eventLog = null;
let eventRevision = null;

const getSelectedName = (url = location) => new URLSearchParams(url.hash.slice(1)).get("peer");

function renderStatus() {
  if (!status) return;
  const selectedName = getSelectedName();
  const peer = status.peers.find(({ name }) => name === selectedName);
  const selectedPeers = peer ? [peer] : status.peers;
  const connectedCount = status.peers.filter(({ connected }) => connected).length;
  document.title = `${status.name} · Kestrel`;
  const gridWidth = getElement("grid").clientWidth;
  getElement("grid").style.setProperty("--name-width", `${getNameWidth(status.peers, gridWidth)}px`);
  const contents = {
    "node-name": status.name,
    summary: `${connectedCount} of ${formatCount(status.peers.length, "peer")} connected · up ${formatMilliseconds(status.uptime_ms)}`,
    promises: createPromises(status.promises),
    alerts: createAlerts(status),
    peer: peer ? createPeerPanel(peer, status) : [],
    grid: createGrid(status, {
      width: gridWidth,
      nameFilter: getElement("name-filter").value,
      showsProblemsOnly: getElement("problems-only").checked,
    }),
    "fleet-video": createReportedStreamPanel(selectedPeers, status.video_focus),
    plots: createPlots(history, Object.keys(status.classes), peer?.name ?? null),
    events: eventLog ? createTimeline(eventLog, status, peer?.name ?? null) : [],
    streams: [createStreamPanel(selectedPeers), createIncomingVideoPanel(selectedPeers)],
    bulk: createBulkPanel(status.bulk),
    usage: createUsagePanel(peer ? [] : status.links, selectedPeers),
  };
  preserveFocus(() => {
    for (const [id, content] of Object.entries(contents)) updateChildren(getElement(id), content);
  });
}

async function fetchJson(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

function showStaleness() {
  const age = status ? ` · data is ${Math.round((performance.now() - statusTime) / 1000)} s old` : "";
  document.body.className = "stale";
  updateChildren(getElement("connection"), `No answer from the daemon${age}`);
}

// A restart resets the revision.
async function refreshEvents(newStatus) {
  if (newStatus.event_revision === eventRevision && newStatus.uptime_ms >= status.uptime_ms) return;
  eventLog = await fetchJson(`v1/events?limit=${MAX_EVENT_COUNT}`);
  eventRevision = newStatus.event_revision;
}

async function refreshStatus() {
  const stalenessTimer = setInterval(showStaleness, MAX_LIVE_WAIT_MS);
  const isFirst = status === null;
  try {
    const newStatus = await fetchJson("v1/status");
    await refreshEvents(newStatus);
    status = newStatus;
  } catch {
    showStaleness();
    return;
  } finally {
    clearInterval(stalenessTimer);
  }
  statusTime = performance.now();
  history.addStatus(status);
  renderStatus();
  if (isFirst) showPeerPanel();
  document.body.className = "live";
  updateChildren(getElement("connection"), "Live");
}

// The sticky header's height depends on how its text wraps.
function showPeerPanel() {
  const panel = getElement("peer");
  if (!panel.hasChildNodes()) return;
  panel.style.scrollMarginTop = `${document.querySelector("header").offsetHeight}px`;
  panel.scrollIntoView({ block: "start" });
  panel.focus({ preventScroll: true });
}

function handleSelection({ oldURL }) {
  renderStatus();
  if (getSelectedName() !== null) return showPeerPanel();
  const target = getPeerTarget(getSelectedName(new URL(oldURL)));
  [...getElement("grid").querySelectorAll("a")].find((link) => link.getAttribute("href") === target)?.focus();
}

async function pollStatus() {
  try {
    if (!document.hidden) await refreshStatus();
  } finally {
    setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
}

addEventListener("hashchange", handleSelection);
addEventListener("keydown", ({ key }) => {
  if (key === "Escape" && getSelectedName() !== null) location.hash = "";
});
addEventListener("resize", renderStatus);
addEventListener("input", renderStatus);
pollStatus();
