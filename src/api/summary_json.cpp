// A peer's summary in the status.
#include "api/snapshot.hpp"

namespace kestrel {
namespace {

Json encode_name(const std::string& name) { return name.empty() ? Json() : Json(name); }

Json encode_reception(VideoState state, const Json& frame_rate, Duration age) {
  return {{"state", kVideoStateNames[to_index(state)]}, {"frame_rate", frame_rate}, {"age_ms", age / 1ms}};
}

Json encode_frame_rate(const ReportedIncomingStream& stream) {
  return stream.frame_rate ? Json(*stream.frame_rate) : Json();
}

// What the receiver of `stream` says of it: this node, or another in its own summary.
Json find_reception(const Snapshot& snapshot, const PeerStatus& sender, const ReportedStream& stream) {
  if (stream.peer.empty()) {
    const auto& streams = sender.incoming_streams;
    const auto incoming = std::ranges::find(streams, stream.destination, &IncomingStreamStatus::destination);
    if (incoming == streams.end()) return {};
    return encode_reception(judge_incoming_stream(*incoming),
                            incoming->frame_rate ? Json(std::lround(*incoming->frame_rate)) : Json(), 0us);
  }
  const NodeView* receiver = snapshot.find_node(stream.peer);
  if (receiver == nullptr || !receiver->is_summary_current) return {};
  for (const ReportedIncomingStream& incoming : receiver->summary->incoming_streams) {
    if (incoming.peer == sender.name && incoming.destination == stream.destination) {
      return encode_reception(incoming.state, encode_frame_rate(incoming), receiver->summary_age);
    }
  }
  return {};
}

}  // namespace

Json encode_peer_summary(const Snapshot& snapshot, const PeerStatus& peer) {
  const NodeView* node = snapshot.find_node(peer.name);
  if (node == nullptr || !node->summary) return {};
  const NodeSummary& summary = *node->summary;
  const auto encode_items = [&](const auto& items, auto encode_item) {
    Json list = Json::array();
    for (const auto& item : items) {
      list.push_back(encode_item(item));
      list.back()["state_age_ms"] = (node->summary_age + item.state_age) / 1ms;
    }
    return list;
  };
  const auto encode_link = [](const ReportedLink& link) {
    return Json{{"name", link.name},
                {"state", kLinkHealthNames[to_index(link.state)]},
                {"usage", link.usage ? encode_link_usage(*link.usage) : Json()}};
  };
  const auto encode_commands = [](const ReportedCommands& commands) {
    return Json{
        {"peer", encode_name(commands.peer)}, {"link", encode_name(commands.link)}, {"failing", commands.is_failing}};
  };
  const auto encode_stream = [&](const ReportedStream& stream) {
    const StreamAdvice advice = get_stream_advice(stream.cause);
    const bool has_cause = stream.cause != StreamCause::kNone;
    return Json{{"peer", encode_name(stream.peer)},
                {"destination", stream.destination},
                {"state", kVideoStateNames[to_index(stream.state)]},
                {"cause", has_cause ? Json(kStreamCauseNames[to_index(stream.cause)]) : Json()},
                {"reason", has_cause ? Json(advice.reason) : Json()},
                {"remedy", has_cause ? Json(advice.remedy) : Json()},
                {"offered_rate_kbit", stream.offered_rate_kbit},
                {"usable_rate_kbit", stream.usable_rate_kbit},
                {"shed_ratio", stream.shed_percent / 100.0},
                {"focused", stream.is_focused},
                {"on_fallback", stream.is_on_fallback},
                {"reception", find_reception(snapshot, peer, stream)}};
  };
  const auto encode_incoming_stream = [](const ReportedIncomingStream& stream) {
    return Json{{"peer", encode_name(stream.peer)},
                {"destination", stream.destination},
                {"state", kVideoStateNames[to_index(stream.state)]},
                {"frame_rate", encode_frame_rate(stream)}};
  };
  return {{"age_ms", node->summary_age / 1ms},
          {"current", node->is_summary_current && peer.is_connected},
          {"omitted_count", summary.omitted_count},
          {"links", encode_items(summary.links, encode_link)},
          {"commands", encode_items(summary.commands, encode_commands)},
          {"streams", encode_items(summary.streams, encode_stream)},
          {"incoming_streams", encode_items(summary.incoming_streams, encode_incoming_stream)}};
}

}  // namespace kestrel
