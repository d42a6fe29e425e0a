// Fleets on links of the kinds that a crew has. These families test scheduling, rate control and failover.
#include <algorithm>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

constexpr double kDurationSeconds = 22;

// The media of an incident, with the rate that they give the fleet.
class MediumSet {
 public:
  explicit MediumSet(IncidentBuilder& builder) : builder_(builder) {}

  // One FIFO, a queue for each node, or Wi-Fi with its cost for each turn, aggregation and retries.
  void add_mesh(double rate_kbit, bool has_broadcast = false) {
    const int kind = builder_.draw_integer(0, 3);
    TomlTable medium = {{"type", "shared"},
                        {"delay_ms", builder_.draw_log_uniform(2, 25)},
                        {"loss", builder_.draw_optional(0.15, 0.3)},
                        {"node_queues", kind > 0},
                        {"buffer_bytes", builder_.draw_choice({200'000, 1'000'000})}};
    if (kind > 1) {
      append_keys(medium, {{"packet_airtime_ms", builder_.draw_uniform(0.08, 0.2)},
                           {"aggregation_ms", 4},
                           {"retries", builder_.draw_choice({0, 3, 7})},
                           {"dscp_priority", builder_.draw_bernoulli(0.5)}});
    }
    if (has_broadcast) append_keys(medium, {{"broadcast", true}, {"broadcast_rate_kbit", 6000}});
    add_medium("mesh", rate_kbit, true, medium);
  }

  // Either loss that IP sees, or retries that turn it into delay.
  void add_lte(const std::string& name, double rate_kbit, const TomlTable& keys = {}, bool is_shared_cell = false) {
    TomlTable medium = {{"type", "access"},
                        {"wired", "post"},
                        {"delay_ms", builder_.draw_uniform(12, 35)},
                        {"jitter_ms", builder_.draw_uniform(0, 10)},
                        {"buffer_bytes", builder_.draw_choice({150'000, 1'000'000})}};
    if (builder_.draw_bernoulli(0.4)) {
      append_keys(medium, {{"loss", builder_.draw_uniform(0.02, 0.1)}, {"retries", 3}, {"retry_delay_ms", 8}});
    } else {
      append_keys(medium, {{"loss", builder_.draw_optional(0.4, 0.3)}});
    }
    if (is_shared_cell) append_keys(medium, {{"shared_cell", true}});
    append_keys(medium, keys);
    add_medium(name, rate_kbit, is_shared_cell, medium);
  }

  void add_satellite() {
    const double rate_kbit = builder_.draw_log_uniform(500, 4000);
    add_medium("satellite", rate_kbit, false,
               {{"type", "access"},
                {"wired", "post"},
                {"delay_ms", builder_.draw_uniform(250, 350)},
                {"loss", builder_.draw_optional(0.5, 0.1)},
                {"buffer_bytes", builder_.draw_choice({300'000, 1'000'000})}});
  }

  void add_radio() {
    add_medium("radio", 64, false,
               {{"type", "serial"}, {"hub", "post"}, {"delay_ms", 10}, {"loss", builder_.draw_optional(0.2, 0.3)}});
  }

  [[nodiscard]] const std::vector<std::string>& get_names() const { return names_; }
  // The rate of each of `sender_count` nodes that all send to the post.
  [[nodiscard]] double get_node_rate_kbit(int sender_count) const { return own_kbit_ + shared_kbit_ / sender_count; }

  void add_groups(int drone_count, int vehicle_count) const {
    builder_.add_keys({{"duration_s", kDurationSeconds}, {"settle_s", 5}});
    builder_.add_group("drone", drone_count, names_);
    if (vehicle_count > 0) builder_.add_group("vehicle", vehicle_count, names_);
    builder_.add_group("post", 1, names_);
    builder_.add_control_flows();
  }

 private:
  void add_medium(const std::string& name, double rate_kbit, bool is_shared, const TomlTable& keys) {
    TomlTable medium = {{"name", name}, {"rate_kbit", rate_kbit}};
    append_keys(medium, keys);
    builder_.add_table("medium", medium);
    names_.push_back(name);
    (is_shared ? shared_kbit_ : own_kbit_) += rate_kbit;
  }

  IncidentBuilder& builder_;
  std::vector<std::string> names_;
  double shared_kbit_ = 0;
  double own_kbit_ = 0;
};

void add_video(IncidentBuilder& builder, double rate_kbit, bool is_adaptive = false) {
  builder.add_table("flow", {{"class", "video"},
                             {"from", "drone"},
                             {"to", "post"},
                             {"rate_kbit", std::ceil(rate_kbit)},
                             {"gop_frames", builder.draw_choice({15, 30, 30, 60})},
                             {"keyframe_ratio", builder.draw_integer(3, 8)},
                             {"paced", builder.draw_bernoulli(0.2)},
                             {"adaptive", is_adaptive}});
}

void add_bulk(IncidentBuilder& builder, std::string_view group, double rate_kbit) {
  builder.add_table("flow", {{"class", "bulk"},
                             {"from", group},
                             {"to", "post"},
                             {"message_bytes", 16384},
                             {"rate_kbit", std::ceil(rate_kbit)}});
}

std::string draw_node_range(IncidentBuilder& builder, std::string_view group, int count) {
  const int first = builder.draw_integer(1, count);
  return fmt::format("{}-{}..{}", group, first, builder.draw_integer(first, count));
}

// A flow of one lower class that offers `rate_kbit` on each pair, from a random time on.
void add_overload(IncidentBuilder& builder, double rate_kbit) {
  constexpr double kMaxPacketRateHz = 4000;
  const std::string_view name = builder.draw_choice({"voice", "position", "video", "default", "bulk"});
  const bool is_upload = name == "bulk" || builder.draw_bernoulli(0.5);
  TomlTable flow = {{"class", name},
                    {"from", is_upload ? "drone" : "post"},
                    {"to", is_upload ? "post" : "drone"},
                    {"start_s", builder.draw_optional(0.3, 10)}};
  if (name == "voice" || name == "position") {
    const int payload_bytes = builder.draw_choice({60, 200, 1200});
    append_keys(flow, {{"payload_bytes", payload_bytes},
                       {"rate_hz", std::ceil(std::min(rate_kbit * 125 / payload_bytes, kMaxPacketRateHz))}});
  } else if (name != "default") {
    append_keys(flow, {{"rate_kbit", std::ceil(rate_kbit)}});
  }
  if (name == "bulk") append_keys(flow, {{"message_bytes", 4096}});
  builder.add_table("flow", flow);
}

// What the vehicles of a fleet send and receive, apart from bulk.
void add_vehicle_flows(IncidentBuilder& builder, int vehicle_count, bool uses_multicast) {
  const std::vector<std::string> everyone = {"drone", "vehicle", "post"};
  const int speaker_count = builder.draw_integer(1, std::min(vehicle_count, 6));
  builder.add_table("flow", {{"name", "orders"},
                             {"class", "command"},
                             {"from", "post"},
                             {"to", "vehicle"},
                             {"rate_hz", builder.draw_choice({1, 10})},
                             {"payload_bytes", 25}});
  TomlTable voice = {
      {"class", "voice"}, {"from", "vehicle"}, {"rate_hz", 50}, {"payload_bytes", 60}, {"pairs", speaker_count}};
  TomlTable position = {{"class", "position"}, {"from", everyone}, {"rate_hz", 1}, {"payload_bytes", 200}};
  if (uses_multicast) {
    for (TomlTable* flow : {&voice, &position}) append_keys(*flow, {{"to", everyone}, {"addressing", "multicast"}});
  } else {
    append_keys(voice, {{"to", "post"}});
    append_keys(position, {{"to", everyone}, {"pairs", 3 * vehicle_count}, {"zipf", 0.7}});
  }
  builder.add_table("flow", voice);
  builder.add_table("flow", position);
}

void draw_fleet_fault(IncidentBuilder& builder, int drone_count, double mesh_rate_kbit, bool has_lte) {
  const double start_s = builder.draw_uniform(4, 12);
  const double length_s = builder.draw_uniform(2, 9);
  const std::string drones = draw_node_range(builder, "drone", drone_count);
  const int kind = builder.draw_integer(0, has_lte ? 5 : 3);
  if (kind == 1) {
    builder.add_episode(start_s, length_s, {{"medium", "mesh"}, {"action", "set"}}, {{"rate_kbit", mesh_rate_kbit / 2}},
                        {{"rate_kbit", mesh_rate_kbit}});
  } else if (kind == 2) {
    builder.add_episode(start_s, length_s, {{"medium", "mesh"}, {"nodes", drones}, {"action", "set"}},
                        {{"rate_scale", builder.draw_log_uniform(0.1, 0.7)}}, {{"rate_scale", 1}});
  } else if (kind == 3) {
    builder.add_episode(start_s, length_s / 3, {{"nodes", builder.draw_choice({"drone-1", "post"})}},
                        {{"action", "kill"}}, {{"action", "start"}});
  } else if (kind > 3) {
    builder.add_episode(start_s, length_s, {{"medium", kind == 4 ? "lte" : "mesh"}, {"nodes", drones}},
                        {{"action", "down"}}, {{"action", "up"}});
  }
}

}  // namespace

void draw_overload(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int kinds = builder.draw_choice({1, 1, 2, 2, 2, 3, 4, 6, 7});  // Bits for the mesh, LTE and the satellite.
  if ((kinds & 1) != 0) media.add_mesh(builder.draw_log_uniform(3000, 20'000));
  if ((kinds & 2) != 0) media.add_lte("lte", builder.draw_log_uniform(200, 8000));
  if ((kinds & 4) != 0) media.add_satellite();
  if (builder.draw_bernoulli(0.25)) media.add_radio();
  const int drone_count = builder.draw_choice({1, 1, 2, 4});
  const int idle_count = builder.draw_choice({0, 0, 5, 30});
  media.add_groups(drone_count, idle_count);
  if (idle_count > 0) {
    builder.add_table("peering", {{"nodes", "vehicle"}, {"peers", std::vector<std::string>{"drone", "post"}}});
  }
  for (int count = builder.draw_integer(1, 3); count > 0; --count) {
    add_overload(builder, media.get_node_rate_kbit(drone_count) * builder.draw_log_uniform(0.8, 3));
  }
  builder.add_expectation("command.on_time_ratio", "min", 0.999);
  builder.add_expectation("command.max_gap_ms", "max", 500);
}

void draw_serial_radio(IncidentBuilder& builder) {
  TomlTable medium = {{"name", "radio"},
                      {"type", "serial"},
                      {"hub", "post"},
                      {"delay_ms", builder.draw_uniform(2, 15)},
                      {"loss", builder.draw_optional(0.2, 0.25)}};
  if (builder.draw_bernoulli(0.6)) {
    // A SiK radio, with a short window or the factory's.
    const bool has_short_window = builder.draw_bernoulli(0.7);
    append_keys(medium, {{"rate_kbit", builder.draw_choice({64, 64, 128, 250})},
                         {"slot_ms", has_short_window ? 36.9 : 118.4},
                         {"slot_gap_ms", 4.2},
                         {"yield_slots", true},
                         {"air_packet_bytes", has_short_window ? 206 : 250},
                         {"air_overhead_bytes", 17},
                         {"buffer_bytes", 1850}});
  } else {
    append_keys(medium, {{"rate_kbit", builder.draw_log_uniform(32, 128)}});
  }
  builder.add_keys({{"duration_s", 3 * kDurationSeconds}, {"settle_s", 8}});
  builder.add_table("medium", medium);
  for (const char* group : {"drone", "post"}) builder.add_group(group, 1, {"radio"});
  builder.add_table("flow", {{"name", "control"},
                             {"class", "command"},
                             {"from", "post"},
                             {"to", "drone"},
                             {"rate_hz", builder.draw_choice({10, 25, 50})},
                             {"payload_bytes", 23}});
  builder.add_table("flow", {{"name", "orders"},
                             {"class", "command"},
                             {"from", "post"},
                             {"to", "drone"},
                             {"rate_hz", 1},
                             {"payload_bytes", 45}});
  builder.add_table("flow", {{"class", "position"},
                             {"from", "drone"},
                             {"to", "post"},
                             {"rate_hz", builder.draw_choice({1, 4, 10})},
                             {"payload_bytes", 40}});
  if (builder.draw_bernoulli(0.5)) add_overload(builder, builder.draw_log_uniform(10, 200));
  builder.add_expectation("control.max_gap_ms", "max", 500);
}

void draw_failover(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int drone_count = builder.draw_integer(1, 3);
  const double video_kbit = builder.draw_log_uniform(1000, 4000);
  media.add_lte("lte", std::ceil(video_kbit * builder.draw_uniform(2.5, 6)));
  if (builder.draw_bernoulli(0.5)) {
    media.add_mesh(std::ceil(video_kbit * drone_count * builder.draw_uniform(3, 8)) + 5000);
  } else {
    media.add_lte("other_lte", std::ceil(video_kbit * builder.draw_uniform(2.5, 6)));
  }
  if (builder.draw_bernoulli(0.3)) media.add_satellite();
  if (builder.draw_bernoulli(0.3)) media.add_radio();
  media.add_groups(drone_count, 0);
  add_video(builder, video_kbit);
  builder.add_table("flow",
                    {{"class", "voice"}, {"from", "post"}, {"to", "drone"}, {"rate_hz", 50}, {"payload_bytes", 60}});
  if (builder.draw_bernoulli(0.4)) add_bulk(builder, "drone", media.get_node_rate_kbit(drone_count));
  for (double time_s = builder.draw_uniform(2.5, 5); time_s < kDurationSeconds - 2;) {
    const double length_s = builder.draw_log_uniform(0.1, 4);
    const TomlTable target = {{"medium", media.get_names()[builder.draw_integer(0, 1)]},
                              {"nodes", draw_node_range(builder, "drone", drone_count)}};
    const auto [start, end] =
        builder.draw_choice({std::pair("down", "up"), {"down", "up"}, {"hold", "release"}, {"unplug", "plug"}});
    builder.add_episode(time_s, length_s, target, {{"action", start}}, {{"action", end}});
    time_s += length_s + builder.draw_uniform(1, 4);
  }
  builder.add_expectation("command.max_gap_ms", "max", 500);
  builder.add_expectation("command.on_time_ratio", "min", 0.999);
}

void draw_elastic(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int kinds = builder.draw_integer(1, 7);  // Bits for the mesh, LTE and the satellite.
  if ((kinds & 1) != 0) media.add_mesh(builder.draw_log_uniform(3000, 30'000));
  if ((kinds & 2) != 0) {
    TomlTable keys;
    if (builder.draw_bernoulli(0.4)) keys.emplace_back("policer_burst_bytes", builder.draw_choice({15'000, 100'000}));
    const bool is_shared_cell = builder.draw_bernoulli(0.3);
    media.add_lte("lte", builder.draw_log_uniform(1000, 15'000), keys, is_shared_cell);
  }
  if ((kinds & 4) != 0) media.add_satellite();
  const int vehicle_count = builder.draw_choice({1, 1, 2, 5});
  media.add_groups(1, vehicle_count);
  const int kind = builder.draw_integer(0, 2);
  if (kind != 0) add_bulk(builder, "vehicle", 1.1 * media.get_node_rate_kbit(vehicle_count));
  if (kind != 1) builder.add_table("flow", {{"class", "default"}, {"from", "vehicle"}, {"to", "post"}});
  builder.add_expectation("command.max_gap_ms", "max", 500);
  builder.add_expectation("command.on_time_ratio", "min", 0.999);
}

void draw_carriers(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int carrier_count = builder.draw_choice({1, 2, 2, 2, 3});
  for (int index = 1; index <= carrier_count; ++index) {
    const TomlTable keys = {{"trace_model", builder.draw_bernoulli(0.8) ? "lte" : "starlink"}};
    media.add_lte(fmt::format("carrier_{}", index), builder.draw_log_uniform(3000, 16'000), keys);
  }
  const int drone_count = builder.draw_integer(1, 3);
  media.add_groups(drone_count, 0);
  const double rate_kbit = media.get_node_rate_kbit(drone_count);
  const bool is_adaptive = builder.draw_bernoulli(0.25);
  add_video(builder, std::min(rate_kbit * builder.draw_uniform(0.1, 0.4), 6000.0), is_adaptive);
  if (builder.draw_bernoulli(0.6)) add_bulk(builder, "drone", rate_kbit);
}

void draw_mesh_fleet(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int drone_count = builder.draw_integer(2, 10);
  const int vehicle_count = builder.draw_integer(2, 20);
  const double mesh_rate_kbit = builder.draw_log_uniform(15'000, 60'000);
  media.add_mesh(mesh_rate_kbit);
  const bool has_lte = builder.draw_bernoulli(0.6);
  if (has_lte) {
    const bool is_shared_cell = builder.draw_bernoulli(0.5);
    media.add_lte("lte", builder.draw_log_uniform(1000, 5000) * (is_shared_cell ? 6 : 1), {}, is_shared_cell);
  }
  if (builder.draw_bernoulli(0.5)) media.add_radio();
  media.add_groups(drone_count, vehicle_count);
  add_vehicle_flows(builder, vehicle_count, false);
  const bool is_adaptive = builder.draw_bernoulli(0.25);
  add_video(builder, std::min(media.get_node_rate_kbit(drone_count) * builder.draw_uniform(0.2, 1), 6000.0),
            is_adaptive);
  if (builder.draw_bernoulli(0.8)) add_bulk(builder, "vehicle", builder.draw_log_uniform(200, 2000));
  draw_fleet_fault(builder, drone_count, mesh_rate_kbit, has_lte);
  builder.add_expectation("control.on_time_ratio", "min", 0.999);
  builder.add_expectation("voice.on_time_ratio", "min", 0.99);
}

void draw_all_peers(IncidentBuilder& builder) {
  MediumSet media(builder);
  const int drone_count = builder.draw_integer(1, 5);
  const int vehicle_count = builder.draw_integer(5, 35);
  const double mesh_rate_kbit = builder.draw_log_uniform(20'000, 65'000);
  media.add_mesh(mesh_rate_kbit, builder.draw_bernoulli(0.7));
  if (builder.draw_bernoulli(0.5)) media.add_lte("lte", builder.draw_log_uniform(2000, 20'000));
  media.add_groups(drone_count, vehicle_count);
  add_vehicle_flows(builder, vehicle_count, true);
  add_video(builder, std::min(mesh_rate_kbit / drone_count * builder.draw_uniform(0.1, 0.3), 4000.0));
  builder.add_expectation("control.on_time_ratio", "min", 0.999);
  builder.add_expectation("voice.on_time_ratio", "min", 0.99);
}

}  // namespace kestrel::lab
