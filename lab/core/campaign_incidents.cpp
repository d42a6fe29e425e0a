// The family `campaign`: divisions of moving nodes on multi-hop meshes, joined by LTE through two posts.
#include <algorithm>
#include <numeric>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

// Longer than the highest position age that the bounds allow.
constexpr double kDurationSeconds = 80;
constexpr double kRangeMeters = 450;
constexpr int kNodesPerDivision = 100;
// The posts, the vehicle that joins and the one that is revoked.
constexpr int kOtherNodeCount = 4;

using Selector = std::vector<std::string>;

struct Division {
  char letter = 0;
  int drone_count = 0;
  int engine_count = 0;
  int crew_count = 0;

  [[nodiscard]] std::string format_name(std::string_view kind) const { return fmt::format("{}_{}", letter, kind); }
  [[nodiscard]] std::string format_node(std::string_view kind, int number) const {
    return fmt::format("{}-{}", format_name(kind), number);
  }
  [[nodiscard]] std::string select_all() const { return format_name("*"); }
  [[nodiscard]] Selector select_ground_nodes() const { return {format_name("engine"), format_name("crew")}; }
  [[nodiscard]] Selector select_lte_nodes() const { return {format_name("drone"), format_name("engine")}; }
};

std::vector<Division> draw_divisions(IncidentBuilder& builder, int node_count) {
  std::vector<double> weights(std::max(2, (node_count + kNodesPerDivision / 2) / kNodesPerDivision));
  for (double& weight : weights) weight = builder.draw_log_uniform(1, 4);
  std::vector<Division> divisions;
  int remaining_count = node_count - kOtherNodeCount;
  for (auto weight = weights.begin(); weight != weights.end(); ++weight) {
    const auto count = static_cast<int>(std::lround(remaining_count * *weight / std::reduce(weight, weights.end())));
    remaining_count -= count;
    const int drone_count = count > kNodesPerDivision * 3 / 4 ? 2 : 1;
    const int engine_count = std::max(4, static_cast<int>(count * builder.draw_uniform(0.1, 0.25)));
    divisions.push_back(
        {static_cast<char>('a' + divisions.size()), drone_count, engine_count, count - drone_count - engine_count});
  }
  return divisions;
}

void add_moving_group(IncidentBuilder& builder, const std::string& name, int count, const Selector& media,
                      double width_m, double speed_m_s) {
  const std::string area = fmt::format("{{ width_m = {:.0f}, height_m = {} }}", width_m, kRangeMeters);
  builder.add_table("group", {{"name", name},
                              {"count", count},
                              {"media", media},
                              {"area", RawToml{area}},
                              {"speed_m_s", speed_m_s},
                              {"bulk_max_bytes", 8'000'000}});
}

// The engines stay near the road at one end of a strip, and only they and the drones have LTE.
void add_division_nodes(IncidentBuilder& builder, const Division& division) {
  const std::string mesh = division.format_name("mesh");
  // A small division is shorter, so that it is rarely partitioned.
  const double length_m = kRangeMeters * std::min(builder.draw_uniform(3.5, 5), 1 + division.crew_count / 8.0);
  add_moving_group(builder, division.format_name("drone"), division.drone_count, {mesh, "lte"}, length_m, 15);
  add_moving_group(builder, division.format_name("engine"), division.engine_count, {mesh, "lte"}, kRangeMeters, 8);
  add_moving_group(builder, division.format_name("crew"), division.crew_count, {mesh}, length_m,
                   builder.draw_uniform(1, 6));
  builder.add_table("medium", {{"name", mesh},
                               {"type", "shared"},
                               {"rate_kbit", builder.draw_choice({40'000, 50'000, 65'000})},
                               {"delay_ms", builder.draw_integer(2, 4)},
                               {"jitter_ms", 1},
                               {"loss", builder.draw_uniform(0.05, 0.3)},
                               {"retries", 4},
                               {"packet_airtime_ms", 0.19},
                               {"aggregation_ms", 4},
                               {"broadcast", true},
                               {"broadcast_rate_kbit", 12'000},
                               {"range_m", kRangeMeters},
                               {"spatial_reuse", true}});
}

void add_voice_channel(IncidentBuilder& builder, const std::string& group, const Selector& talkers,
                       const Selector& listeners) {
  builder.add_table("flow", {{"class", "voice"},
                             {"from", talkers},
                             {"to", listeners},
                             {"addressing", "multicast"},
                             {"group", group},
                             {"pairs", 3},
                             {"rate_hz", 50},
                             {"payload_bytes", 60},
                             {"talk_s", 4},
                             {"silence_s", builder.draw_integer(12, 40)}});
}

void add_commands(IncidentBuilder& builder, const Division& division, const std::string& post) {
  for (int drone = 1; drone <= division.drone_count; ++drone) {
    const std::string pilot = drone == 1 ? division.format_node("crew", 1) : post;
    builder.add_table("flow", {{"name", "control"},
                               {"class", "command"},
                               {"from", pilot},
                               {"to", division.format_node("drone", drone)},
                               {"rate_hz", 50},
                               {"payload_bytes", 23}});
  }
  builder.add_table("flow", {{"name", "reports"},
                             {"class", "command"},
                             {"from", division.select_ground_nodes()},
                             {"to", "post"},
                             {"addressing", "anycast"},
                             {"pairs", 3},
                             {"rate_hz", 20},
                             {"payload_bytes", 40}});
}

void add_video(IncidentBuilder& builder, const Division& division) {
  for (int drone = 1; drone <= division.drone_count; ++drone) {
    const Selector viewers = {"post",
                              fmt::format("{}..{}", division.format_node("engine", 1),
                                          builder.draw_integer(1, std::min(division.engine_count, 7))),
                              division.format_node("crew", drone)};
    builder.add_table("flow", {{"class", "video"},
                               {"from", division.format_node("drone", drone)},
                               {"to", viewers},
                               {"addressing", "multicast"},
                               {"rate_kbit", builder.draw_choice({800, 1500, 2500})}});
  }
}

// Returns the offered rate of the division's logs.
double add_division_flows(IncidentBuilder& builder, const Division& division, const std::string& post) {
  add_commands(builder, division, post);
  const int ground_count = division.engine_count + division.crew_count;
  for (int channel = 1; channel <= 1 + ground_count / 55; ++channel) {
    add_voice_channel(builder, division.format_name(fmt::format("channel_{}", channel)), division.select_ground_nodes(),
                      {division.select_all(), "post"});
  }
  builder.add_table("flow", {{"class", "position"},
                             {"from", division.select_all()},
                             {"to", "*"},
                             {"local", Selector{division.select_all(), "post"}},
                             {"addressing", "multicast"},
                             {"group", "positions"},
                             {"sampled_senders", 1},
                             {"rate_hz", 0.5},
                             {"payload_bytes", 200}});
  add_video(builder, division);
  const int sender_count = ground_count / 4;
  const double rate_kbit = builder.draw_integer(20, 80);
  builder.add_table("flow", {{"class", "bulk"},
                             {"from", division.select_ground_nodes()},
                             {"to", "post"},
                             {"addressing", "anycast"},
                             {"pairs", sender_count},
                             {"zipf", 1.0},
                             {"message_bytes", 16'384},
                             {"rate_kbit", rate_kbit}});
  return sender_count * rate_kbit;
}

// A stream that the mesh cannot carry, and one that starts when the recovery from it is due.
void add_overload(IncidentBuilder& builder, const Division& division) {
  const double start_s = builder.draw_integer(10, 25);
  const auto add_stream = [&](std::string_view name, int number, int rate_kbit, double from_s, double to_s) {
    builder.add_table("flow", {{"name", name},
                               {"in_class_totals", false},
                               {"class", "video"},
                               {"from", division.format_node("crew", number)},
                               {"to", division.format_node("engine", 1)},
                               {"rate_kbit", rate_kbit},
                               {"start_s", from_s},
                               {"stop_s", to_s}});
  };
  add_stream("overload", 2, 40'000, start_s, start_s + 2);
  add_stream("after_overload", 3, 800, start_s + 5, start_s + 15);
}

void add_faults(IncidentBuilder& builder, const std::vector<Division>& divisions) {
  const auto draw_division = [&]() -> const Division& {
    return divisions[builder.draw_integer(0, static_cast<int>(divisions.size()) - 1)];
  };
  const auto add_event = [&](int min_s, int max_s, std::string_view action, std::string_view nodes) {
    builder.add_table("event", {{"at_s", builder.draw_uniform(min_s, max_s)}, {"action", action}, {"nodes", nodes}});
  };
  add_overload(builder, draw_division());
  add_event(5, 40, "join", "newcomer");
  add_event(5, 60, "revoke", "stolen");
  add_event(50, 65, "destroy", builder.draw_choice({"post-1", "post-2"}));
  const TomlTable cut = {{"medium", "lte"}, {"nodes", draw_division().select_lte_nodes()}};
  builder.add_episode(builder.draw_uniform(25, 35), 10, cut, {{"action", "down"}}, {{"action", "up"}});
  for (const Division& division : divisions) {
    const TomlTable relay = {{"nodes", division.format_node("engine", builder.draw_integer(1, division.engine_count))}};
    builder.add_episode(builder.draw_uniform(5, 70), 5, relay, {{"action", "kill"}}, {{"action", "start"}});
  }
}

void add_bounds(IncidentBuilder& builder, double log_rate_kbit) {
  builder.add_expectation("command.worst_route_on_time_ratio", "min", 0.999);
  builder.add_expectation("command.max_blackout_ms", "max", 500);
  builder.add_expectation("voice.on_time_ratio", "min", 0.99);
  builder.add_expectation("voice.worst_listener_on_time_ratio", "min", 0.97);
  builder.add_expectation("voice.max_blackout_ms", "max", 1000);
  builder.add_expectation("position.max_local_position_age_ms", "max", 15'000);
  builder.add_expectation("position.max_position_age_ms", "max", 60'000);
  builder.add_expectation("video.worst_decodable_ratio", "min", 0.85);
  builder.add_expectation("video.max_connected_freeze_ms", "max", 3000);
  builder.add_expectation("after_overload.decodable_ratio", "min", 0.85);
  builder.add_expectation("bulk.goodput_kbit", "min", 0.7 * log_rate_kbit);
  builder.add_expectation("bulk.stranded_count", "max", 0);
  builder.add_expectation("membership.max_join_ms", "max", 5000);
  builder.add_expectation("membership.max_revocation_ms", "max", 5000);
  builder.add_expectation("membership.max_edit_count", "max", 1);
}

}  // namespace

void draw_campaign(IncidentBuilder& builder) {
  const std::vector<Division> divisions = draw_divisions(builder, static_cast<int>(builder.draw_log_uniform(60, 400)));
  builder.add_keys({{"duration_s", kDurationSeconds}, {"settle_s", 15}});
  builder.add_group("post", 2, {"lte"});
  Selector nat_nodes = {"newcomer", "stolen"};
  for (const std::string& name : nat_nodes) builder.add_group(name, 1, {"lte"});
  builder.add_table("flow", {{"class", "command"},
                             {"name", "orders"},
                             {"from", "post"},
                             {"to", nat_nodes},
                             {"rate_hz", 10},
                             {"payload_bytes", 40}});
  builder.add_table("flow", {{"class", "command"},
                             {"name", "orders"},
                             {"from", nat_nodes},
                             {"to", "post"},
                             {"rate_hz", 10},
                             {"payload_bytes", 40}});
  Selector talkers;
  double log_rate_kbit = 0;
  for (const Division& division : divisions) {
    add_division_nodes(builder, division);
    log_rate_kbit += add_division_flows(builder, division, division.letter % 2 == 0 ? "post-2" : "post-1");
    std::ranges::copy(division.select_lte_nodes(), std::back_inserter(nat_nodes));
    talkers.push_back(division.format_node("crew", 1));
    talkers.push_back(division.format_node("engine", 1));
  }
  add_voice_channel(builder, "all_call", talkers, {"*"});
  builder.add_table("medium", {{"name", "lte"},
                               {"type", "access"},
                               {"wired", "post"},
                               {"nat", nat_nodes},
                               {"rate_kbit", builder.draw_choice({8000, 12'000, 20'000})},
                               {"delay_ms", builder.draw_integer(20, 30)},
                               {"jitter_ms", 5},
                               {"loss", builder.draw_uniform(0, 0.05)}});
  builder.add_table("peering", {{"nodes", "*"}, {"peers", "*"}});
  add_faults(builder, divisions);
  add_bounds(builder, log_rate_kbit);
}

}  // namespace kestrel::lab
