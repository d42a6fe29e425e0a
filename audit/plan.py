"""The nodes and traffic of one audit, which the clients generate and the checker reads."""

import collections
import dataclasses
import itertools
import json
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

POST = "post-1"
POST_ROLE = "post"  # As a receiver, it stands for every post.
CLASS_PORTS = {"command": 21000, "voice": 22000, "position": 23000, "video": 24000, "default": 25000}
CLASSES = (*CLASS_PORTS, "bulk")  # By priority.
PORTS_PER_CLASS = 1000
DEFAULT_DEADLINES_MS = {"command": (80, 1500), "voice": (150, 800), "position": (500, 2000), "video": (200, 800)}
GROUP_ADDRESSES = {"voice": "239.192.41.1", "position": "239.2.3.1"}
MAX_GROUP_VEHICLE_COUNT = 8
PAIR_COUNT = 200
SCOUT_RANGE = 2  # A scout hears this many nodes on each side of it in the chain.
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
    role: str = ""  # Empty for the default.

    @property
    def outbox_directory(self) -> Path:
        return Path(self.inbox_directory).with_name("outbox")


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
    is_forbidden: bool = False  # The sender's role may not command the receiver.

    @property
    def source_name(self) -> str:
        return f"{self.traffic_class}.{self.port}.{self.sender}"

    @property
    def name(self) -> str:
        return f"{self.source_name}.{self.receiver}"

    @property
    def category(self) -> str:
        if self.is_forbidden:
            return "forbidden"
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
    is_redirected: bool = False  # Only the fault `redirect` posts to it.

    @property
    def api_name(self) -> str:
        if self.receiver == POST_ROLE:
            return "role"
        return "redirect" if self.is_redirected else "retry" if self.has_retries else "bulk"

    @property
    def name(self) -> str:
        return f"{self.api_name}.{self.sender}.{self.receiver}"


@dataclass
class Transfer:
    """A sequence of files that `kestrel send` or the outbox directory moves."""

    sender: str
    receiver: str
    uses_outbox: bool = False

    @property
    def name(self) -> str:
        return f"{'outbox' if self.uses_outbox else 'file'}.{self.sender}.{self.receiver}"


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

    def list_readers(self, receiver: str) -> list[str]:
        return select_group(self.nodes, POST_ROLE) if receiver == POST_ROLE else [receiver]

    def add_flow(self, flow: Flow) -> None:
        self.flows.append(flow)
        if flow.receiver not in self.nodes[flow.sender].peers:
            self.nodes[flow.sender].peers.append(flow.receiver)
            self.nodes[flow.receiver].peers.append(flow.sender)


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


def is_post(node: str) -> bool:
    return node.startswith(f"{POST_ROLE}-")


def list_chain(nodes: dict[str, Node]) -> list[str]:
    """Returns the vehicles that connect the scouts to the fleet, and then the scouts by their distance."""
    return select_group(nodes, "vehicle")[-SCOUT_RANGE:] + select_group(nodes, "scout")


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
    """Builds the traffic between posts, drones, vehicles, scouts and guests, and makes the ends of each flow peers."""
    generator = random.Random(seed)
    drones, vehicles = (select_group(nodes, group) for group in ("drone", "vehicle"))
    scouts = select_group(nodes, "scout")[SCOUT_RANGE - 1 :: SCOUT_RANGE]  # One at each distance.
    members = [POST, *vehicles[:MAX_GROUP_VEHICLE_COUNT], *scouts, *select_group(nodes, "guest")]
    plan = Plan(nodes)
    ports = {name: itertools.count(port) for name, port in CLASS_PORTS.items()}

    def add_flow(name: str, sender: str, receivers: list[str], rate_hz: float, size: int, **options: Any) -> None:
        port, deadlines = next(ports[name]), deadlines_ms.get(name, (0, 0))
        for receiver in receivers:
            plan.add_flow(Flow(name, sender, receiver, port, rate_hz, size, *deadlines, **options))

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
        if sender in members[:2] + scouts[-1:]:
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
    add_role_traffic(plan, add_flow)
    add_scout_traffic(plan, add_flow)
    add_guest_traffic(plan, add_flow)
    return plan


def add_role_traffic(plan: Plan, add_flow: Callable[..., None]) -> None:
    """With several posts, four vehicles upload to the role."""
    if further_posts := plan.list_readers(POST_ROLE)[1:]:
        for post in (POST, *further_posts):
            plan.nodes[post].role = POST_ROLE
        for post in further_posts:
            add_flow("position", post, [POST], 1, 200)
        for vehicle in select_group(plan.nodes, "vehicle")[:4]:
            plan.streams.append(Stream(vehicle, POST_ROLE, 200, 4096, read_pause_s=1))
            plan.transfers.append(Transfer(vehicle, POST_ROLE, uses_outbox=True))
            for post in further_posts:
                add_flow("position", vehicle, [post], 1, 200)


def add_scout_traffic(plan: Plan, add_flow: Callable[..., None]) -> None:
    chain = list_chain(plan.nodes)
    for scout in select_group(plan.nodes, "scout"):
        index = chain.index(scout)
        for neighbor in chain[max(0, index - SCOUT_RANGE) : index]:
            add_flow("position", scout, [neighbor], 1, 200)
        add_flow("command", POST, [scout], 10, 25)
        add_flow("position", scout, [POST], 5, 200)
        plan.streams.append(Stream(scout, POST, 40, 2048))


def add_guest_traffic(plan: Plan, add_flow: Callable[..., None]) -> None:
    """Each guest exchanges packets with the post and a vehicle, and tries to command a drone."""
    guests, vehicles, drones = (select_group(plan.nodes, group) for group in ("guest", "vehicle", "drone"))
    if not guests:
        return
    for flow in (flow for flow in plan.flows if flow.traffic_class == "command" and flow.receiver in drones):
        plan.nodes[flow.sender].role = POST_ROLE if flow.sender == POST else "pilot"
        plan.nodes[flow.receiver].role = "drone"
    for guest, vehicle, drone in zip(guests, itertools.cycle(vehicles), itertools.cycle(drones)):
        plan.nodes[guest].role = "guest"
        for peer in (POST, vehicle):
            add_flow("command", peer, [guest], 10, 25)
            add_flow("position", guest, [peer], 10, 200)
        add_flow("command", guest, [drone], 10, 25, is_forbidden=True)


def add_operator_traffic(plan: Plan, outbox_count: int) -> None:
    """Adds the redirected streams, and outbox_count pairs of outboxes. Their clients need one shared record."""
    vehicles = select_group(plan.nodes, "vehicle")
    plan.streams += [Stream(vehicle, POST, 40, 2048, is_redirected=True) for vehicle in vehicles[:4]]
    for vehicle in vehicles[:outbox_count]:
        plan.transfers += [Transfer(vehicle, POST, uses_outbox=True), Transfer(POST, vehicle, uses_outbox=True)]
