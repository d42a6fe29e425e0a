#include "fleet/fleet_monitor.hpp"

#include "fleet/problems.hpp"

#include "crypto/handshake_message.hpp"

namespace kestrel {
namespace {

// A sample costs the data plane a few microseconds for each peer, so a gateway takes them less often.
constexpr Duration kMinSampleInterval = 500ms;
constexpr Duration kSampleIntervalPerPeer = 1ms;
constexpr Duration kDropAlertTime = 10s;
constexpr Duration kCommandDropAlertTime = 1400ms;  // P1 follows delivery within 2 s.

// Even a peer with nothing to send probes a path that seems dead to it within these times.
constexpr Duration kOneWayDecisionTime = 2s;
constexpr Duration kOneWayTimeout = 15s;

// The link is one-way if a frame has arrived since the peer stopped answering.
Contact classify_contact(const PeerStatus& peer, Duration unanswered_time) {
  if (peer.is_connected) return Contact::kConnected;
  if (peer.other_protocol_version) {
    return *peer.other_protocol_version < kProtocolVersion ? Contact::kOlderProtocol : Contact::kNewerProtocol;
  }
  if (!peer.silence) return Contact::kNeverHeard;
  if (*peer.silence < std::min(unanswered_time, kOneWayTimeout)) return Contact::kOneWay;
  return unanswered_time < kOneWayDecisionTime ? Contact::kUnanswered : Contact::kLost;
}

}  // namespace

Duration get_sample_interval(const FleetSample& sample) {
  return std::max(kMinSampleInterval, kSampleIntervalPerPeer * std::ssize(sample.engine.peers));
}

FleetStatus FleetMonitor::add_sample(const FleetSample& sample) {
  FleetStatus status;
  auto old_peers = std::exchange(peers_, {});
  for (const PeerStatus& peer : sample.engine.peers) {
    peers_.insert(old_peers.extract(peer.name));
    PeerMonitors& monitors = peers_[peer.name];
    monitors.disconnect_time = peer.is_connected ? kNever : std::min(monitors.disconnect_time, sample.time);
    monitors.streams.add_sample(peer, sample.time);
    status.nodes.push_back({peer.name, peer.is_connected,
                            classify_contact(peer, sample.time - monitors.disconnect_time),
                            monitors.commands.add_sample(peer, sample.command_deadline, sample.time),
                            monitors.streams.list_outgoing_streams()});
    monitors.offered_commands.add_sample(peer.classes[to_index(TrafficClass::kCommand)].offered_packets, sample.time);
    status.nodes.back().has_recent_commands = sample.time - monitors.offered_commands.time < kDropAlertTime;
    monitors.summaries.add_sample(peer, sample.time, status.nodes.back(), status.past_problems);
  }
  status.link_usages = sample.link_usages;
  status.host_drops = sample.host_drops;
  for (std::size_t index = 0; index < host_drops_.size(); ++index) {
    host_drops_[index].add_sample(sample.host_drops[index], sample.time);
    status.has_recent_host_drops[index] =
        sample.time - host_drops_[index].time <
        (is_command_drop(static_cast<HostDrop>(index)) ? kCommandDropAlertTime : kDropAlertTime);
  }
  status.late_write_count = sample.late_write_count;
  late_writes_.add_sample(sample.late_write_count, sample.time);
  status.has_recent_late_writes = sample.time - late_writes_.time < kDropAlertTime;
  tracker_.start_sample(sample.time);
  report_problems(sample.engine, status, tracker_);
  status.problems = tracker_.finish_sample();
  return status;
}

}  // namespace kestrel
