// Line plots of the history, with one line for each class.

import { createElement } from "./dom.js";
import { formatMilliseconds, formatPercent, formatRate } from "./format.js";
import { WINDOW_MS } from "./history.js";

const MIN_SPAN_MS = 30_000;
const MAX_GAP_MS = 10_000; // A longer interval between samples breaks the line.

const PLOTS = [
  {
    measurement: "delay",
    title: "Delay of received packets",
    formatValue: formatMilliseconds,
    minScale: 20,
    omittedClasses: ["default", "bulk"], // Their packets carry no time.
  },
  { measurement: "loss", title: "Packets dropped", formatValue: formatPercent, minScale: 0.01 },
  { measurement: "sent", title: "Offered to peers", formatValue: formatRate, minScale: 10 },
  { measurement: "received", title: "Received from peers", formatValue: formatRate, minScale: 10 },
];

function roundScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((factor) => factor * power >= value) * power;
}

function formatPath(points, spanMs, scale) {
  let previousAge = Infinity;
  const formatPoint = ([age, value]) => {
    const command = previousAge - age > MAX_GAP_MS ? "M" : "L";
    previousAge = value === null ? Infinity : age;
    // "h0" draws a dot for a sample without neighbors.
    return value === null
      ? ""
      : `${command}${(100 - (100 * age) / spanMs).toFixed(2)} ${(100 - (100 * value) / scale).toFixed(2)}h0`;
  };
  return points.map(formatPoint).join("");
}

function createPlot(plot, history, classNames, peerName) {
  const series = classNames
    .filter((name) => !plot.omittedClasses?.includes(name))
    .map((name) => ({ name, points: history.listPoints(peerName, name, plot.measurement) }));
  const scale = roundScale(
    Math.max(plot.minScale, ...series.flatMap(({ points }) => points.map(([, value]) => value))),
  );
  const oldestAge = series[0].points[0]?.[0] ?? 0;
  const spanMs = Math.min(WINDOW_MS, Math.max(MIN_SPAN_MS, Math.ceil(oldestAge / MIN_SPAN_MS) * MIN_SPAN_MS));
  const createLegendEntry = ({ name, points }) => {
    const value = points.at(-1)?.[1] ?? null;
    return createElement(
      "li",
      { class: `class-${name}` },
      name,
      createElement("b", {}, value === null ? "–" : plot.formatValue(value)),
    );
  };
  const note = plot.measurement === "delay" && peerName === null ? "slowest peer" : "";
  return createElement(
    "figure",
    { "data-measurement": plot.measurement },
    createElement("figcaption", {}, plot.title, " ", createElement("small", {}, note)),
    createElement(
      "div",
      { class: "axis" },
      createElement("span", {}, `0 to ${plot.formatValue(scale)}`),
      createElement("span", {}, `last ${spanMs / 1000} s`),
    ),
    createElement(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": plot.title },
      [0, 50, 100].map((y) => createElement("line", { x1: 0, x2: 100, y1: y, y2: y })),
      // The highest priority is drawn last, on top.
      series
        .map(({ name, points }) =>
          createElement("path", { class: `class-${name}`, d: formatPath(points, spanMs, scale) }),
        )
        .reverse(),
    ),
    createElement("ul", {}, series.map(createLegendEntry)),
  );
}

export function createPlots(history, classNames, peerName) {
  return [
    createElement("h2", {}, `Traffic by class: ${peerName ?? "all peers"}`),
    createElement(
      "div",
      { class: "figures" },
      PLOTS.map((plot) => createPlot(plot, history, classNames, peerName)),
    ),
  ];
}
