"""The nodes and traffic of one audit, which the clients generate and the checker reads."""

import collections
import dataclasses
import itertools
import json
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any

POST = "post-1"
CLASS_PORTS = {"command": 21000, "voice": 22000, "position": 23000, "video": 24000, "default": 25000}
CLASSES = (*CLASS_PORTS, "bulk")  # By priority.
PORTS_PER_CLASS = 1000
DEFAULT_DEADLINES_MS = {"command": (80, 1500), "voice": (150, 800), "position": (500, 2000), "video": (200, 800)}
GROUP_ADDRESSES = {"voice": "239.192.41.1", "position": "239.2.3.1"}
MAX_GROUP_VEHICLE_COUNT = 8
PAIR_COUNT = 200
DRONE_LIFETIME_S = 15  # Shorter than the longest partition, so that messages expire.
# rate_hz and payload_bytes: 3.2, 6.4, 16, 48 and 48 Mbit/s.
OVERLOADS = {
    "command": (2000, 200),
    "voice": (2000, 400),
    "position": (2000, 1000),
    "video": (30, 200_000),
    "default": (5000, 1200),
}


@dataclass
class Node:
    address: str
    peers: list[str] = dataclasses.field(default_factory=list)
    lifetime_s: float = 600
    host_address: str = ""  # Outside the tunnel.
    inbox_directory: str = ""


@dataclass
class Flow:
    """One UDP flow. For video, rate_hz counts frames and payload_bytes is their mean size."""

    traffic_class: str
    sender: str
    receiver: str
    port: int
    rate_hz: float
    payload_bytes: int
    deadline_ms: int  # 0 in the default class.
    max_deadline_ms: int
    group_address: str = ""  # A multicast sender has one Flow for each member, all with one port.
    is_overload: bool = False  # Sent only during an overload of its class.

    @property
    def source_name(self) -> str:
        return f"{self.traffic_class}.{self.port}.{self.sender}"

    @property
    def name(self) -> str:
        return f"{self.source_name}.{self.receiver}"

    @property
    def category(self) -> str:
        return ("overload." if self.is_overload else "multicast." if self.group_address else "") + self.traffic_class

    @property
    def rate_kbit(self) -> float:
        return self.rate_hz * self.payload_bytes * 8 / 1000


@dataclass
class Stream:
    """One bulk stream."""

    sender: str
    receiver: str
    rate_kbit: float
    mean_bytes: int
    read_pause_s: float = 0  # The reader stops for this long after each second, so that the inbox holds messages.
    has_retries: bool = False  # The sender retries expired messages, and repeats old idempotency keys.

    @property
    def api_name(self) -> str:
        return "retry" if self.has_retries else "bulk"

    @property
    def name(self) -> str:
        return f"{self.api_name}.{self.sender}.{self.receiver}"


@dataclass
class Transfer:
    """A sequence of files that `kestrel send` moves."""

    sender: str
    receiver: str

    @property
    def name(self) -> str:
        return f"file.{self.sender}.{self.receiver}"


@dataclass
class Plan:
    nodes: dict[str, Node]
    flows: list[Flow] = dataclasses.field(default_factory=list)
    streams: list[Stream] = dataclasses.field(default_factory=list)
    transfers: list[Transfer] = dataclasses.field(default_factory=list)
    media: list[dict[str, Any]] = dataclasses.field(default_factory=list)  # The scenario's [[medium]] tables.

    @property
    def has_separate_machines(self) -> bool:
        return not self.media


def save_plan(plan: Plan, directory: Path) -> None:
    (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(plan)))


def load_plan(directory: Path) -> Plan:
    document = json.loads((directory / "plan.json").read_text())
    return Plan(
        {name: Node(**fields) for name, fields in document["nodes"].items()},
        [Flow(**fields) for fields in document["flows"]],
        [Stream(**fields) for fields in document["streams"]],
        [Transfer(**fields) for fields in document["transfers"]],
        document["media"],
    )


def select_group(nodes: dict[str, Node], group: str) -> list[str]:
    return [name for name in nodes if name.startswith(f"{group}-")]


def find_allocating_node(plan: Plan) -> str:
    """Returns the node that receives most real-time bytes."""
    rates: dict[str, float] = collections.defaultdict(float)
    for flow in plan.flows:
        rates[flow.receiver] += 0 if flow.is_overload else flow.rate_kbit
    return max(rates, key=lambda node: rates[node])


def draw_zipf_weights(count: int, generator: random.Random) -> list[float]:
    """Returns count shuffled Zipf weights with exponent 0.7 and mean 1."""
    weights = [rank**-0.7 for rank in range(1, count + 1)]
    generator.shuffle(weights)
    return [weight * count / sum(weights) for weight in weights]


def build_plan(nodes: dict[str, Node], deadlines_ms: dict[str, tuple[int, int]], seed: int) -> Plan:
    """Builds the traffic between post-1, drone-N and vehicle-N, and makes the ends of each flow peers."""
    generator = random.Random(seed)
    drones, vehicles = (select_group(nodes, group) for group in ("drone", "vehicle"))
    members = [POST, *vehicles[:MAX_GROUP_VEHICLE_COUNT]]
    plan = Plan(nodes)
    ports = {name: itertools.count(port) for name, port in CLASS_PORTS.items()}

    def add_flow(name: str, sender: str, receivers: list[str], rate_hz: float, size: int, **options: Any) -> None:
        port, deadlines = next(ports[name]), deadlines_ms.get(name, (0, 0))
        for receiver in receivers:
            plan.flows.append(Flow(name, sender, receiver, port, rate_hz, size, *deadlines, **options))
            if receiver not in nodes[sender].peers:
                nodes[sender].peers.append(receiver)
                nodes[receiver].peers.append(sender)

    for index, (drone, vehicle) in enumerate(zip(drones, itertools.cycle(vehicles))):
        # A vehicle flies every fourth drone, so that commands and video continue while the post is stopped.
        pilot, observer = (vehicle, POST) if index % 4 == 2 else (POST, vehicle)
        nodes[drone].lifetime_s = DRONE_LIFETIME_S
        add_flow("command", pilot, [drone], 50, 23)
        add_flow("command", drone, [pilot], 10, 31)
        add_flow("video", drone, [pilot], 30, 4_000_000 // 8 // 30)
        add_flow("position", observer, [drone], 1, 200)
        plan.streams += [Stream(drone, POST, 40, 2048), Stream(drone, POST, 40, 2048, has_retries=True)]
    for vehicle, weight in zip(vehicles, draw_zipf_weights(len(vehicles), generator), strict=True):
        add_flow("command", POST, [vehicle], 10, 25)
        plan.streams += [Stream(vehicle, POST, 2000 * weight, 65536), Stream(POST, vehicle, 100 * weight, 8192)]
    for vehicle in generator.sample(vehicles, min(4, len(vehicles))):
        add_flow("voice", vehicle, [POST], 50, 60)
        add_flow("voice", POST, [vehicle], 50, 60)
    for vehicle in generator.sample(vehicles, min(4, len(vehicles))):
        plan.transfers += [Transfer(vehicle, POST), Transfer(POST, vehicle)]
        plan.streams.append(Stream(POST, vehicle, 40, 2048, has_retries=True))
    for sender in members:
        receivers = [member for member in members if member != sender]
        add_flow("position", sender, receivers, 1, 200, group_address=GROUP_ADDRESSES["position"])
        if sender in members[:2]:
            add_flow("voice", sender, receivers, 50, 60, group_address=GROUP_ADDRESSES["voice"])
    for sender in drones + vehicles:
        add_flow("position", sender, [POST], 1, 200)
        for name, (rate_hz, size) in OVERLOADS.items():
            add_flow(name, sender, [POST], rate_hz, size, is_overload=True)
    pairs = list(itertools.combinations(vehicles, 2))
    free_pair_count = PAIR_COUNT - sum(len(node.peers) for node in nodes.values()) // 2
    pairs = generator.sample(pairs, max(0, min(len(pairs), free_pair_count)))
    for pair, weight in zip(pairs, draw_zipf_weights(len(pairs), generator), strict=True):
        sender, receiver = generator.sample(pair, 2)
        add_flow("position", sender, [receiver], weight, 200)
    return plan
