// One drone and the post on one or two links, over the whole range of delays. These families test the deadline rule.
#include <algorithm>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

constexpr double kDurationSeconds = 22;
constexpr double kMinDelayMs = 2;
constexpr double kMaxDelayMs = 1200;
// Voice and video have a max_deadline_ms of 800, so they run only on links that leave them some of it.
constexpr double kMaxMediaDelayMs = 600;
constexpr double kMaxCommandGapMs = 500;
constexpr std::array<const char*, 2> kDirectionNames = {"tx", "rx"};

struct DrawnLink {
  std::string name;
  bool is_serial = false;
  double rate_kbit = 0;
  double loss = 0;
  std::array<double, 2> delays_ms{};      // From and to the drone, at the start.
  std::array<double, 2> max_delays_ms{};  // Over the whole run.
  double variation_ms = 0;                // Jitter and the wait for a slot.
  double stall_ms = 0;
  bool is_steady = true;

  [[nodiscard]] double get_max_round_trip_ms() const { return max_delays_ms[0] + max_delays_ms[1] + 2 * variation_ms; }
};

void set_delay(IncidentBuilder& builder, DrawnLink& link, double time_s, std::size_t direction, double delay_ms) {
  builder.add_table("event", {{"at_s", time_s},
                              {"medium", link.name},
                              {"nodes", "drone"},
                              {"direction", kDirectionNames[direction]},
                              {"action", "set"},
                              {"delay_ms", delay_ms}});
  link.max_delays_ms[direction] = std::max(link.max_delays_ms[direction], delay_ms);
}

DrawnLink draw_link(IncidentBuilder& builder, const std::string& name) {
  DrawnLink link{.name = name, .is_serial = builder.draw_bernoulli(0.2)};
  link.delays_ms[0] = builder.draw_log_uniform(kMinDelayMs, link.is_serial ? 100 : kMaxDelayMs);
  const bool is_symmetric = link.is_serial || builder.draw_bernoulli(0.4);
  link.delays_ms[1] = is_symmetric ? link.delays_ms[0] : builder.draw_log_uniform(kMinDelayMs, kMaxDelayMs);
  link.loss = builder.draw_optional(0.4, 0.3);
  link.rate_kbit = link.is_serial ? builder.draw_choice({128, 192, 250}) : builder.draw_log_uniform(500, 30'000);
  TomlTable medium = {{"name", name}, {"rate_kbit", link.rate_kbit}, {"loss", link.loss}};
  if (link.is_serial) {
    link.variation_ms = builder.draw_log_uniform(5, 130);
    append_keys(medium, {{"type", "serial"},
                         {"hub", "post"},
                         {"slot_ms", link.variation_ms},
                         {"yield_slots", builder.draw_bernoulli(0.5)}});
  } else {
    link.variation_ms = builder.draw_optional(0.3, 30);
    append_keys(medium, {{"type", "access"},
                         {"wired", "post"},
                         // The link returns to this delay at the end, and a fall would overtake the last commands.
                         {"delay_ms", std::ranges::max(link.delays_ms)},
                         {"jitter_ms", link.variation_ms},
                         {"buffer_bytes", builder.draw_choice({60'000, 300'000, 1'000'000})}});
  }
  builder.add_table("medium", medium);
  return link;
}

void draw_delay_steps(IncidentBuilder& builder, DrawnLink& link) {
  double time_s = builder.draw_uniform(3, 8);
  while (time_s < kDurationSeconds - 3) {
    const double factor = builder.draw_log_uniform(0.25, 4);
    const int choice = builder.draw_integer(0, 3);  // One of the two directions, or both.
    for (const int direction : {0, 1}) {
      if (choice < 2 && choice != direction) continue;
      set_delay(builder, link, time_s, direction,
                std::clamp(link.delays_ms[direction] * factor, kMinDelayMs, kMaxDelayMs));
    }
    time_s += builder.draw_uniform(3, 12);
  }
}

// Other people's traffic fills a queue in one direction, keeps it for a while, and lets it drain. It is given as a
// delay, so that the checker knows when the link is fast.
void draw_foreign_queue(IncidentBuilder& builder, DrawnLink& link) {
  constexpr int kRampStepCount = 8;
  const int direction = builder.draw_integer(0, 1);
  const double base_ms = link.delays_ms[direction];
  const double queue_ms = std::min(builder.draw_log_uniform(20, 800), kMaxDelayMs - base_ms);
  const double start_s = builder.draw_uniform(3, 8);
  const double ramp_s = builder.draw_log_uniform(0.2, 3);
  const double end_s = start_s + 2 * ramp_s + builder.draw_uniform(1, 8);
  for (int step = 0; step < kRampStepCount; ++step) {
    const double offset_s = ramp_s * step / kRampStepCount;
    set_delay(builder, link, start_s + offset_s, direction, base_ms + queue_ms * (step + 1) / kRampStepCount);
    set_delay(builder, link, end_s - offset_s, direction, base_ms + queue_ms * step / kRampStepCount);
  }
}

void draw_stalls(IncidentBuilder& builder, DrawnLink& link) {
  double time_s = builder.draw_uniform(3, 8);
  while (time_s < kDurationSeconds - 5) {
    const double length_s = builder.draw_log_uniform(0.05, 2.5);
    const TomlTable target = {
        {"medium", link.name}, {"nodes", "drone"}, {"direction", builder.draw_choice({"both", "both", "tx", "rx"})}};
    const int kind = builder.draw_integer(0, 2);
    if (kind == 0) builder.add_episode(time_s, length_s, target, {{"action", "hold"}}, {{"action", "release"}});
    if (kind == 1) builder.add_episode(time_s, length_s, target, {{"action", "down"}}, {{"action", "up"}});
    if (kind == 2) {
      builder.add_episode(time_s, length_s, target, {{"action", "set"}, {"rate_kbit", 0}},
                          {{"action", "set"}, {"rate_kbit", link.rate_kbit}});
    }
    link.stall_ms = std::max(link.stall_ms, 1000 * length_s);
    time_s += builder.draw_uniform(5, 12);
  }
}

void draw_link_faults(IncidentBuilder& builder, DrawnLink& link) {
  const int kind = builder.draw_integer(0, 4);
  if (kind == 0) draw_delay_steps(builder, link);
  if (kind == 1) draw_foreign_queue(builder, link);
  const bool has_stalls = kind == 2 || (kind < 2 && builder.draw_bernoulli(0.25));
  if (has_stalls) draw_stalls(builder, link);
  link.is_steady = kind > 2;
}

void draw_load(IncidentBuilder& builder, const std::vector<DrawnLink>& links) {
  double rate_kbit = 0;
  bool suits_media = true;
  for (const DrawnLink& link : links) {
    rate_kbit += link.is_serial ? 0 : link.rate_kbit;
    suits_media &= std::ranges::max(link.max_delays_ms) <= kMaxMediaDelayMs;
  }
  suits_media &= rate_kbit > 0;
  if (suits_media) {
    builder.add_table("flow",
                      {{"class", "voice"}, {"from", "post"}, {"to", "drone"}, {"rate_hz", 50}, {"payload_bytes", 60}});
  }
  const bool has_video = suits_media && builder.draw_bernoulli(0.7);
  if (has_video) {
    builder.add_table("flow",
                      {{"class", "video"},
                       {"from", "drone"},
                       {"to", "post"},
                       {"rate_kbit", std::round(std::min(rate_kbit * builder.draw_log_uniform(0.1, 1.3), 8000.0))}});
  }
  if (has_video && builder.draw_bernoulli(0.4)) return;
  if (rate_kbit > 0 && builder.draw_bernoulli(0.5)) {
    builder.add_table(
        "flow",
        {{"class", "bulk"}, {"from", "drone"}, {"to", "post"}, {"message_bytes", 16384}, {"rate_kbit", rate_kbit}});
  } else {
    const bool is_upload = builder.draw_bernoulli(0.5);
    builder.add_table(
        "flow", {{"class", "default"}, {"from", is_upload ? "drone" : "post"}, {"to", is_upload ? "post" : "drone"}});
  }
}

void draw_links(IncidentBuilder& builder, const std::vector<std::string>& names) {
  std::vector<DrawnLink> links;
  double round_trip_ms = 0;
  double stall_ms = 0;
  links.reserve(names.size());
  for (const std::string& name : names) links.push_back(draw_link(builder, name));
  // Time enough for a handshake that is repeated several times.
  double settle_s = 0;
  for (const DrawnLink& link : links) {
    settle_s = std::max(settle_s, std::ceil(4 + 20 * link.loss + (link.delays_ms[0] + link.delays_ms[1]) / 200));
  }
  for (DrawnLink& link : links) {
    for (const std::size_t direction : {0, 1}) {
      set_delay(builder, link, -settle_s, direction, link.delays_ms[direction]);
    }
    draw_link_faults(builder, link);
    round_trip_ms = std::max(round_trip_ms, link.get_max_round_trip_ms());
    stall_ms = std::max(stall_ms, link.stall_ms);
  }
  builder.add_keys({{"duration_s", kDurationSeconds}, {"settle_s", settle_s}, {"excuse_long_round_trips", true}});
  builder.add_group("drone", 1, names);
  builder.add_group("post", 1, names);
  builder.add_control_flows();
  const bool is_loaded = builder.draw_bernoulli(0.5);
  if (is_loaded) draw_load(builder, links);

  if (builder.draw_bernoulli(0.15)) {
    const double start_s = builder.draw_uniform(4, 8);
    const double length_s = builder.draw_log_uniform(0.1, 3);
    builder.add_episode(start_s, length_s, {{"nodes", builder.draw_choice({"drone", "post"})}}, {{"action", "kill"}},
                        {{"action", "start"}});
    // A handshake takes two round trips, and a lost one is repeated.
    builder.add_expectation("command.recovery_ms", "max", std::ceil(3000 + stall_ms + 4 * round_trip_ms));
    return;
  }
  builder.add_expectation("command.max_gap_ms", "max", std::ceil(kMaxCommandGapMs + round_trip_ms + stall_ms));
  if (!is_loaded && std::ranges::all_of(links, &DrawnLink::is_steady)) {
    builder.add_expectation("command.on_time_ratio", "min", 0.999);
  }
}

}  // namespace

void draw_lone_link(IncidentBuilder& builder) { draw_links(builder, {"link"}); }

void draw_link_pair(IncidentBuilder& builder) { draw_links(builder, {"first", "second"}); }

void draw_slow_radio(IncidentBuilder& builder) {
  const double rate_kbit = builder.draw_log_uniform(16, 64);
  const bool has_slots = builder.draw_bernoulli(0.4);
  TomlTable medium = {{"name", "radio"},
                      {"type", "serial"},
                      {"hub", "post"},
                      {"rate_kbit", (has_slots ? 2 : 1) * rate_kbit},
                      {"configured_rate_kbit", rate_kbit * builder.draw_log_uniform(1.2, 8)},
                      {"delay_ms", builder.draw_log_uniform(2, 30)},
                      {"loss", builder.draw_optional(0.5, 0.2)}};
  if (has_slots) append_keys(medium, {{"slot_ms", builder.draw_log_uniform(10, 40)}});
  builder.add_keys({{"duration_s", 2 * kDurationSeconds}, {"settle_s", 8}});
  builder.add_table("medium", medium);
  for (const char* group : {"drone", "post"}) builder.add_group(group, 1, {"radio"});
  builder.add_control_flows();
  if (builder.draw_bernoulli(0.5)) draw_load(builder, {{.is_serial = true}});
}

}  // namespace kestrel::lab
