// Uploads on links that real-time traffic leaves partly idle, after a fault that can mislead rate control.
#include <algorithm>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

// The last third of it is measured, which begins at least 10 s after the fault.
constexpr double kDurationSeconds = 30;
// Of a sender's even share of the spare goodput.
constexpr double kMinSpareShare = 0.1;
// Bytes on the link for each byte of video that arrives.
constexpr double kVideoOverhead = 1.4;

void draw_fault(IncidentBuilder& builder, double rate_kbit, double delay_ms, double jitter_ms, double loss) {
  const double time_s = builder.draw_uniform(3, 7);
  const auto set_conditions = [&](const TomlTable& conditions) {
    TomlTable event = {{"at_s", time_s}, {"medium", "link"}, {"action", "set"}};
    append_keys(event, conditions);
    builder.add_table("event", event);
  };
  const auto add_episode = [&](double length_s, const TomlEntry& start, const TomlEntry& end) {
    builder.add_episode(time_s, length_s, {{"medium", "link"}, {"nodes", "drone"}, {"action", "set"}}, {start}, {end});
  };
  switch (builder.draw_integer(0, 6)) {
    case 0:
    case 1:
      return set_conditions({{"jitter_ms", jitter_ms + builder.draw_log_uniform(2, 20)}});
    case 2:
      return set_conditions({{"delay_ms", delay_ms + builder.draw_log_uniform(2, 20)},
                             {"jitter_ms", jitter_ms + builder.draw_optional(0.5, 10)}});
    case 3:
      return add_episode(builder.draw_log_uniform(0.1, 3), {"rate_kbit", rate_kbit / 50}, {"rate_kbit", rate_kbit});
    case 4:
      return add_episode(builder.draw_log_uniform(0.1, 3), {"loss", 0.7}, {"loss", loss});
    default:
      return builder.add_episode(time_s, builder.draw_log_uniform(0.1, 2),
                                 {{"nodes", builder.draw_choice({"drone", "post", "post"})}}, {{"action", "kill"}},
                                 {{"action", "start"}});
  }
}

}  // namespace

void draw_spare_capacity(IncidentBuilder& builder) {
  const int drone_count = builder.draw_choice({1, 1, 2, 4, 7});
  const bool is_relayed = builder.draw_bernoulli(0.4);
  const bool is_shared = builder.draw_bernoulli(0.4);
  const double share_kbit = builder.draw_log_uniform(1500, 24'000.0 / std::max(2, drone_count));
  // A relayed frame crosses a shared medium twice.
  const double rate_kbit = share_kbit * (is_shared ? drone_count * (is_relayed ? 2 : 1) : 1);
  const double delay_ms = builder.draw_uniform(5, is_relayed ? 15 : 35);
  const double jitter_ms = builder.draw_bernoulli(0.3) ? 0 : builder.draw_log_uniform(1, is_relayed ? 5 : 12);
  const double loss = builder.draw_optional(0.3, is_relayed ? 0.12 : 0.3);
  builder.add_keys({{"duration_s", kDurationSeconds}, {"settle_s", 6}});
  TomlTable medium = {{"name", "link"},         {"type", is_shared ? "shared" : "access"},
                      {"rate_kbit", rate_kbit}, {"delay_ms", delay_ms},
                      {"jitter_ms", jitter_ms}, {"loss", loss}};
  if (!is_shared) medium.emplace_back("wired", is_relayed ? "vehicle" : "post");
  builder.add_group("drone", drone_count, {"link"});
  builder.add_group("post", 1, {"link"});
  if (is_relayed) {
    builder.add_group("vehicle", 1, {"link"});
    medium.emplace_back("hears", RawToml{R"([{ nodes = "vehicle", peers = ["drone", "post"] }])"});
    builder.add_table("peering", {{"nodes", "vehicle"}, {"peers", std::vector<std::string>{"drone", "post"}}});
    // The post's link carries the load of every drone.
    if (!is_shared) {
      builder.add_table("event", {{"at_s", -6},
                                  {"medium", "link"},
                                  {"nodes", "post"},
                                  {"action", "set"},
                                  {"rate_kbit", 2 * drone_count * rate_kbit}});
    }
  }
  builder.add_table("medium", medium);
  draw_fault(builder, rate_kbit, delay_ms, jitter_ms, loss);

  const double goodput_kbit = share_kbit * std::pow(1 - loss, is_relayed ? 2 : 1);
  const double video_kbit = builder.draw_bernoulli(0.2) ? 0 : goodput_kbit * builder.draw_log_uniform(0.03, 0.35);
  if (video_kbit > 0) {
    TomlTable flow = {{"class", "video"}, {"from", "drone"}, {"to", "post"}, {"rate_kbit", std::round(video_kbit)}};
    if (builder.draw_bernoulli(0.4)) append_keys(flow, {{"fps", 60}, {"keyframe_ratio", 1}});
    builder.add_table("flow", flow);
  }
  if (builder.draw_bernoulli(0.5)) builder.add_control_flows();
  builder.add_table("flow", {{"class", "bulk"},
                             {"from", "drone"},
                             {"to", "post"},
                             {"message_bytes", 10'000},
                             {"rate_kbit", std::round(goodput_kbit / 2)},
                             {"start_s", builder.draw_choice({0, 10})}});
  builder.add_expectation("bulk.worst_final_goodput_kbit", "min",
                          kMinSpareShare * (goodput_kbit - kVideoOverhead * video_kbit));
}

}  // namespace kestrel::lab
