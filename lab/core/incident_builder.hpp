// What the families of incidents share: random draws, and the text of a scenario file.
#pragma once

#include <fmt/format.h>

#include <map>
#include <vector>

#include "lab/random.hpp"

namespace kestrel::lab {

// A value that is already in TOML, such as an array of tables.
struct RawToml {
  std::string_view text;
};

// "key = value" in TOML. Braced lists of these are evaluated in order, so the draws in them are reproducible.
struct TomlEntry {
  TomlEntry(std::string_view key, std::string_view value) : text(fmt::format("{} = \"{}\"", key, value)) {}
  TomlEntry(std::string_view key, const std::vector<std::string>& values)
      : text(fmt::format("{} = [\"{}\"]", key, fmt::join(values, "\", \""))) {}
  TomlEntry(std::string_view key, std::integral auto value) : text(fmt::format("{} = {}", key, value)) {}
  TomlEntry(std::string_view key, double value) : text(fmt::format("{} = {}", key, std::round(value * 1e4) / 1e4)) {}
  TomlEntry(std::string_view key, RawToml value) : text(fmt::format("{} = {}", key, value.text)) {}

  std::string text;
};

using TomlTable = std::vector<TomlEntry>;

inline void append_keys(TomlTable& table, const TomlTable& keys) {
  table.insert(table.end(), keys.begin(), keys.end());
}

class IncidentBuilder {
 public:
  explicit IncidentBuilder(Random random) : random_(std::move(random)) {}

  bool draw_bernoulli(double probability) { return random_.draw_bernoulli(probability); }
  // Both bounds are included.
  int draw_integer(int min, int max) { return min + static_cast<int>(random_.draw_bits() % (max - min + 1)); }
  // These two round to three significant digits.
  double draw_uniform(double min, double max);
  double draw_log_uniform(double min, double max);
  // Returns 0 with `zero_probability`, and otherwise a uniform value up to `max`.
  double draw_optional(double zero_probability, double max) {
    return draw_bernoulli(zero_probability) ? 0 : draw_uniform(0, max);
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> choices) {
    return std::data(choices)[random_.draw_bits() % choices.size()];
  }

  void add_keys(const TomlTable& keys) { append_keys(root_, keys); }
  // Appends to the array of tables named `array`, such as "medium".
  void add_table(const std::string& array, TomlTable table) { arrays_[array].push_back(std::move(table)); }
  void add_group(std::string_view name, int count, const std::vector<std::string>& media);
  // 50 Hz commands from the post to each drone, and back.
  void add_control_flows();
  // Applies `start_keys` and, after `length_s`, `end_keys` to the medium and nodes of `target_keys`.
  void add_episode(double start_s, double length_s, const TomlTable& target_keys, const TomlTable& start_keys,
                   const TomlTable& end_keys);
  // `bound` is "min" or "max".
  void add_expectation(std::string_view metric, std::string_view bound, double value);

  [[nodiscard]] std::string format_scenario() const;

 private:
  Random random_;
  TomlTable root_;
  std::map<std::string, std::vector<TomlTable>> arrays_;
  std::string expectations_;
};

// In campaign_incidents.cpp.
void draw_campaign(IncidentBuilder& builder);

// In link_incidents.cpp.
void draw_lone_link(IncidentBuilder& builder);
void draw_link_pair(IncidentBuilder& builder);
void draw_slow_radio(IncidentBuilder& builder);

// In fleet_incidents.cpp.
void draw_overload(IncidentBuilder& builder);
void draw_serial_radio(IncidentBuilder& builder);
void draw_failover(IncidentBuilder& builder);
void draw_elastic(IncidentBuilder& builder);
void draw_carriers(IncidentBuilder& builder);
void draw_mesh_fleet(IncidentBuilder& builder);
void draw_all_peers(IncidentBuilder& builder);

// In spare_capacity_incidents.cpp.
void draw_spare_capacity(IncidentBuilder& builder);

// In thin_mesh_incidents.cpp.
void draw_thin_mesh(IncidentBuilder& builder);

}  // namespace kestrel::lab
