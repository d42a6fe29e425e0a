// The panels that show one status document as it is.

import { createElement, createLabel, createPeerLink, createTable } from "./dom.js";
import { formatBytes, formatCount, formatMilliseconds, formatPercent, formatRate } from "./format.js";
import { getPeerState } from "./grid.js";

const MAX_LISTED_NAMES = 8;
const MAX_LISTED_ALERTS = 8;
const MAX_LISTED_ROWS = 12;
const MAX_LISTED_BULK_PEERS = 4;
const AVERAGED_SAMPLE_COUNT = 3; // Keyframes make single samples uneven.
const PATH_LABELS = { alive: "holding", suspect: "warning", dead: "failing" };
const PROTECTION_LABELS = { parity: "holding", failover: "enforced", none: "warning" };

const createNote = (text) => createElement("p", { class: "note" }, text);
const createRemainderNote = (items, maxCount) =>
  items.length > maxCount && createNote(`and ${items.length - maxCount} more`);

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

export function createAlerts(alerts) {
  const createAlert = (alert) => {
    const names = [...alert.peers.map(createPeerLink), ...alert.links];
    return createElement(
      "div",
      { class: `alert ${alert.severity}` },
      createElement(
        "p",
        {},
        createElement(
          "b",
          {},
          names.slice(0, MAX_LISTED_NAMES).map((name, index) => [index > 0 && ", ", name]),
          names.length > MAX_LISTED_NAMES && ` and ${names.length - MAX_LISTED_NAMES} more`,
        ),
        names.length > 0 && ": ",
        alert.message,
      ),
      createNote(alert.remedy),
    );
  };
  return [alerts.slice(0, MAX_LISTED_ALERTS).map(createAlert), createRemainderNote(alerts, MAX_LISTED_ALERTS)];
}

function formatAvoidance(path) {
  const classesByReason = new Map();
  for (const [name, reason] of Object.entries(path.avoided_by)) {
    classesByReason.set(reason, [...(classesByReason.get(reason) ?? []), name]);
  }
  return [...classesByReason].map(([reason, names]) => `${names.join(", ")}: ${reason}`).join("; ") || "–";
}

export function createPeerPanel(peer) {
  const createRow = (path) => [
    path.link,
    createLabel(PATH_LABELS[path.state], path.state === "dead" && path.receiving ? "receive-only" : path.state),
    path.endpoint ?? "–",
    formatMilliseconds(path.min_round_trip_ms),
    formatMilliseconds(path.queue_delay_ms),
    formatPercent(path.radio_loss),
    formatPercent(path.congestion_loss),
    `${formatRate(path.send_rate_kbit)} of ${formatRate(path.allowed_rate_kbit)}`,
    formatAvoidance(path),
  ];
  const deadlines = Object.entries(peer.deadlines_ms).map(
    ([name, deadline]) => `${name} ${formatMilliseconds(deadline)}`,
  );
  return [
    createElement(
      "div",
      { class: "title-row" },
      createElement("h2", {}, peer.name, " ", createLabel(...getPeerState(peer))),
      createElement("a", { href: "#" }, "Close"),
    ),
    peer.command_warning && createElement("p", { class: "alert failing" }, peer.command_warning),
    createNote(
      `Deadlines: ${deadlines.join(", ")}. Predicted command misses: ${formatPercent(peer.predicted_command_miss_ratio)}. ` +
        `Usable video rate: ${formatRate(peer.usable_video_rate_kbit)}. Clock uncertainty: ${formatMilliseconds(peer.clock_uncertainty_ms)}.`,
    ),
    createTable(
      ["Link", "State", "Endpoint", "Round trip", "Queue", "Radio loss", "Congestion loss", "Sending", "Avoided by"],
      peer.paths.map(createRow),
    ),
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

// A stream that fades or stops at its sender shows here as a falling rate.
export function createIncomingVideoPanel(peers, history) {
  const createTile = (peer) => {
    const rates = history
      .listPoints(peer.name, "video", "received")
      .slice(-AVERAGED_SAMPLE_COUNT)
      .map(([, rate]) => rate);
    const rate = rates.reduce((sum, value) => sum + value, 0) / rates.length;
    return createElement(
      "li",
      { class: rate === 0 ? "warning" : "" },
      createPeerLink(peer.name),
      createElement("b", {}, rates.length > 0 ? formatRate(rate) : "–"),
    );
  };
  const senders = peers.filter((peer) => peer.classes.video.delivered_packets > 0);
  if (senders.length === 0) return [];
  return [
    createElement(
      "h2",
      {},
      "Incoming video ",
      createElement("small", {}, "each sender's own status says what it sheds and why"),
    ),
    createElement("ul", { class: "tiles" }, senders.map(createTile)),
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
