// The panels of what nodes report about themselves, and the history of events.

import { createElement, createLabel, createNote, createPeerLink, createTable } from "./dom.js";
import { compareNames, formatBytes, formatClockTime, formatMilliseconds, formatRate } from "./format.js";

const STREAM_LABELS = { flowing: "holding", shedding: "warning", stopped: "failing" };
const LINK_LABELS = { alive: "holding", dead: "failing", down: "failing", unused: "enforced" };
const ALLOWANCE_LABELS = { near: ["warning", "over 80%"], spent: ["failing", "spent"] };
const EVENT_LABELS = { lost: "failing", returned: "holding" };

const formatOptionalRate = (rate) => (rate === null ? "–" : formatRate(rate));

// The status and each of its peers have a `name` and a `node`.
function listNodes(status, filter) {
  return [status, ...status.peers]
    .filter(({ name, node }) => node && filter.matchesName(name))
    .sort((left, right) => compareNames(left.name, right.name));
}

export const createNodeName = (status, name) => (name === status.name ? name : createPeerLink(name));

function createStreamTable(rows) {
  const createRow = ({ sender, stream }) => [
    [sender, createElement("small", {}, `to ${stream.receiver}${stream.destination?.match(/:\d+$/)?.[0] ?? ""}`)],
    createLabel(STREAM_LABELS[stream.state], stream.state),
    formatOptionalRate(stream.received_rate_kbit),
    formatOptionalRate(stream.offered_rate_kbit),
    formatOptionalRate(stream.usable_rate_kbit),
    stream.reason ? [stream.reason, createElement("small", {}, stream.remedy)] : [],
  ];
  return createTable(["From", "State", "Arrives here", "Encoder sends", "Links can carry", "Why"], rows.map(createRow), "wide-last");
}

export function createVideoPanel(status, filter) {
  const { focus, weights } = status.fleet.video;
  const describeSender = (name) => [
    createNodeName(status, name),
    focus.includes(name) && [" ", createLabel("enforced", "focus")],
    Object.hasOwn(weights, name) && ` × ${weights[name]}`,
  ];
  const rows = listNodes(status, filter).flatMap(({ name, node }) =>
    node.streams
      .filter(({ state }) => !filter.showsProblemsOnly || state !== "flowing")
      .map((stream) => ({ sender: describeSender(name), stream })),
  );
  return [
    createElement("h2", {}, "Video ", createElement("small", {}, focus.length > 0 ? `focus on ${focus.join(", ")}` : "")),
    rows.length > 0 ? createStreamTable(rows) : createNote("No stream to show."),
  ];
}

const createAllowanceLabel = (metered) => ALLOWANCE_LABELS[metered.state] && createLabel(...ALLOWANCE_LABELS[metered.state]);

export function createNodeDetails({ name, node }) {
  if (!node) return [];
  const formatFlag = (flag) => (flag === null ? "–" : flag ? "yes" : "no");
  const createRow = (link) => [
    link.name,
    createLabel(LINK_LABELS[link.state], link.state),
    formatFlag(link.commands_to_node),
    formatFlag(link.commands_from_node),
    link.metered ? formatBytes(link.metered.used_bytes) : "–",
  ];
  const routes = Object.entries(node.routes).map(([prefix, peer]) => `Uses ${peer} for ${prefix}. `);
  return [
    node.problems.map(({ severity, message, remedy }) =>
      createElement("div", { class: `alert ${severity}` }, createElement("p", {}, message), createNote(remedy)),
    ),
    createNote([node.roster_version > 0 && `Runs roster ${node.roster_version}. `, routes]),
    node.streams.length > 0 && createStreamTable(node.streams.map((stream) => ({ sender: name, stream }))),
    createTable(["Its link", "State", "Commands to it", "Commands from it", "Metered"], node.links.map(createRow)),
  ];
}

export function createMeteredPanel(status, filter) {
  const rows = listNodes(status, filter).flatMap(({ name, node }) =>
    node.links
      .filter(({ metered }) => metered && (!filter.showsProblemsOnly || metered.state !== "within"))
      .map((link) => ({ name, link })),
  );
  if (rows.length === 0) return [];
  const createRow = ({ name, link: { name: linkName, metered } }) => [
    [createNodeName(status, name), createElement("small", {}, linkName)],
    formatBytes(metered.used_bytes),
    [metered.allowance_bytes === null ? "none" : formatBytes(metered.allowance_bytes), " ", createAllowanceLabel(metered) ?? null],
  ];
  return [
    createElement("h2", {}, "Metered links ", createElement("small", {}, `${formatBytes(status.fleet.metered_bytes)} on all nodes`)),
    createElement(
      "div",
      { class: "scroller", tabindex: 0 },
      createTable(["Node", "Sent and received", "Allowance"], rows.map(createRow)),
    ),
  ];
}

export function createEventPanel(events, status, selectedName, filter) {
  const createItem = (event) =>
    createElement(
      "li",
      {},
      createElement("time", { datetime: new Date(event.time_ms).toISOString() }, formatClockTime(event.time_ms)),
      createElement(
        "p",
        {},
        createElement("b", {}, createNodeName(status, event.node)),
        ` ${event.topic} ${event.subject} `,
        event.transition in EVENT_LABELS && createLabel(EVENT_LABELS[event.transition], event.transition),
        event.duration_ms !== null && ` after ${formatMilliseconds(event.duration_ms)}`,
        createElement("small", {}, event.detail),
      ),
    );
  const items = events.filter(({ node }) => filter.matchesName(node)).map(createItem);
  return [
    createElement("h2", {}, `Events: ${selectedName ?? "all nodes"} `, createElement("small", {}, "newest first; `kestrel events --all` has more")),
    items.length > 0 ? createElement("ol", { class: "scroller", tabindex: 0 }, items.reverse()) : createNote("No event to show."),
  ];
}
