// The event log, newest first, with each outage as a bar on a common time axis.

import { createElement, createLabel, createNote, createSubjects } from "./dom.js";
import { formatMilliseconds, formatTime } from "./format.js";

const MIN_SPAN_MS = 60_000;
const MIN_BAR_PERCENT = 0.6;

const getStartTime = (event) => event.time_ms - (event.duration_ms ?? 0);

function getLabel(event) {
  if (event.kind === "cleared") return ["holding", `ended after ${formatMilliseconds(event.duration_ms)}`];
  return event.severity ? [event.severity, event.severity] : ["enforced", event.kind];
}

// A `peerName` of null selects every event.
export function createTimeline(eventLog, status, peerName) {
  const nowMs = status.time_ms;
  const events = eventLog.events.filter(({ peers }) => !peerName || peers.length === 0 || peers.includes(peerName));
  const startMs = Math.min(nowMs - MIN_SPAN_MS, ...events.map(getStartTime));
  const toPercent = (timeMs) => (100 * (timeMs - startMs)) / (nowMs - startMs);
  const createBar = (event) => {
    const x = Math.min(toPercent(getStartTime(event)), 100 - MIN_BAR_PERCENT);
    const width = Math.max(toPercent(event.time_ms) - x, MIN_BAR_PERCENT);
    return createElement(
      "svg",
      { viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      createElement("rect", { class: event.severity ?? "enforced", x: x.toFixed(1), width: width.toFixed(1), height: 1 }),
    );
  };
  const createRow = (event) =>
    createElement(
      "li",
      {},
      createElement("time", {}, formatTime(event.time_ms, nowMs)),
      createElement("p", {}, createLabel(...getLabel(event)), " ", createSubjects(event), event.message),
      createBar(event),
    );
  return [
    createElement(
      "div",
      { class: "title-row" },
      createElement("h2", {}, `Events: ${peerName ?? "all peers"}`),
      createNote(
        eventLog.storage_error
          ? `New events are only in memory: ${eventLog.storage_error}`
          : "The newest events. `kestrel events` lists all.",
      ),
    ),
    createElement(
      "div",
      { class: "axis-row" },
      createElement(
        "div",
        { class: "axis" },
        createElement("span", {}, formatTime(startMs, nowMs)),
        createElement("span", {}, "now"),
      ),
    ),
    createElement("ol", { class: "timeline", tabindex: 0 }, events.map(createRow).reverse()),
  ];
}
