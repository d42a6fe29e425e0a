// The health of each peer on each link.

import { createElement, createPeerLink } from "./dom.js";
import { formatMilliseconds } from "./format.js";

const LOSSY_RATIO = 0.1;
const NAME_WIDTH_PX = 84;
const CELL_WIDTH_PX = 52;
const STATE_ORDER = ["alive", "suspect", "dead"];
const collator = new Intl.Collator("en", { numeric: true });

export function getPeerState(peer) {
  if (!peer.connected) {
    if (peer.contact === "one_way") return ["failing", "one-way contact"];
    if (peer.other_protocol_version !== null) return ["failing", "other protocol version"];
    return ["failing", peer.silence_ms === null ? "never heard" : `silent for ${formatMilliseconds(peer.silence_ms)}`];
  }
  if (peer.command_warning) return ["failing", "P1 cannot hold"];
  if (peer.incoming_video === "stopped") return ["warning", "video stopped"];
  return peer.streams.some((stream) => stream.shed_reason) ? ["warning", "shedding video"] : ["holding", "ok"];
}

function createCell(paths) {
  const [path] = paths.sort((left, right) => STATE_ORDER.indexOf(left.state) - STATE_ORDER.indexOf(right.state));
  if (!path) return createElement("td", { class: "cell" });
  const title = `${path.link}: ${path.state}`;
  if (path.state !== "alive") {
    return createElement("td", { class: `cell ${path.state}`, title }, path.state === "dead" ? "✕" : "?");
  }
  const loss = 1 - (1 - path.radio_loss) * (1 - path.congestion_loss);
  return createElement(
    "td",
    { class: `cell ${loss >= LOSSY_RATIO ? "lossy" : "good"}`, title },
    createElement("b", {}, path.min_round_trip_ms === null ? "–" : `${Math.round(path.min_round_trip_ms)}`),
    createElement("small", {}, `${Math.round(loss * 100)}%`),
  );
}

// Returns as many tables as fit side by side in `width` pixels.
export function createGrid(status, { width, nameFilter, showsProblemsOnly }) {
  // A hub has a serial link for each peer, so all serial links share one column, as do all relayed paths.
  const columnsByLink = new Map(status.links.map((link) => [link.name, link.type === "udp" ? link.name : link.type]));
  const getColumn = (path) => columnsByLink.get(path.link) ?? "relay";
  const columns = [...new Set(status.peers.flatMap((peer) => peer.paths.map(getColumn)))];

  const peers = status.peers
    .filter((peer) => peer.name.toLowerCase().includes(nameFilter.toLowerCase()))
    .filter((peer) => !showsProblemsOnly || getPeerState(peer)[0] !== "holding")
    .sort((left, right) => collator.compare(left.name, right.name));
  if (peers.length === 0) return createElement("p", { class: "note" }, "No peer to show.");

  const createRow = (peer) => {
    const [state, description] = getPeerState(peer);
    return createElement(
      "tr",
      { class: state },
      createElement("th", { scope: "row", title: description }, createPeerLink(peer.name)),
      columns.map((column) => createCell(peer.paths.filter((path) => getColumn(path) === column))),
    );
  };
  const createHeading = () =>
    createElement(
      "tr",
      {},
      ["", ...columns].map((column) => createElement("th", { title: column }, column)),
    );
  const tableCount = Math.max(1, Math.floor(width / (NAME_WIDTH_PX + CELL_WIDTH_PX * columns.length)));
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
