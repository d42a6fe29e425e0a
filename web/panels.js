// The panels that show one status document as it is.

import {
  createElement,
  createLabel,
  createNote,
  createPeerLink,
  createRemainderNote,
  createSubjects,
  createTable,
} from "./dom.js";
import { formatBytes, formatCount, formatMilliseconds, formatPercent, formatRate, formatTime } from "./format.js";
import { getPeerState } from "./grid.js";
import { createSummaryPanel } from "./summaries.js";

const MAX_LISTED_ALERTS = 8;
const MAX_LISTED_ROWS = 12;
const MAX_LISTED_BULK_PEERS = 4;
const PATH_TITLES = [
  "Link",
  "State",
  "Answered",
  "Endpoint",
  "Round trip",
  "Queue",
  "Radio loss",
  "Congestion loss",
  "Sending",
  "Avoided by",
];
const PATH_LABELS = { alive: "holding", suspect: "warning", dead: "failing" };
const PROTECTION_LABELS = { parity: "holding", failover: "enforced", none: "warning" };

export function createPromises(promises) {
  return promises.map((promise) =>
    createElement(
      "article",
      { class: `card ${promise.state}` },
      createElement(
        "div",
        { class: "title-row" },
        createElement("h2", {}, `${promise.id} · ${promise.name}`),
        createLabel(promise.state, promise.state),
      ),
      createElement("p", {}, promise.summary),
    ),
  );
}

// `nowMs` is the daemon's wall clock at the time of the status.
function createAlert(alert, nowMs, subjects = []) {
  const { duration_ms: durationMs } = alert;
  return createElement(
    "div",
    { class: `alert ${alert.severity}` },
    createElement("p", {}, subjects, alert.message),
    createNote(
      durationMs !== null &&
        createElement("time", {}, `Since ${formatTime(nowMs - durationMs, nowMs)} (${formatMilliseconds(durationMs)}) · `),
      alert.remedy,
    ),
  );
}

export function createAlerts({ alerts, time_ms: nowMs }) {
  return [
    alerts.slice(0, MAX_LISTED_ALERTS).map((alert) => createAlert(alert, nowMs, createSubjects(alert))),
    createRemainderNote(alerts, MAX_LISTED_ALERTS),
  ];
}

function formatAvoidance(path) {
  const classesByReason = new Map();
  for (const [name, reason] of Object.entries(path.avoided_by)) {
    classesByReason.set(reason, [...(classesByReason.get(reason) ?? []), name]);
  }
  return [...classesByReason].map(([reason, names]) => `${names.join(", ")}: ${reason}`).join("; ") || "–";
}

export function createPeerPanel(peer, status) {
  const listFigures = (path) => [
    formatMilliseconds(path.min_round_trip_ms),
    formatMilliseconds(path.queue_delay_ms),
    formatPercent(path.radio_loss),
    formatPercent(path.congestion_loss),
    `${formatRate(path.send_rate_kbit)} of ${formatRate(path.allowed_rate_kbit)}`,
    formatAvoidance(path),
  ];
  const createRow = (path) => [
    path.link,
    createLabel(PATH_LABELS[path.state], path.state === "dead" && path.receiving ? "receive-only" : path.state),
    path.answer_age_ms === null ? "never" : `${formatMilliseconds(path.answer_age_ms)} ago`,
    path.endpoint ?? "–",
    // The figures of a dead path are from before its failure.
    ...(path.state === "dead" ? [] : listFigures(path)),
  ];
  const alerts = status.alerts.filter((alert) => alert.peers.includes(peer.name));
  // An alert about several peers has the figures and the time of the worst.
  const createPeerAlert = (alert) => {
    if (alert.peers.length === 1) return createAlert(alert, status.time_ms);
    const isCommandFailure = alert.topic === "commands" && alert.severity === "failing";
    const message = isCommandFailure ? `P1 cannot hold: ${peer.command_warning}` : alert.message;
    return createAlert({ ...alert, message, duration_ms: null });
  };
  const deadlines = Object.entries(peer.deadlines_ms).map(
    ([name, deadline]) => `${name} ${formatMilliseconds(deadline)}`,
  );
  return [
    createElement(
      "div",
      { class: "title-row" },
      createElement("h2", {}, peer.name, " ", createLabel(...getPeerState(peer, alerts[0]))),
      createElement("a", { href: "#" }, "Close"),
    ),
    alerts.map(createPeerAlert),
    createNote(
      `Deadlines: ${deadlines.join(", ")}. Predicted command misses: ${formatPercent(peer.predicted_command_miss_ratio)}. ` +
        `Usable video rate: ${formatRate(peer.usable_video_rate_kbit)}. Clock uncertainty: ${formatMilliseconds(peer.clock_uncertainty_ms)}.`,
    ),
    createTable(
      PATH_TITLES,
      peer.paths.map(createRow),
    ),
    createSummaryPanel(peer),
  ];
}

export function createStreamPanel(peers) {
  const streams = peers
    .flatMap((peer) => peer.streams.map((stream) => ({ ...stream, peer: peer.name })))
    .sort(
      (left, right) =>
        Boolean(right.shed_reason) - Boolean(left.shed_reason) ||
        left.meets_minimum_protection - right.meets_minimum_protection,
    );
  const createRow = (stream) => [
    [createPeerLink(stream.peer), createElement("small", {}, stream.flow)],
    formatRate(stream.offered_rate_kbit),
    [
      stream.meets_minimum_protection
        ? createLabel(PROTECTION_LABELS[stream.protection], stream.protection)
        : createLabel("failing", `${stream.protection}, below minimum`),
      createElement(
        "small",
        {},
        `${formatPercent(stream.parity_ratio)} parity on ${stream.usable_links.join(", ") || "no link"}`,
      ),
    ],
    [
      formatPercent(stream.measured_miss_ratio),
      createElement("small", {}, `predicted ${formatPercent(stream.predicted_miss_ratio)}`),
    ],
    stream.shed_reason
      ? [createLabel("warning", formatPercent(stream.shed_ratio)), createElement("small", {}, stream.shed_reason)]
      : formatPercent(stream.shed_ratio),
  ];
  return [
    createElement("h2", {}, "Outgoing video: protection and shedding"),
    streams.length > 0
      ? createTable(
          ["To", "Offered", "True protection", "Frames missed", "Shed"],
          streams.slice(0, MAX_LISTED_ROWS).map(createRow),
        )
      : createNote("No outgoing stream."),
    createRemainderNote(streams, MAX_LISTED_ROWS),
  ];
}

export function createIncomingVideoPanel(peers) {
  const describeFrames = (stream) => {
    if (stream.state === "stopped") return `stopped ${formatMilliseconds(stream.frame_age_ms)} ago`;
    const frames = stream.frame_rate === null ? "" : `${stream.frame_rate} frames/s, `;
    return `${stream.state === "degraded" ? "freezes: " : ""}${frames}${formatRate(stream.rate_kbit)}`;
  };
  const createTile = (peer, stream) =>
    createElement(
      "li",
      { class: stream.state === "flowing" ? "" : "warning", title: `to ${stream.destination}` },
      createPeerLink(peer.name),
      createElement("b", {}, describeFrames(stream)),
    );
  const tiles = peers.flatMap((peer) => peer.incoming_streams.map((stream) => createTile(peer, stream)));
  if (tiles.length === 0) return [];
  return [
    createElement("h2", {}, "Incoming video ", createElement("small", {}, "by complete frames")),
    createElement("ul", { class: "tiles" }, tiles),
  ];
}

export function createBulkPanel(bulk) {
  const formatTotals = ({ count, bytes }) =>
    count > 0 ? [formatBytes(bytes), createElement("small", {}, formatCount(count, "message"))] : "–";
  const createRow = (name, usage) => [
    name,
    ...[usage.stored, usage.delivered, usage.expired, usage.inbox].map(formatTotals),
  ];
  const getSize = ({ usage }) => usage.stored.bytes + usage.expired.bytes + usage.inbox.bytes;
  const peers = [...bulk.peers].sort((left, right) => getSize(right) - getSize(left));
  return [
    createElement(
      "div",
      { class: "title-row" },
      createElement("h2", {}, "Bulk backlog"),
      createNote(`${formatBytes(bulk.used_bytes)} of ${formatBytes(bulk.max_bytes)} used`),
    ),
    createElement("progress", {
      max: Math.max(1, bulk.max_bytes),
      value: bulk.used_bytes,
      "aria-label": "Store usage",
    }),
    createTable(
      ["Peer", "To send", "Unread at peer", "Expired", "Inbox"],
      [
        createRow("All peers", bulk.usage),
        ...peers.slice(0, MAX_LISTED_BULK_PEERS).map((peer) => createRow(createPeerLink(peer.name), peer.usage)),
      ],
    ),
    createRemainderNote(peers, MAX_LISTED_BULK_PEERS),
  ];
}
