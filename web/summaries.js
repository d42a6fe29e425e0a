// What the peers report about themselves.

import { createElement, createLabel, createNote, createPeerLink, createRemainderNote, createTable } from "./dom.js";
import { compareNames, formatBytes, formatMilliseconds, formatPercent, formatRate } from "./format.js";

const MAX_LISTED_STREAMS = 24;
const MAX_LISTED_LINKS = 12;
const VIDEO_STATE_ORDER = ["stopped", "degraded", "flowing"];
const STATE_LABELS = { alive: "holding", unused: "enforced", flowing: "holding", within: "holding", spent: "failing" };

const createOtherPeer = ({ peer }) => (peer === null ? "this node" : createPeerLink(peer));

const formatFrameRate = (rate) => (rate === null ? "unknown" : `${rate}/s`);

const describeAge = (summary) => `${formatMilliseconds(summary.age_ms)} ago${summary.current ? "" : ", may be outdated"}`;

// The state of an outdated summary may have ended since.
function createState(item, summary) {
  if (!summary.current) return `was ${item.state}`;
  const label = createLabel(STATE_LABELS[item.state] ?? "warning", item.state);
  return [label, createElement("small", {}, `for ${formatMilliseconds(item.state_age_ms)}`)];
}

function describeReception(reception) {
  if (reception === null) return "unknown";
  if (reception.state === "stopped") return "none";
  return `${formatFrameRate(reception.frame_rate)}${reception.state === "degraded" ? ", freezes" : ""}`;
}

// The links on which the peer's commands arrive.
export function listCommandLinks({ summary }) {
  return summary?.current ? [...new Set(summary.commands.map(({ link }) => link).filter(Boolean))] : [];
}

export function createSummaryPanel({ summary }) {
  if (summary === null) return [];
  const createTableOf = (items, titles, createRow) => items.length > 0 && createTable(titles, items.map(createRow));
  return [
    createElement("h2", {}, "Its own report ", createElement("small", {}, describeAge(summary))),
    createTableOf(summary.links, ["Its link", "State"], (link) => [link.name, createState(link, summary)]),
    createTableOf(summary.commands, ["Commands of", "Arrive on", "Its own commands", "For"], (commands) => [
      createOtherPeer(commands),
      commands.link ?? "–",
      commands.failing ? createLabel("warning", "miss") : "–",
      summary.current ? formatMilliseconds(commands.state_age_ms) : "–",
    ]),
    createTableOf(summary.incoming_streams, ["Gets video from", "Complete frames", "State"], (stream) => [
      [createOtherPeer(stream), createElement("small", {}, stream.destination)],
      describeReception(stream),
      createState(stream, summary),
    ]),
    summary.omitted_count > 0 && createNote(`${summary.omitted_count} more items did not fit the report.`),
  ];
}

// Has the metered links of this node, unless `ownLinks` is empty, and of `peers`. The fullest allowance comes first.
export function createUsagePanel(ownLinks, peers) {
  const getShare = ({ usage }) => (usage.allowance_bytes === null ? 0 : usage.used_bytes / usage.allowance_bytes);
  const links = [...ownLinks, ...peers.flatMap((peer) => peer.summary?.links.map((link) => ({ ...link, peer })) ?? [])]
    .filter(({ usage }) => usage)
    .sort((left, right) => getShare(right) - getShare(left) || right.usage.used_bytes - left.usage.used_bytes);
  if (links.length === 0) return [];
  const createRow = ({ peer, name, usage }) => [
    peer ? createPeerLink(peer.name) : "this node",
    name,
    [formatBytes(usage.used_bytes), peer ? createElement("small", {}, describeAge(peer.summary)) : null],
    usage.allowance_bytes === null
      ? "none"
      : [formatBytes(usage.allowance_bytes), " ", createLabel(STATE_LABELS[usage.state] ?? "warning", usage.state)],
  ];
  return [
    createElement("h2", {}, "Metered links ", createElement("small", {}, "in this billing period")),
    createTable(["Node", "Link", "Used", "Allowance"], links.slice(0, MAX_LISTED_LINKS).map(createRow)),
    createRemainderNote(links, MAX_LISTED_LINKS),
  ];
}

// The streams with a problem come first.
export function createReportedStreamPanel(peers, focus) {
  const getRank = ({ stream, peer }) =>
    peer.summary.current
      ? Math.min(...[stream, stream.reception ?? stream].map(({ state }) => VIDEO_STATE_ORDER.indexOf(state)))
      : 0;
  const entries = peers
    .flatMap((peer) => peer.summary?.streams.map((stream) => ({ peer, stream })) ?? [])
    .sort((left, right) => getRank(left) - getRank(right) || compareNames(left.peer.name, right.peer.name));
  const focusNote =
    focus &&
    createNote(
      "Focus: ",
      createPeerLink(focus.node),
      ` for ${formatMilliseconds(focus.remaining_ms)} more, set by ${focus.issuer} (${focus.state}).`,
    );
  if (entries.length === 0) return [focusNote];
  const createRow = ({ peer, stream }) => [
    [createPeerLink(peer.name), stream.focused ? [" ", createLabel("enforced", "focused")] : null],
    [createOtherPeer(stream), createElement("small", {}, stream.destination)],
    createState(stream, peer.summary),
    [describeReception(stream.reception), stream.on_fallback ? createElement("small", {}, "of its fallback") : null],
    [formatRate(stream.offered_rate_kbit), createElement("small", {}, `usable ${formatRate(stream.usable_rate_kbit)}`)],
    formatPercent(stream.shed_ratio),
    describeAge(peer.summary),
    stream.reason === null ? "–" : [stream.reason, createElement("small", {}, stream.remedy)],
  ];
  return [
    createElement("h2", {}, "The fleet's video ", createElement("small", {}, "as its senders report it")),
    focusNote,
    createTable(
      ["From", "To", "State", "Complete frames", "Offered", "Shed", "Reported", "Reason and remedy"],
      entries.slice(0, MAX_LISTED_STREAMS).map(createRow),
    ),
    createRemainderNote(entries, MAX_LISTED_STREAMS),
  ];
}
