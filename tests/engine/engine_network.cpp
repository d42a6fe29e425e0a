#include "engine_network.hpp"

#include <fmt/core.h>

#include "../traffic/packet_builder.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kBroadcastIndex = 254;
constexpr Duration kDiscoveryTime = 1s;
// A receiver cannot tell lost frames from the start of an outage that follows this soon.
constexpr Duration kMinOutage = 320ms;
// New packets inherit the stretched deadline for this long after a silent path returns.
constexpr Duration kGracePeriod = 500ms;
// Above this round trip, a fast direction cannot be told from a slow one without a slower medium to compare it with.
constexpr Duration kMaxUnambiguousRoundTrip = 450ms;

}  // namespace

std::string get_node_name(std::size_t index) { return fmt::format("node-{}", index); }

IpAddress get_node_address(std::size_t index, bool is_ipv6) {
  return *parse_address(fmt::format("{}{}", is_ipv6 ? "::" : "10.0.0.", index + 1));
}

IpAddress get_group_address() { return {{239, 1, 1, 1}}; }

UdpTemplate TestFlow::make_template() const {
  return {.key = {get_node_address(source, is_ipv6), get_node_address(destination, is_ipv6), source_port,
                  get_class_port(traffic_class), kProtocolUdp},
          .hop_limit = 64};
}

EngineNetwork::EngineNetwork(std::size_t host_count, std::vector<TestMedium> initial_media, std::uint64_t seed)
    : media(std::move(initial_media)), random(seed), outages_(media.size()), rate_logs_(media.size()) {
  std::vector<Key> public_keys;
  for (std::size_t index = 0; index < host_count; ++index) {
    EngineSettings& settings = hosts_.emplace_back(*this, index, random.draw_integer()).settings;
    settings.name = get_node_name(index);
    settings.private_key = generate_private_key(random);
    public_keys.push_back(derive_public_key(settings.private_key));
    for (std::size_t class_index = 0; class_index < kRealTimeClassCount; ++class_index) {
      const auto traffic_class = static_cast<TrafficClass>(class_index);
      const std::uint16_t port = get_class_port(traffic_class);
      settings.rules.push_back({.traffic_class = traffic_class, .destination_ports = {{port, port}}});
    }
  }
  for (std::size_t index = 0; index < host_count; ++index) {
    EngineSettings& settings = hosts_[index].settings;
    for (const TestMedium& medium : media) {
      settings.links.push_back({medium.name, medium.type, medium.type == LinkType::kSerial ? medium.rate_kbit : 0});
    }
    for (std::size_t other = 0; other < host_count; ++other) {
      if (other == index) continue;
      PeerSettings& peer = settings.peers.emplace_back(PeerSettings{get_node_name(other), public_keys[other]});
      peer.allowed_ips = {{get_node_address(other, false), 32}, {get_node_address(other, true), 128}};
      for (std::size_t medium = 0; medium < media.size(); ++medium) {
        if (media[medium].type == LinkType::kUdp) {
          peer.paths.push_back({media[medium].name, get_endpoint(medium, other)});
        }
        if (media[medium].type == LinkType::kSerial && index + other == 1) peer.paths.push_back({media[medium].name});
      }
    }
  }
}

void EngineNetwork::enable_multicast(std::size_t broadcast_medium) {
  for (TestHost& host : hosts_) {
    host.settings.groups = {{get_group_address()}};
    host.settings.links[broadcast_medium].broadcast_endpoint = get_endpoint(broadcast_medium, kBroadcastIndex);
  }
}

Endpoint EngineNetwork::get_endpoint(std::size_t medium, std::size_t host) const {
  return {{{192, 168, static_cast<std::uint8_t>(medium), static_cast<std::uint8_t>(host)}, media[medium].is_ipv6},
          7470};
}

void EngineNetwork::start_engines(Duration settle_time) {
  for (TestHost& host : hosts_) host.start_engine();
  run_for(settle_time);
}

void EngineNetwork::run_for(Duration duration) {
  const Duration end = time_ + duration;
  while (true) {
    while (!actions_.empty() && actions_.begin()->first <= time_) actions_.extract(actions_.begin()).mapped()();
    Duration next_time = end;
    for (TestHost& host : hosts_) {
      if (host.get_next_timeout() <= time_) host.process_timeouts();
      next_time = std::min(next_time, host.get_next_timeout());
    }
    if (time_ == end) return;
    if (!actions_.empty()) next_time = std::min(next_time, actions_.begin()->first);
    KESTREL_CHECK(next_time > time_);
    record_outages(next_time);
    time_ = next_time;
  }
}

void EngineNetwork::record_outages(Duration end) {
  Duration start_time{};
  for (const TestHost& host : hosts_) start_time = std::max(start_time, host.get_start_time());
  for (std::size_t index = 0; index < media.size(); ++index) {
    const TestMedium& medium = media[index];
    std::vector<std::pair<Duration, double>>& rates = rate_logs_[index];
    if (rates.empty() || rates.back().second != medium.rate_kbit) rates.emplace_back(end, medium.rate_kbit);
    rates.back().first = end;
    const auto uses_medium = [&](const TestHost& host) {
      return std::ranges::count(host.settings.links, medium.name, &LinkSettings::name) > 0;
    };
    for (const std::size_t direction : {0, 1}) {
      std::vector<Interval>& outages = outages_[index][direction];
      // A paused engine cannot find a path that has just appeared.
      const Duration return_time = std::max(outages.empty() ? 0us : outages.back().end, start_time);
      if (medium.is_up[direction] && medium.hold_end <= time_ && std::ranges::all_of(hosts_, uses_medium) &&
          (time_ > return_time + kDiscoveryTime || std::ranges::none_of(hosts_, &TestHost::is_paused))) {
        continue;
      }
      if (outages.empty() || outages.back().end != time_) outages.push_back({time_, end});
      outages.back().end = end;
    }
  }
}

Bytes EngineNetwork::make_payload(std::size_t size) {
  Bytes payload(size);
  std::uint64_t state = ++payload_count_;
  for (std::size_t index = 0; index < size; ++index) {
    state = state * 6364136223846793005 + 1442695040888963407;
    payload[index] = index < 4 ? payload_count_ >> 8 * index : state >> 56;
  }
  return payload;
}

void EngineNetwork::send_packet(std::size_t host, const Bytes& packet) {
  checker.add_sent_packet(packet, time_);
  hosts_[host].submit_input([packet, ingress_time = hosts_[host].get_time()](ShardedEngine& engine, TimePoint now) {
    engine.handle_host_packet(packet, ingress_time, now);
  });
}

void EngineNetwork::send_udp_packet(const TestFlow& flow, std::size_t payload_size) {
  send_packet(flow.source, make_udp_packet(flow.make_template(), make_payload(payload_size)));
}

void EngineNetwork::run_traffic(const std::vector<TestFlow>& flows, std::size_t payload_size, Duration interval,
                                Duration duration) {
  for (const Duration end = time_ + duration; time_ < end; run_for(interval)) {
    for (const TestFlow& flow : flows) send_udp_packet(flow, payload_size);
  }
}

void EngineNetwork::send_datagram(std::size_t medium, std::size_t source, const Endpoint& destination,
                                  ByteView datagram) {
  const std::size_t wire_size = datagram.size() + (destination.address.is_ipv6 ? 48 : 28);
  if (wire_size > media[medium].mtu) checker.add_violation(fmt::format("oversize: a datagram of {} bytes", wire_size));
  if (wire_size > media[medium].path_mtu) return;
  for (std::size_t host = 0; host < hosts_.size(); ++host) {
    if (host != source &&
        (destination == get_endpoint(medium, host) || destination == get_endpoint(medium, kBroadcastIndex))) {
      transmit_frame({medium, source, host, {datagram.begin(), datagram.end()}});
    }
  }
}

void EngineNetwork::send_serial_bytes(std::size_t medium, std::size_t source, ByteView bytes) {
  if (source < 2) transmit_frame({medium, source, 1 - source, {bytes.begin(), bytes.end()}});
}

void EngineNetwork::transmit_frame(WireFrame frame) {
  const TestMedium& medium = media[frame.medium];
  const bool is_reverse = frame.destination < frame.source;
  Duration& busy_time = busy_times_[{frame.medium, frame.source}];
  if (!filter_frame(frame) || !medium.is_up[is_reverse ? 1 : 0]) return;
  if (busy_time > time_ + medium.buffer_duration) {
    arrival_logs_[{frame.medium, frame.source, frame.destination}].has_overflowed = true;
    return;
  }
  busy_time =
      std::max(busy_time, time_) + from_seconds(static_cast<double>(frame.bytes.size()) / 125 / medium.rate_kbit);
  if (random.draw_uniform() < medium.loss) return;
  const Duration delay =
      std::max(busy_time, medium.hold_end) - time_ + scale_duration(medium.delay, is_reverse ? medium.asymmetry : 1);
  const auto schedule_copy = [&](WireFrame copy) {
    schedule_action(delay + scale_duration(medium.jitter, random.draw_uniform()),
                    [this, arrived = std::move(copy)] { inject_frame(arrived); });
  };
  if (random.draw_uniform() < medium.duplication) schedule_copy(frame);
  schedule_copy(std::move(frame));
}

void EngineNetwork::inject_frame(const WireFrame& frame) {
  ArrivalLog& log = arrival_logs_[{frame.medium, frame.source, frame.destination}];
  if (std::exchange(log.has_overflowed, false) && time_ - log.arrival_time >= kMinOutage) {
    log.silences.push_back({log.arrival_time, time_});
  }
  log.arrival_time = time_;
  TestHost& host = hosts_[frame.destination];
  host.submit_input([this, frame, receive_time = host.get_time()](ShardedEngine& engine, TimePoint now) {
    const std::optional<LinkId> link = engine.find_link(media[frame.medium].name);
    if (!link) return;
    if (media[frame.medium].type == LinkType::kSerial) return engine.handle_serial_bytes(*link, frame.bytes, now);
    engine.handle_datagram(*link, get_endpoint(frame.medium, frame.source), frame.bytes, receive_time, now);
  });
}

// The deadline is stretched when a path is silent for kMinOutage and for 2.5 deadlines, whatever dropped the frames.
bool EngineNetwork::is_silenced_by_overflow(const ArrivalLog& log, Duration deadline, Duration send_time) const {
  const auto stretches_deadline = [&](Interval silence) {
    return silence.end - silence.start >= std::max(kMinOutage, deadline * 5 / 2) &&
           silence.start <= send_time + deadline && send_time <= silence.end + kGracePeriod;
  };
  return std::ranges::any_of(log.silences, stretches_deadline) ||
         (log.has_overflowed && stretches_deadline({log.arrival_time, time_}));
}

double EngineNetwork::get_min_rate_kbit(std::size_t medium, Duration start_time) const {
  double min_rate_kbit = media[medium].rate_kbit;
  for (const auto& [end_time, rate_kbit] : rate_logs_[medium]) {
    if (end_time > start_time) min_rate_kbit = std::min(min_rate_kbit, rate_kbit);
  }
  return min_rate_kbit;
}

std::optional<Duration> EngineNetwork::find_working_delay(std::size_t medium, std::size_t source, std::size_t host,
                                                          Duration deadline, Duration send_time) const {
  const TestMedium& settings = media[medium];
  const bool is_reverse = host < source;
  const auto overlaps = [&](Interval outage) {
    return outage.end > send_time - kDiscoveryTime - 2 * settings.delay &&
           outage.start < send_time + deadline + kMinOutage;
  };
  if ((settings.type == LinkType::kSerial && hosts_.size() != 2) ||
      std::ranges::any_of(outages_[medium][is_reverse ? 1 : 0], overlaps)) {
    return std::nullopt;
  }
  return scale_duration(settings.delay, is_reverse ? settings.asymmetry : 1) + settings.jitter +
         from_seconds(static_cast<double>(judged_frame_size) / 125 /
                      get_min_rate_kbit(medium, send_time - kDiscoveryTime));
}

bool EngineNetwork::has_fast_medium(std::size_t source, std::size_t host, TrafficClass traffic_class,
                                    Duration send_time) const {
  const Duration deadline = hosts_[host].settings.classes[to_index(traffic_class)].deadline;
  const Duration max_fast_delay = deadline * 3 / 4;
  std::vector<Duration> delays;
  std::vector<Duration> return_delays;
  for (std::size_t index = 0; index < media.size(); ++index) {
    if (const auto delay = find_working_delay(index, host, source, deadline, send_time)) {
      return_delays.push_back(*delay);
    }
    const auto log = arrival_logs_.find({index, source, host});
    if (log != arrival_logs_.end() && is_silenced_by_overflow(log->second, deadline, send_time)) continue;
    if (media[index].type == LinkType::kSerial && traffic_class != TrafficClass::kCommand) continue;
    if (const auto delay = find_working_delay(index, source, host, deadline, send_time)) delays.push_back(*delay);
  }
  if (delays.empty() || return_delays.empty()) return false;
  const auto [min_delay, max_delay] = std::ranges::minmax(delays);
  const Duration round_trip = min_delay + std::ranges::min(return_delays);
  const bool is_ambiguous =
      round_trip > std::max(kMaxUnambiguousRoundTrip, 2 * max_fast_delay) && max_delay <= max_fast_delay;
  return min_delay <= max_fast_delay && !is_ambiguous;
}

void EngineNetwork::check_delivery(std::size_t host, ByteView packet) {
  observe_delivery(packet);
  const FlowKey key = parse_ip_packet(packet).value().key;
  if (faulty_index && key.source == get_node_address(*faulty_index, key.source.is_ipv6)) return;
  const std::optional<Duration> send_time = checker.add_delivered_packet(host, packet);
  const std::size_t class_index = key.destination_port - get_class_port(TrafficClass::kCommand);
  if (!send_time || class_index >= kRealTimeClassCount) return;
  const ClassSettings& settings = hosts_[host].settings.classes[class_index];
  std::size_t source = 0;
  while (source < hosts_.size() && key.source != get_node_address(source, key.source.is_ipv6)) ++source;
  const Duration age = time_ - *send_time;
  // max_deadline limits the age as estimated from a round trip, which understates the slower direction of a medium.
  Duration max_age = settings.max_deadline;
  for (const TestMedium& medium : media) {
    const double excess = host < source ? medium.asymmetry - 1 : 1 - medium.asymmetry;
    max_age = std::max(max_age, settings.max_deadline + scale_duration(medium.delay, excess / 2));
  }
  if (age > max_age ||
      (age > settings.deadline && has_fast_medium(source, host, static_cast<TrafficClass>(class_index), *send_time))) {
    checker.add_violation(
        fmt::format("late: {} sent at {} us is {} us old", format_flow(key), send_time->count(), age.count()));
  }
}

}  // namespace kestrel
