#include <cmath>

#include "api/event.hpp"
#include "api/snapshot.hpp"
#include "api/video_focus.hpp"

namespace kestrel {
namespace {

Json encode_milliseconds(std::optional<Duration> duration) {
  return duration ? Json(static_cast<double>(duration->count()) / 1000) : Json();
}

Json encode_optional_text(std::string_view text) { return text.empty() ? Json() : Json(text); }

Json encode_role(std::optional<Role> role) { return role ? Json(get_role_name(*role)) : Json(); }

double round_rate(double rate) { return std::round(rate * 10) / 10; }

// Omits zeros, which are most of the counters of most peers.
template <std::size_t Size>
Json encode_counters(const std::array<std::string_view, Size>& names, const std::array<std::uint64_t, Size>& counts) {
  Json result = Json::object();
  for (std::size_t index = 0; index < Size; ++index) {
    if (counts[index] != 0) result[names[index]] = counts[index];
  }
  return result;
}

Json encode_classes(const std::array<ClassCounters, kClassCount>& classes) {
  Json result;
  for (std::size_t index = 0; index < kClassCount; ++index) {
    const ClassCounters& counters = classes[index];
    Json& entry = result[kClassNames[index]];
    entry["offered_packets"] = counters.offered_packets;
    entry["offered_bytes"] = counters.offered_bytes;
    entry["acknowledged_packets"] = counters.acknowledged_packets;
    entry["delivered_packets"] = counters.delivered_packets;
    entry["delivered_bytes"] = counters.delivered_bytes;
    entry["age_unverified_packets"] = counters.age_unverified_packets;
    entry["dropped_packets"] = encode_counters(kDropReasonNames, counters.dropped_packets);
  }
  return result;
}

Json encode_path(const PathStatus& path) {
  Json result;
  result["link"] = path.link_name;
  result["relayed"] = path.is_relayed;
  result["endpoint"] = encode_optional_text(path.endpoint);
  result["state"] = kPathStateNames[to_index(path.state)];
  result["receiving"] = path.is_receiving;
  result["answer_age_ms"] = encode_milliseconds(path.answer_age);
  result["min_round_trip_ms"] = encode_milliseconds(path.min_round_trip);
  result["queue_delay_ms"] = encode_milliseconds(path.queue_delay);
  result["radio_loss"] = path.radio_loss;
  result["congestion_loss"] = path.congestion_loss;
  result["send_rate_kbit"] = round_rate(path.send_rate_kbit);
  result["allowed_rate_kbit"] = round_rate(path.allowed_rate_kbit);
  result["mtu"] = path.mtu;
  Json& reasons = result["avoided_by"] = Json::object();
  for (std::size_t index = 0; index < kClassCount; ++index) {
    if (!path.avoidance_reasons[index].empty()) reasons[kClassNames[index]] = path.avoidance_reasons[index];
  }
  return result;
}

Json encode_stream(const StreamStatus& stream) {
  return {{"flow", stream.flow},
          {"priority", stream.priority},
          {"usable_links", stream.usable_links},
          {"offered_rate_kbit", round_rate(stream.offered_rate_kbit)},
          {"keyframe_allowance_ms", encode_milliseconds(stream.keyframe_allowance)},
          {"parity_ratio", stream.parity_ratio},
          {"predicted_miss_ratio", stream.predicted_miss_ratio},
          {"measured_miss_ratio", stream.measured_miss_ratio},
          {"shed_ratio", stream.shed_ratio},
          {"shed_reason", encode_optional_text(stream.shed_reason)},
          {"focused", stream.is_focused},
          {"on_fallback", stream.is_on_fallback},
          {"fallback_problem", encode_optional_text(stream.fallback_problem)},
          {"protection", kProtectionNames[to_index(stream.protection)]},
          {"meets_minimum_protection", stream.meets_minimum_protection}};
}

Json encode_incoming_stream(const IncomingStreamStatus& stream) {
  return {{"destination", stream.destination},
          {"state", kVideoStateNames[to_index(judge_incoming_stream(stream))]},
          {"rate_kbit", round_rate(stream.rate_kbit)},
          {"frame_rate", stream.frame_rate ? Json(round_rate(*stream.frame_rate)) : Json()},
          {"frozen_ratio", stream.frozen_ratio},
          {"frame_age_ms", encode_milliseconds(stream.frame_age)}};
}

Json encode_delays(const std::array<DelayTotals, kRealTimeClassCount>& delays) {
  Json result = Json::object();
  for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
    if (delays[index].packet_count == 0) continue;
    result[kClassNames[index]] = {{"packets", delays[index].packet_count},
                                  {"sum_ms", encode_milliseconds(delays[index].delay_sum)}};
  }
  return result;
}

Json encode_own_usage(const LinkUsages& usages, const std::string& link_name) {
  const auto entry = usages.find(link_name);
  if (entry == usages.end()) return {};
  Json result = encode_link_usage(entry->second);
  result["previous_bytes"] = entry->second.previous_bytes;
  result["reset_time_ms"] = entry->second.reset_date.time_since_epoch() / 1ms;
  return result;
}

Json encode_link(const LinkStatus& link, bool is_silent, const LinkUsages& usages) {
  return {{"name", link.name},
          {"type", kLinkTypeNames[to_index(link.type)]},
          {"up", link.is_up},
          {"silent", is_silent},
          {"metered", link.is_metered},
          {"usage", encode_own_usage(usages, link.name)},
          {"sent_bytes", encode_counters(kByteUseNames, link.sent_bytes)},
          {"received_bytes", link.received_bytes}};
}

template <typename Item, typename Encoder>
Json encode_list(const std::vector<Item>& items, Encoder encode_item) {
  Json result = Json::array();
  for (const Item& item : items) result.push_back(encode_item(item));
  return result;
}

Json encode_links(const EngineStatus& engine, const LinkUsages& usages) {
  const std::vector<LinkHealth> states = list_link_healths(engine);
  return encode_list(engine.links, [&](const LinkStatus& link) {
    return encode_link(link, states[&link - engine.links.data()] == LinkHealth::kSilent, usages);
  });
}

Json encode_totals(const MessageTotals& totals) { return {{"count", totals.count}, {"bytes", totals.bytes}}; }

Json encode_bulk(const BulkStatus& bulk) {
  const BulkCounters& counters = bulk.counters;
  return {{"available", bulk.is_available},
          {"disk_full", bulk.is_disk_full},
          {"last_error", encode_optional_text(bulk.last_error)},
          {"max_bytes", bulk.max_bytes},
          {"used_bytes", bulk.used_bytes},
          {"lost_messages", bulk.lost_count},
          {"role_enabled", bulk.is_role_enabled},
          {"usage", encode_bulk_usage(bulk.usage)},
          {"counters",
           {{"posted", encode_totals(counters.posted)},
            {"delivered", encode_totals(counters.delivered)},
            {"received", encode_totals(counters.received)},
            {"outbox_expired", counters.outbox_expired_count},
            {"inbox_expired", counters.inbox_expired_count},
            {"storage_refusals", counters.storage_refusal_count},
            {"backlog_refusals", counters.backlog_refusal_count},
            {"session_resets", counters.session_reset_count},
            {"store_errors", counters.store_error_count},
            {"corrupt_stores", counters.corrupt_store_count}}},
          {"peers", encode_list(bulk.peers, [](const BulkPeerStatus& peer) {
             return Json{{"name", peer.name},
                         {"usage", encode_bulk_usage(peer.usage)},
                         {"inbox_closed", peer.is_inbox_closed},
                         {"at_stream_limit", peer.is_at_stream_limit},
                         {"is_role", peer.is_role},
                         {"carrier", encode_optional_text(peer.carrier)}};
           })}};
}

}  // namespace

Json encode_link_usage(const LinkUsage& usage) {
  return {{"used_bytes", usage.used_bytes},
          {"allowance_bytes", usage.allowance_bytes > 0 ? Json(usage.allowance_bytes) : Json()},
          {"state", kAllowanceStateNames[to_index(usage.get_state())]}};
}

Json encode_bulk_usage(const BulkUsage& usage) {
  return {{"stored", encode_totals(usage.stored)},
          {"delivered", encode_totals(usage.delivered)},
          {"expired", encode_totals(usage.expired)},
          {"inbox", encode_totals(usage.inbox)}};
}

Json encode_peer(const Snapshot& snapshot, const PeerStatus& peer) {
  const CommandVerdict& verdict = snapshot.get_verdict(peer);
  Json result;
  result["name"] = peer.name;
  result["role"] = encode_role(peer.role);
  result["connected"] = peer.is_connected;
  result["contact"] = kContactNames[to_index(snapshot.get_contact(peer))];
  result["other_protocol_version"] = peer.other_protocol_version ? Json(*peer.other_protocol_version) : Json();
  result["silence_ms"] = encode_milliseconds(peer.silence);
  result["clock_uncertainty_ms"] = encode_milliseconds(peer.clock_uncertainty);
  result["wall_clock"] = kWallClockUseNames[to_index(peer.wall_clock)];
  for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
    result["deadlines_ms"][kClassNames[index]] = encode_milliseconds(peer.deadlines[index]);
    result["guaranteed_ages_ms"][kClassNames[index]] = encode_milliseconds(peer.guaranteed_ages[index]);
  }
  result["predicted_command_miss_ratio"] = peer.predicted_command_miss_ratio;
  result["command_warning"] = encode_optional_text(verdict.failure);
  result["command_state"] = !snapshot.holds_command_promise(peer) ? "failing"
                            : verdict.is_suspect                  ? "warning"
                                                                  : "holding";
  result["delivered_command_ratio"] = verdict.delivered_ratio ? Json(*verdict.delivered_ratio) : Json();
  result["usable_video_rate_kbit"] = round_rate(peer.usable_video_rate_kbit);
  result["paths"] = encode_list(peer.paths, encode_path);
  result["streams"] = encode_list(peer.streams, encode_stream);
  result["classes"] = encode_classes(peer.classes);
  result["received_delays"] = encode_delays(peer.received_delays);
  result["incoming_streams"] = encode_list(peer.incoming_streams, encode_incoming_stream);
  const std::optional<VideoState> video_state = judge_incoming_video(peer);
  result["incoming_video"] = video_state ? Json(kVideoStateNames[to_index(*video_state)]) : Json();
  result["command_link"] = encode_optional_text(peer.command_link);
  result["summary"] = encode_peer_summary(snapshot, peer);
  return result;
}

std::string format_status_json(const Snapshot& snapshot) {
  const EngineStatus& engine = snapshot.engine;
  std::string text = format_json({{"name", engine.name},
                                  {"role", encode_role(engine.role)},
                                  {"version", KESTREL_VERSION},
                                  {"time_ms", read_event_time().time_since_epoch().count()},
                                  {"uptime_ms", encode_milliseconds(snapshot.uptime)},
                                  {"config_digest", snapshot.daemon.config_digest},
                                  {"event_revision", snapshot.event_revision},
                                  {"promises", encode_promises(snapshot)},
                                  {"alerts", encode_alerts(snapshot)},
                                  {"membership", encode_membership(engine)},
                                  {"video_focus", encode_video_focus(engine.video_focus)},
                                  {"links", encode_links(engine, snapshot.fleet->link_usages)},
                                  {"classes", encode_classes(engine.classes)},
                                  {"rejected_frames", encode_counters(kFrameErrorNames, engine.rejected_frames)},
                                  {"relay_dropped_frames", encode_counters(kRelayDropNames, engine.relay_drops)},
                                  {"host_dropped_packets", encode_counters(kHostDropNames, snapshot.fleet->host_drops)},
                                  {"possibly_late_packets", snapshot.fleet->late_write_count},
                                  {"bulk", encode_bulk(snapshot.bulk)}});
  // Peers are appended one at a time, because a tree of all of them is several times larger than its text.
  text.pop_back();
  text += ",\"peers\":[";
  for (const PeerStatus& peer : engine.peers) {
    if (&peer != engine.peers.data()) text += ',';
    text += format_json(encode_peer(snapshot, peer));
  }
  text += "]}\n";
  return text;
}

}  // namespace kestrel
