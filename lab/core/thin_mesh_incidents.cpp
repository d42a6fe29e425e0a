// Commands and voice that nearly fill, or exceed, a narrowband mesh. This family tests the airtime budget.
#include <algorithm>
#include <cmath>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

// The talkers start, the rate and the delay may step, the load stays steady, the talkers stop, and all has recovered.
constexpr double kTalkStartSeconds = 3;
constexpr double kRateStepSeconds = 7;
constexpr double kDelayStepSeconds = 10;
constexpr double kSteadyStartSeconds = 13;
constexpr double kTalkStopSeconds = 23;
constexpr double kRecoveredSeconds = 26;
constexpr double kDurationSeconds = 31;

constexpr int kCommandBytes = 23;
constexpr int kHeaderBytes = 70;  // Of a frame with one packet, with IP and UDP.
constexpr double kPacketRateHz = 50;
constexpr double kMaxCommandShare = 0.4;
constexpr double kMaxCommandGapMs = 500;

enum class Delivery : std::uint8_t { kDirect, kRelayed, kGroup };

struct ThinMesh {
  // Returns the share of the airtime that one transmission of each packet of a flow takes, with the radio's retries.
  [[nodiscard]] double get_airtime_share(int payload_bytes, double rate_hz) const {
    const double attempt_count = (1 - std::pow(loss, retry_count + 1)) / (1 - loss);
    const double attempt_ms = 8 * (payload_bytes + kHeaderBytes) / min_rate_kbit + packet_airtime_ms;
    return hop_count * rate_hz * attempt_count * attempt_ms / 1000;
  }

  Delivery delivery = Delivery::kDirect;
  int hop_count = 1;
  double min_rate_kbit = 0;
  double packet_airtime_ms = 0;
  double loss = 0;
  int retry_count = 0;
  double stepped_round_trip_ms = 0;  // 0 without a step of the delay.
};

ThinMesh draw_mesh(IncidentBuilder& builder) {
  ThinMesh mesh{.delivery =
                    builder.draw_choice({Delivery::kDirect, Delivery::kDirect, Delivery::kRelayed, Delivery::kGroup})};
  mesh.hop_count = mesh.delivery == Delivery::kRelayed ? 2 : 1;
  mesh.min_rate_kbit = builder.draw_log_uniform(300, 10'000);
  mesh.packet_airtime_ms = builder.draw_log_uniform(0.05, 0.4);
  mesh.loss = builder.draw_optional(0.3, 0.3);
  mesh.retry_count = builder.draw_choice({0, 4, 4});
  const double delay_ms = builder.draw_log_uniform(2, 12);
  const double step_factor = builder.draw_bernoulli(0.5) ? builder.draw_uniform(1.3, 3) : 1;
  TomlTable medium = {{"name", "mesh"},
                      {"type", "shared"},
                      {"rate_kbit", std::min(10'000.0, step_factor * mesh.min_rate_kbit)},
                      {"delay_ms", delay_ms},
                      {"jitter_ms", builder.draw_optional(0.2, 4)},
                      {"loss", mesh.loss},
                      {"retries", mesh.retry_count},
                      {"packet_airtime_ms", mesh.packet_airtime_ms},
                      {"node_queues", builder.draw_bernoulli(0.6)},
                      {"dscp_priority", builder.draw_bernoulli(0.3)},
                      {"broadcast", mesh.delivery == Delivery::kGroup || builder.draw_bernoulli(0.5)},
                      {"buffer_bytes", builder.draw_choice({30'000, 100'000, 300'000})}};
  if (mesh.delivery == Delivery::kRelayed) {
    constexpr std::string_view kRelayRange = R"([{ nodes = "relay", peers = ["drone", "crew", "post"] }])";
    medium.emplace_back("hears", RawToml{kRelayRange});
    builder.add_keys({{"peering", RawToml{kRelayRange}}});
    builder.add_group("relay", 1, {"mesh"});
  }
  builder.add_table("medium", medium);
  builder.add_table(
      "event", {{"at_s", kRateStepSeconds}, {"action", "set"}, {"medium", "mesh"}, {"rate_kbit", mesh.min_rate_kbit}});
  if (builder.draw_bernoulli(0.25)) {
    const double stepped_ms = delay_ms + builder.draw_uniform(5, 30) / mesh.hop_count;
    mesh.stepped_round_trip_ms = 2 * mesh.hop_count * stepped_ms;
    builder.add_table("event",
                      {{"at_s", kDelayStepSeconds}, {"action", "set"}, {"medium", "mesh"}, {"delay_ms", stepped_ms}});
  }
  return mesh;
}

void add_commands(IncidentBuilder& builder, std::string_view name, double rate_hz, double start_s, double stop_s) {
  builder.add_table("flow", {{"name", name},
                             {"class", "command"},
                             {"from", "post"},
                             {"to", "drone"},
                             {"rate_hz", rate_hz},
                             {"payload_bytes", kCommandBytes},
                             {"start_s", start_s},
                             {"stop_s", stop_s}});
}

}  // namespace

void draw_thin_mesh(IncidentBuilder& builder) {
  const ThinMesh mesh = draw_mesh(builder);
  const double load = builder.draw_log_uniform(0.3, 3);
  const double command_rate_hz = builder.draw_choice({10.0, kPacketRateHz, kPacketRateHz});
  const double drone_share = mesh.get_airtime_share(kCommandBytes, command_rate_hz);
  const int drone_count = std::clamp(static_cast<int>(load * builder.draw_uniform(0.05, 0.3) / drone_share), 1, 8);
  const double command_share = drone_count * drone_share;
  const int voice_bytes = builder.draw_choice({60, 60, 160});
  const int max_crew_count = 58 - drone_count;
  const int talker_count = std::clamp(
      static_cast<int>(std::lround((load - command_share) / mesh.get_airtime_share(voice_bytes, kPacketRateHz))), 1,
      max_crew_count);
  const int crew_count = std::clamp(talker_count + builder.draw_integer(0, 12), 3, max_crew_count);

  builder.add_keys({{"duration_s", kDurationSeconds}, {"settle_s", mesh.delivery == Delivery::kGroup ? 20 : 10}});
  builder.add_group("post", 1, {"mesh"});
  builder.add_group("drone", drone_count, {"mesh"});
  builder.add_group("crew", crew_count, {"mesh"});
  add_commands(builder, "transient", command_rate_hz, 0, kSteadyStartSeconds);
  add_commands(builder, "steady", command_rate_hz, kSteadyStartSeconds, kTalkStopSeconds);
  add_commands(builder, "ending", command_rate_hz, kTalkStopSeconds, kDurationSeconds);
  const auto add_voice = [&](std::string_view name, int count, double start_s, double stop_s) {
    TomlTable flow = {{"name", name},
                      {"class", "voice"},
                      {"from", fmt::format("crew-1..{}", count)},
                      {"rate_hz", kPacketRateHz},
                      {"payload_bytes", voice_bytes},
                      {"start_s", start_s},
                      {"stop_s", stop_s}};
    append_keys(flow, mesh.delivery == Delivery::kGroup
                          ? TomlTable{{"to", std::vector<std::string>{"crew", "post"}}, {"addressing", "multicast"}}
                          : TomlTable{{"to", "post"}});
    builder.add_table("flow", flow);
  };
  add_voice("talk", talker_count, kTalkStartSeconds, kTalkStopSeconds);
  add_voice("afterward", 1, kRecoveredSeconds, kDurationSeconds);
  builder.add_table(
      "flow", {{"class", "position"}, {"from", "crew"}, {"to", "post"}, {"rate_hz", 0.2}, {"payload_bytes", 100}});

  builder.add_expectation("command.max_gap_ms", "max", std::ceil(kMaxCommandGapMs + 2.5 * mesh.stepped_round_trip_ms));
  if (command_share < kMaxCommandShare) builder.add_expectation("steady.on_time_ratio", "min", 0.999);
  if (command_share + mesh.get_airtime_share(voice_bytes, kPacketRateHz) < 2 * kMaxCommandShare) {
    builder.add_expectation("afterward.on_time_ratio", "min", 0.97);
  }
}

}  // namespace kestrel::lab
