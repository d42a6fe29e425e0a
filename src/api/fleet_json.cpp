#include <cmath>

#include "api/snapshot.hpp"
#include "fleet/stream_monitor.hpp"

namespace kestrel {
namespace {

template <typename Value>
Json encode_if(bool is_known, const Value& value) {
  return is_known ? Json(value) : Json();
}

template <typename Value>
Json encode_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json encode_link_view(const LinkView& view, bool is_local) {
  const LinkSummary& link = view.summary;
  Json result = {{"name", link.name},
                 {"type", kLinkTypeNames[to_index(link.type)]},
                 {"state", kLinkHealthNames[to_index(link.health)]},
                 {"commands_to_node", encode_if(!is_local, view.carries_commands_to)},
                 {"commands_from_node", encode_if(!is_local && view.is_reported, link.carries_commands)}};
  result["metered"] =
      encode_if(link.is_metered, Json{{"used_bytes", link.used_bytes},
                                      {"allowance_bytes", encode_if(link.allowance_bytes > 0, link.allowance_bytes)},
                                      {"state", kAllowanceStateNames[to_index(link.allowance_state)]}});
  return result;
}

Json encode_stream_view(const StreamView& view) {
  const StreamSummary& stream = view.summary;
  const bool has_cause = stream.cause != StreamCause::kNone;
  const StreamAdvice advice = get_stream_advice(stream.cause);
  return {{"receiver", stream.receiver},
          {"destination", encode_if(view.is_reported, stream.destination)},
          {"state", stream.is_stopped ? "stopped"
                    : has_cause       ? "shedding"
                                      : "flowing"},
          {"cause", encode_if(has_cause, kStreamCauseNames[to_index(stream.cause)])},
          {"reason", encode_if(has_cause, advice.reason)},
          {"remedy", encode_if(has_cause, advice.remedy)},
          {"offered_rate_kbit", encode_if(view.is_reported, stream.offered_rate_kbit)},
          {"usable_rate_kbit", encode_if(view.is_reported, stream.usable_rate_kbit)},
          {"received_rate_kbit",
           encode_if(view.received_rate_kbit.has_value(), std::llround(view.received_rate_kbit.value_or(0)))}};
}

}  // namespace

Json encode_priorities_json(const VideoPriorities& priorities) {
  return {{"version", priorities.version},
          {"issuer", encode_if(priorities.version > 0, priorities.issuer)},
          {"focus", priorities.focus},
          {"weights", priorities.weights}};
}

Json encode_node_view(const NodeView* node) {
  if (node == nullptr) return nullptr;
  Json result = {{"roster_version", encode_optional(node->roster_version)},
                 {"priorities_version", encode_optional(node->priorities_version)},
                 {"summary_age_ms", encode_if(node->summary_age.has_value(), node->summary_age.value_or(0s) / 1ms)},
                 {"reachable_from", node->reachable_from},
                 {"routes", Json::object()},
                 {"links", Json::array()},
                 {"streams", Json::array()},
                 {"problems", Json::array()}};
  for (const Problem& problem : node->problems) {
    result["problems"].push_back({{"severity", kSeverityNames[to_index(problem.severity)]},
                                  {"topic", kTopicNames[to_index(problem.topic)]},
                                  {"message", problem.message},
                                  {"remedy", problem.remedy}});
  }
  for (const RouteSummary& route : node->routes) result["routes"][route.prefix] = route.peer;
  for (const LinkView& link : node->links) result["links"].push_back(encode_link_view(link, node->is_local));
  for (const StreamView& stream : node->streams) result["streams"].push_back(encode_stream_view(stream));
  return result;
}

std::uint64_t sum_metered_bytes(const NodeView& node) {
  std::uint64_t bytes = 0;
  for (const LinkView& link : node.links) bytes += link.summary.used_bytes;
  return bytes;
}

Json encode_fleet(const FleetStatus& fleet) {
  std::uint64_t metered_bytes = 0;
  for (const NodeView& node : fleet.nodes) metered_bytes += sum_metered_bytes(node);
  return {{"watching", fleet.is_watching},
          {"roster_version", fleet.roster_version},
          {"revoked_key_count", fleet.revoked_key_count},
          {"refused_packets", fleet.refused_packet_count},
          {"video", encode_priorities_json(fleet.priorities)},
          {"metered_bytes", metered_bytes},
          {"last_event_id", fleet.last_event_id}};
}

}  // namespace kestrel
