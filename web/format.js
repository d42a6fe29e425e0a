// Numbers as text, and the order of names.

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function formatScaled(value, units) {
  let index = 0;
  for (; value >= 999.5 && index + 1 < units.length; index++) value /= 1000;
  return `${Number(value.toPrecision(3))} ${units[index]}`;
}

export const formatBytes = (size) => formatScaled(size, ["B", "kB", "MB", "GB", "TB"]);

export const formatRate = (rateKbit) => formatScaled(Math.round(rateKbit * 10) / 10, ["kbit/s", "Mbit/s", "Gbit/s"]);

export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export function formatMilliseconds(milliseconds) {
  if (milliseconds === null) return "–";
  const seconds = milliseconds / 1000;
  if (seconds >= 7200) return `${Math.round(seconds / 3600)} h`;
  if (seconds >= 120) return `${Math.round(seconds / 60)} min`;
  if (seconds >= 3) return `${Math.round(seconds)} s`;
  return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
}

export function formatPercent(ratio) {
  const percent = ratio * 100;
  if (percent > 0 && percent < 0.001) return "<0.001%";
  return `${Number(percent.toPrecision(2))}%`;
}

// In the browser's time zone, with the date unless it is that of `nowMs`.
export function formatTime(timeMs, nowMs) {
  const date = new Date(timeMs);
  const time = date.toLocaleTimeString("en-GB");
  if (date.toDateString() === new Date(nowMs).toDateString()) return time;
  return `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${time}`;
}
