#include "engine/multicast/load_detector.hpp"

namespace kestrel {
namespace {

// Each message is one of these bytes. A group packet is longer.
constexpr std::uint8_t kQuery = 0;
constexpr std::uint8_t kReport = 1;
// In bytes per second. Above the fleet's summaries, and what is left of a transfer that yields.
constexpr double kMinLoadRate = 10'000;
constexpr Duration kMinMeasurementInterval = 400ms;
constexpr Duration kLoadLifetime = 3s;
constexpr Duration kSearchInterval = 150ms;
constexpr Duration kRenewalInterval = 500ms;

}  // namespace

void LoadDetector::measure_own_load() {
  const TimePoint now = node_.now;
  if (now - measurement_time_ < kMinMeasurementInterval) return;
  for (auto& [link, load] : links_) load.medium.expire_senders(now);
  std::uint64_t byte_count = 0;
  for (const TrafficClass traffic_class : {TrafficClass::kVideo, TrafficClass::kDefault, TrafficClass::kBulk}) {
    byte_count += node_.counters[to_index(traffic_class)].delivered_bytes;
  }
  const TimePoint start = std::exchange(measurement_time_, now);
  const bool is_receiving = static_cast<double>(byte_count - std::exchange(delivered_bytes_, byte_count)) >
                            kMinLoadRate * to_seconds(now - start);
  for (const auto& peer : peers_) {
    if (!peer || peer->get_connection() == nullptr) continue;
    for (const auto& inbound : peer->get_connection()->get_state().inbound_paths) {
      if (!inbound || inbound->reverse == nullptr || inbound->reverse->link.is_relayed()) continue;
      const Link& link = inbound->reverse->link;
      if ((is_receiving && inbound->late_load_time > start) || link.get_elastic_rate() > kMinLoadRate ||
          link.is_crowded()) {
        links_[link.get_id()].own_time = now;
      }
    }
  }
}

bool LoadDetector::has_load(LinkId link) const {
  const auto entry = links_.find(link);
  return entry != links_.end() &&
         node_.now - std::max(entry->second.own_time, entry->second.report_time) < kLoadLifetime;
}

void LoadDetector::send_query(LinkId link, PeerId member) {
  LinkLoad& load = links_[link];
  const bool is_reported = node_.now - load.report_time < kLoadLifetime;
  if (node_.now - load.own_time < kLoadLifetime / 2 ||
      node_.now - load.query_time < (is_reported ? kRenewalInterval : kSearchInterval)) {
    return;
  }
  load.query_time = node_.now;
  send_message(is_reported ? load.reporter : member, link, kQuery);
}

bool LoadDetector::handle_message(const Delivery& delivery) {
  if (delivery.bytes.size() != 1 || delivery.bytes[0] > kReport) return false;
  LinkLoad& load = links_[delivery.link];
  if (delivery.bytes[0] == kReport) {
    load.report_time = node_.now;
    load.reporter = delivery.peer;
  } else if (node_.now - load.own_time < kLoadLifetime / 2) {
    send_message(delivery.peer, delivery.link, kReport);
  }
  return true;
}

void LoadDetector::send_message(PeerId peer, LinkId link, std::uint8_t type) {
  if (!peers_[to_index(peer)]) return;
  peers_[to_index(peer)]->offer_service_packet({.service = Service::kGroupPacket,
                                                .traffic_class = TrafficClass::kPosition,
                                                .policy = Policy::kBest,
                                                .payload = ByteView(&type, 1),
                                                .ingress_time = node_.now,
                                                .required_link = link,
                                                .is_unordered = true});
}

}  // namespace kestrel
