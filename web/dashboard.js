// Polls /v1/status and /v1/events, and renders them.

import { keepFocus, updateChildren } from "./dom.js";
import { createEventPanel, createMeteredPanel, createVideoPanel } from "./fleet.js";
import { formatCount, formatMilliseconds } from "./format.js";
import { createGrid } from "./grid.js";
import { History } from "./history.js";
import { createAlerts, createBulkPanel, createPeerPanel, createPromises, createStreamPanel } from "./panels.js";
import { createPlots } from "./plots.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const EVENT_COUNT = 200;

const getElement = (id) => document.getElementById(id);
const getSelectedName = () => new URLSearchParams(location.hash.slice(1)).get("peer");
// "Drone 7" finds drone-7.
const normalizeName = (name) => name.toLowerCase().replace(/[\s_-]/g, "");
const history = new History();
let status = null;
let statusTime = 0;
let events = { key: null, list: [] };
let isRefreshing = false;
let opener = null; // The section and the link from which the selected peer was opened.

function formatTitle() {
  const [alert] = status.alerts;
  if (!alert) return `${status.name} · Kestrel`;
  const mark = alert.severity === "failing" ? "✕" : "⚠";
  return `${mark} ${formatCount(status.alerts.length, "alert")} · ${status.name} · ${[...alert.peers, ...alert.links][0]}: ${alert.message}`;
}

function formatSummary() {
  const connectedCount = status.peers.filter(({ connected }) => connected).length;
  const version = status.fleet.roster_version;
  const currentCount = status.peers.filter(({ node }) => node?.roster_version === version).length;
  return [
    `${connectedCount} of ${formatCount(status.peers.length, "peer")} connected`,
    version > 0 && `roster ${version} on ${currentCount}`,
    `up ${formatMilliseconds(status.uptime_ms)}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

function renderStatus() {
  if (!status) return;
  const peer = status.peers.find(({ name }) => name === getSelectedName());
  const filter = {
    matchesName: (name) => normalizeName(name).includes(normalizeName(getElement("name-filter").value)),
    showsProblemsOnly: getElement("problems-only").checked,
  };
  const contents = {
    "node-name": status.name,
    summary: formatSummary(),
    promises: createPromises(status.promises),
    alerts: createAlerts(status),
    peer: peer ? createPeerPanel(peer) : [],
    grid: createGrid(status, filter, getElement("grid").clientWidth),
    video: createVideoPanel(status, filter),
    events: createEventPanel(events.list, status, peer?.name, filter),
    plots: createPlots(history, Object.keys(status.classes), peer?.name ?? null),
    streams: createStreamPanel(peer ? [peer] : status.peers),
    metered: createMeteredPanel(status, filter),
    bulk: createBulkPanel(status.bulk),
  };
  keepFocus(() => {
    for (const [id, content] of Object.entries(contents)) updateChildren(getElement(id), content);
  });
}

async function fetchJson(target) {
  const response = await fetch(target, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

async function refreshEvents() {
  const node = getSelectedName();
  const key = `${status.fleet.last_event_id} ${node}`;
  if (key === events.key) return;
  const query = new URLSearchParams({ limit: EVENT_COUNT, ...(node && { node }) });
  events = { key, list: (await fetchJson(`v1/events?${query}`)).events };
  renderStatus();
}

async function refreshStatus() {
  if (isRefreshing) return;
  isRefreshing = true;
  try {
    status = await fetchJson("v1/status");
  } catch {
    const age = status ? ` · data is ${Math.round((performance.now() - statusTime) / 1000)} s old` : "";
    document.title = `✕ No answer · ${status?.name ?? "Kestrel"}`;
    document.body.className = "stale";
    updateChildren(getElement("connection"), `No answer from the daemon${age}`);
    return;
  } finally {
    isRefreshing = false;
  }
  const isFirst = statusTime === 0;
  statusTime = performance.now();
  history.addStatus(status);
  document.title = formatTitle();
  document.body.className = "live";
  updateChildren(getElement("connection"), "Live");
  if (document.hidden) return;
  renderStatus();
  if (isFirst) showSelectedPeer();
  await refreshEvents().catch(() => {}); // The next refresh tries again.
}

async function pollStatus() {
  try {
    if (!document.hidden) await refreshStatus();
  } finally {
    setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
}

function showSelectedPeer() {
  const heading = getElement("peer").querySelector("h2");
  if (heading) {
    heading.focus({ preventScroll: true });
    getElement("peer").scrollIntoView({ block: "start" });
  } else if (opener) {
    const link = [...opener.section.querySelectorAll("a")].find(({ hash }) => hash === opener.hash);
    (link ?? getElement("fleet")).focus();
    link?.scrollIntoView({ block: "center" });
  }
}

addEventListener("click", ({ target }) => {
  const link = target.closest("a");
  if (link?.hash.startsWith("#peer=")) opener = { section: link.closest("section"), hash: link.hash };
});
addEventListener("hashchange", () => {
  renderStatus();
  showSelectedPeer();
});
addEventListener("keydown", ({ key }) => {
  if (key === "Escape" && getSelectedName() !== null) location.hash = "";
});
addEventListener("resize", renderStatus);
addEventListener("input", renderStatus);
document.addEventListener("visibilitychange", refreshStatus);
new ResizeObserver(([{ target }]) =>
  document.documentElement.style.setProperty("--header-height", `${target.offsetHeight}px`),
).observe(document.querySelector("header"));
new Worker("ticker.js").onmessage = () => document.hidden && refreshStatus();
pollStatus();
