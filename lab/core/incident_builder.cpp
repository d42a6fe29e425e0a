#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

double round_significant(double value) { return std::stod(fmt::format("{:.3g}", value)); }

std::string join_entries(const TomlTable& table, std::string_view separator) {
  std::string text;
  for (const TomlEntry& entry : table) text.append(text.empty() ? "" : separator).append(entry.text);
  return text;
}

}  // namespace

double IncidentBuilder::draw_uniform(double min, double max) {
  return round_significant(std::lerp(min, max, random_.draw_uniform()));
}

double IncidentBuilder::draw_log_uniform(double min, double max) {
  return round_significant(min * std::pow(max / min, random_.draw_uniform()));
}

// A small store bounds the simulator's memory, which holds the disks.
void IncidentBuilder::add_group(std::string_view name, int count, const std::vector<std::string>& media) {
  const int bulk_max_bytes = name == "post" ? 1'000'000'000 : 8'000'000;
  add_table("group", {{"name", name}, {"count", count}, {"media", media}, {"bulk_max_bytes", bulk_max_bytes}});
}

void IncidentBuilder::add_control_flows() {
  add_table("flow", {{"name", "control"},
                     {"class", "command"},
                     {"from", "post"},
                     {"to", "drone"},
                     {"rate_hz", 50},
                     {"payload_bytes", 23}});
  add_table("flow", {{"name", "replies"},
                     {"class", "command"},
                     {"from", "drone"},
                     {"to", "post"},
                     {"rate_hz", draw_choice({10, 50})},
                     {"payload_bytes", 31}});
}

void IncidentBuilder::add_episode(double start_s, double length_s, const TomlTable& target_keys,
                                  const TomlTable& start_keys, const TomlTable& end_keys) {
  for (const auto& [time_s, keys] : {std::pair(start_s, &start_keys), std::pair(start_s + length_s, &end_keys)}) {
    TomlTable event = {{"at_s", time_s}};
    append_keys(event, target_keys);
    append_keys(event, *keys);
    add_table("event", std::move(event));
  }
}

void IncidentBuilder::add_expectation(std::string_view metric, std::string_view bound, double value) {
  expectations_ += fmt::format("\"{}\" = {{ {} }}\n", metric, TomlEntry(bound, value).text);
}

std::string IncidentBuilder::format_scenario() const {
  std::string text = join_entries(root_, "\n") + '\n';
  for (const char* name : {"group", "medium", "peering", "flow", "event"}) {
    const auto array = arrays_.find(name);
    if (array == arrays_.end()) continue;
    text += fmt::format("\n{} = [\n", name);
    for (const TomlTable& table : array->second) text += fmt::format("  {{ {} }},\n", join_entries(table, ", "));
    text += "]\n";
  }
  return text + "\n[expect]\n" + expectations_;
}

}  // namespace kestrel::lab
