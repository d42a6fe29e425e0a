// A worker's timer keeps its rate in a hidden tab, where the page's own timers slow to one a minute.

const HIDDEN_POLL_INTERVAL_MS = 3000;

setInterval(() => postMessage(null), HIDDEN_POLL_INTERVAL_MS);
