// Turns consecutive status documents into samples of delay, loss and rate. The daemon keeps no history.

export const WINDOW_MS = 120_000;

const sumValues = (counters) => Object.values(counters).reduce((sum, count) => sum + count, 0);

// The one-way delay of the best live path that the class does not avoid.
function estimateDelay(peer, className) {
  const delays = peer.paths
    .filter((path) => path.state === "alive" && path.min_round_trip_ms !== null && !(className in path.avoided_by))
    .map((path) => path.min_round_trip_ms / 2 + path.queue_delay_ms);
  return delays.length > 0 ? Math.min(...delays) : null;
}

function measureClasses(classes, previousClasses, peers, elapsedMs) {
  const measureClass = ([name, counters]) => {
    const getIncrease = (getCount) => Math.max(0, getCount(counters) - getCount(previousClasses[name]));
    const dropCount = getIncrease((entry) => sumValues(entry.dropped_packets));
    const packetCount = dropCount + getIncrease((entry) => entry.acknowledged_packets + entry.delivered_packets);
    const delays = peers.map((peer) => estimateDelay(peer, name)).filter((delay) => delay !== null);
    const measurements = {
      delay: delays.length > 0 ? Math.max(...delays) : null,
      loss: packetCount > 0 ? dropCount / packetCount : null,
      sent: (getIncrease((entry) => entry.offered_bytes) * 8) / elapsedMs,
      received: (getIncrease((entry) => entry.delivered_bytes) * 8) / elapsedMs,
    };
    return [name, measurements];
  };
  return Object.fromEntries(Object.entries(classes).map(measureClass));
}

// The store, not the engine, counts bulk bytes.
function getNodeClasses({ classes, bulk: { counters } }) {
  const bulk = { ...classes.bulk, offered_bytes: counters.delivered.bytes, delivered_bytes: counters.received.bytes };
  return { ...classes, bulk };
}

export class History {
  #previous = null;
  #samples = [];

  addStatus(status) {
    const previous = this.#previous;
    this.#previous = status;
    const elapsedMs = previous ? status.uptime_ms - previous.uptime_ms : 0;
    if (elapsedMs < 0) this.#samples = []; // The daemon restarted.
    if (elapsedMs <= 0) return;
    const previousPeers = new Map(previous.peers.map((peer) => [peer.name, peer]));
    const measurePeer = (peer) =>
      measureClasses(peer.classes, (previousPeers.get(peer.name) ?? peer).classes, [peer], elapsedMs);
    this.#samples = this.#samples.filter((sample) => sample.time >= status.uptime_ms - WINDOW_MS);
    this.#samples.push({
      time: status.uptime_ms,
      node: measureClasses(getNodeClasses(status), getNodeClasses(previous), status.peers, elapsedMs),
      peers: new Map(status.peers.map((peer) => [peer.name, measurePeer(peer)])),
    });
  }

  // Returns [age in ms, value or null] pairs, oldest first. A `peerName` of null selects the whole node.
  listPoints(peerName, className, measurement) {
    return this.#samples.map((sample) => {
      const classes = peerName === null ? sample.node : sample.peers.get(peerName);
      return [this.#previous.uptime_ms - sample.time, classes?.[className][measurement] ?? null];
    });
  }
}
