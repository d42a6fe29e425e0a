// The health of each peer on each link.

import { createElement, createNote, createPeerLink } from "./dom.js";
import { compareNames, formatMilliseconds } from "./format.js";
import { listCommandLinks } from "./summaries.js";

const LOSSY_RATIO = 0.1;
const MAX_CURRENT_AGE_MS = 5000; // An older measurement is marked.
const CHARACTER_WIDTH_PX = 7;
const MIN_NAME_WIDTH_PX = 72;
const MAX_NAME_WIDTH_PX = 240; // A longer name wraps.
const TABLE_GAP_PX = 12;
const CELL_WIDTH_PX = 52;
const STATE_ORDER = ["alive", "suspect", "dead"];
const SEVERITY_ORDER = ["failing", "warning", "holding"];

// `alert` is the most severe one that names the peer, if any does.
export function getPeerState(peer, alert) {
  if (peer.contact === "idle") {
    const age = peer.silence_ms === null ? "never heard" : `heard ${formatMilliseconds(peer.silence_ms)} ago`;
    return [alert?.severity ?? "holding", `idle, ${age}`];
  }
  if (!peer.connected) {
    if (peer.contact === "one_way") return ["failing", "one-way contact"];
    if (peer.other_protocol_version !== null) return ["failing", "other protocol version"];
    return ["failing", peer.silence_ms === null ? "never heard" : `silent for ${formatMilliseconds(peer.silence_ms)}`];
  }
  if (peer.contact === "unanswered") return ["failing", "no answer"];
  if (peer.command_warning) return ["failing", "P1 cannot hold"];
  if (peer.incoming_video === "stopped") return ["warning", "video stopped"];
  if (peer.incoming_video === "degraded") return ["warning", "video freezes"];
  if (peer.streams.some((stream) => stream.shed_reason)) return ["warning", "shedding video"];
  return alert ? [alert.severity, alert.topic === "link" ? "link problem" : "alert"] : ["holding", "ok"];
}

function createCell(paths) {
  const [path] = paths.sort((left, right) => STATE_ORDER.indexOf(left.state) - STATE_ORDER.indexOf(right.state));
  if (!path) return createElement("td", { class: "cell" });
  const age = path.answer_age_ms === null ? "never answered" : `answered ${formatMilliseconds(path.answer_age_ms)} ago`;
  const title = `${path.link}: ${path.state}, ${age}`;
  if (path.state !== "alive") {
    return createElement("td", { class: `cell ${path.state}`, title }, path.state === "dead" ? "✕" : "?");
  }
  const loss = 1 - (1 - path.radio_loss) * (1 - path.congestion_loss);
  return createElement(
    "td",
    { class: `cell ${loss >= LOSSY_RATIO ? "lossy" : "good"}${path.answer_age_ms > MAX_CURRENT_AGE_MS ? " old" : ""}`, title },
    createElement("b", {}, path.min_round_trip_ms === null ? "–" : `${Math.round(path.min_round_trip_ms)}`),
    createElement("small", {}, `${Math.round(loss * 100)}%`),
  );
}

// Returns the width of the names' column in a grid of `width` pixels.
export function getNameWidth(peers, width) {
  const length = peers.reduce((longest, { name }) => Math.max(longest, name.length), 0);
  return Math.max(MIN_NAME_WIDTH_PX, Math.min(CHARACTER_WIDTH_PX * length + 8, MAX_NAME_WIDTH_PX, 0.45 * width));
}

// Returns as many tables as fit side by side in `width` pixels. The peers with problems come first.
export function createGrid(status, { width, nameFilter, showsProblemsOnly }) {
  // A hub has a serial link for each peer, so all serial links share one column, as do all relayed paths.
  const columnsByLink = new Map(status.links.map((link) => [link.name, link.type === "udp" ? link.name : link.type]));
  const getColumn = (path) => columnsByLink.get(path.link) ?? "relay";
  const columns = [...new Set(status.peers.flatMap((peer) => peer.paths.map(getColumn)))];
  const showsCommands = status.peers.some((peer) => listCommandLinks(peer).length > 0);
  const titles = showsCommands ? [...columns, "cmds"] : columns;

  const alertsByPeer = new Map(status.alerts.flatMap((alert) => alert.peers.map((name) => [name, alert])).reverse());
  const getState = (peer) => getPeerState(peer, alertsByPeer.get(peer.name));
  const getRank = (peer) => SEVERITY_ORDER.indexOf(getState(peer)[0]);
  const peers = status.peers
    .filter((peer) => peer.name.toLowerCase().includes(nameFilter.trim().toLowerCase()))
    .filter((peer) => !showsProblemsOnly || getState(peer)[0] !== "holding")
    .sort((left, right) => getRank(left) - getRank(right) || compareNames(left.name, right.name));
  if (peers.length === 0) return createNote("No peer to show.");

  const createRow = (peer) => {
    const [state, description] = getState(peer);
    const commandLinks = listCommandLinks(peer).join(", ");
    return createElement(
      "tr",
      { class: state },
      createElement("th", { scope: "row", title: description }, createPeerLink(peer.name)),
      columns.map((column) => createCell(peer.paths.filter((path) => getColumn(path) === column))),
      showsCommands && createElement("td", { class: "command-link", title: commandLinks }, commandLinks),
    );
  };
  const createHeading = () =>
    createElement(
      "tr",
      {},
      ["", ...titles].map((column) => createElement("th", { title: column }, column)),
    );
  const tableWidth = getNameWidth(status.peers, width) + TABLE_GAP_PX + CELL_WIDTH_PX * titles.length;
  const tableCount = Math.max(1, Math.floor(width / tableWidth));
  const rowCount = Math.ceil(peers.length / tableCount);
  return Array.from({ length: Math.ceil(peers.length / rowCount) }, (_, index) =>
    createElement(
      "table",
      {},
      createElement("thead", {}, createHeading()),
      createElement("tbody", {}, peers.slice(index * rowCount, (index + 1) * rowCount).map(createRow)),
    ),
  );
}
