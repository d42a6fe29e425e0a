"""The traffic of one audit, which the clients generate and the checker reads."""

import dataclasses
import json
import random
from dataclasses import dataclass
from pathlib import Path

CLASS_PORTS = {"command": 21000, "voice": 22000, "position": 23000, "video": 24000}
PORTS_PER_CLASS = 1000
DEFAULT_DEADLINES_MS = {"command": (80, 1500), "voice": (150, 800), "position": (500, 2000), "video": (200, 800)}


@dataclass
class Node:
    address: str
    peers: list[str]
    lifetime_s: float = 600
    host_address: str | None = None  # Set only if each node has its own machine, and so its own clock.


@dataclass
class Flow:
    """One real-time UDP flow. For video, rate_hz counts frames and payload_bytes is their mean size."""

    traffic_class: str
    sender: str
    receiver: str
    port: int
    rate_hz: float
    payload_bytes: int
    deadline_ms: int
    max_deadline_ms: int
    fast_media: list[str] = dataclasses.field(default_factory=list)
    slow_media_delay_ms: dict[str, float] = dataclasses.field(default_factory=dict)

    @property
    def name(self) -> str:
        return f"{self.traffic_class}.{self.sender}.{self.receiver}"


@dataclass
class Stream:
    """One bulk stream."""

    sender: str
    receiver: str
    rate_kbit: float
    mean_bytes: int
    read_pause_s: float = 0  # The reader stops for this long after each second, so that the inbox holds messages.

    @property
    def name(self) -> str:
        return f"bulk.{self.sender}.{self.receiver}"


@dataclass
class Plan:
    nodes: dict[str, Node]
    flows: list[Flow]
    streams: list[Stream]


def save_plan(plan: Plan, directory: Path) -> None:
    (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(plan), indent=1))


def load_plan(directory: Path) -> Plan:
    document = json.loads((directory / "plan.json").read_text())
    return Plan(
        {name: Node(**fields) for name, fields in document["nodes"].items()},
        [Flow(**fields) for fields in document["flows"]],
        [Stream(**fields) for fields in document["streams"]],
    )


def format_rules() -> str:
    """Returns the [[rule]] tables that classify the audit's ports."""
    return "".join(
        f'\n[[rule]]\nclass = "{name}"\nprotocol = "udp"\nports = "{port}-{port + PORTS_PER_CLASS - 1}"\n'
        for name, port in CLASS_PORTS.items()
    )


def draw_zipf_weights(count: int, generator: random.Random) -> list[float]:
    """Returns count shuffled Zipf weights with exponent 0.7 and mean 1."""
    weights = [rank**-0.7 for rank in range(1, count + 1)]
    generator.shuffle(weights)
    return [weight * count / sum(weights) for weight in weights]


def build_plan(nodes: dict[str, Node], deadlines_ms: dict[str, tuple[int, int]], seed: int) -> Plan:
    """Builds an incident's traffic between post-1, drone-N and vehicle-N. The caller sets each flow's media."""
    generator = random.Random(seed)
    post = "post-1"
    drones = [name for name in nodes if name.startswith("drone-")]
    vehicles = [name for name in nodes if name.startswith("vehicle-")]
    plan = Plan(nodes, [], [])

    def add_flow(traffic_class: str, sender: str, receiver: str, rate_hz: float, payload_bytes: int) -> None:
        port = CLASS_PORTS[traffic_class] + sum(flow.traffic_class == traffic_class for flow in plan.flows)
        deadlines = deadlines_ms[traffic_class]
        plan.flows.append(Flow(traffic_class, sender, receiver, port, rate_hz, payload_bytes, *deadlines))

    for drone in drones:
        add_flow("command", post, drone, 50, 23)
        add_flow("video", drone, post, 30, 4_000_000 // 8 // 30)
        plan.streams.append(Stream(drone, post, 40, 2048))
    for vehicle, weight in zip(vehicles, draw_zipf_weights(len(vehicles), generator), strict=True):
        add_flow("command", post, vehicle, 10, 25)
        plan.streams.append(Stream(vehicle, post, 2000 * weight, 65536))
        plan.streams.append(Stream(post, vehicle, 100 * weight, 8192))
    for vehicle in generator.sample(vehicles, min(4, len(vehicles))):
        add_flow("voice", vehicle, post, 50, 60)
        add_flow("voice", post, vehicle, 50, 60)
    for name in drones + vehicles:
        add_flow("position", name, post, 1, 200)
    pairs = [(name, peer) for name in vehicles for peer in nodes[name].peers if peer in vehicles and name < peer]
    for pair, weight in zip(pairs, draw_zipf_weights(len(pairs), generator), strict=True):
        sender, receiver = generator.sample(pair, 2)
        add_flow("position", sender, receiver, weight, 200)
    return plan
