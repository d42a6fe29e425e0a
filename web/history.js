// Turns consecutive status documents into samples of delay, loss and rate. The daemon keeps no history.

export const WINDOW_MS = 120_000;

const sumValues = (counters) => Object.values(counters).reduce((sum, count) => sum + count, 0);

// The mean delay of the packets that arrived from a peer between two status documents, or null without any.
function measureDelay(peer, previousPeer, className) {
  const getTotals = ({ received_delays }) => received_delays[className] ?? { packets: 0, sum_ms: 0 };
  const [totals, previousTotals] = [getTotals(peer), getTotals(previousPeer)];
  const packetCount = totals.packets - previousTotals.packets;
  return packetCount > 0 ? (totals.sum_ms - previousTotals.sum_ms) / packetCount : null;
}

// `peerPairs` has each peer with its previous state.
function measureClasses(classes, previousClasses, peerPairs, elapsedMs) {
  const measureClass = ([name, counters]) => {
    const getIncrease = (getCount) => Math.max(0, getCount(counters) - getCount(previousClasses[name]));
    const dropCount = getIncrease((entry) => sumValues(entry.dropped_packets));
    const packetCount = dropCount + getIncrease((entry) => entry.acknowledged_packets + entry.delivered_packets);
    const delays = peerPairs.map((pair) => measureDelay(...pair, name)).filter((delay) => delay !== null);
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
    const peerPairs = status.peers.map((peer) => [peer, previousPeers.get(peer.name) ?? peer]);
    const measurePeer = (pair) => measureClasses(pair[0].classes, pair[1].classes, [pair], elapsedMs);
    this.#samples = this.#samples.filter((sample) => sample.time >= status.uptime_ms - WINDOW_MS);
    this.#samples.push({
      time: status.uptime_ms,
      node: measureClasses(getNodeClasses(status), getNodeClasses(previous), peerPairs, elapsedMs),
      peers: new Map(peerPairs.map((pair) => [pair[0].name, measurePeer(pair)])),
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
