// Scenarios that are drawn at random, in named families.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace kestrel::lab {

class IncidentBuilder;

struct IncidentFamily {
  std::string_view name;
  std::string_view description;
  void (*draw_tables)(IncidentBuilder& builder);
  bool is_large = false;  // A run takes minutes, so `compare incidents` leaves the family out.
};

std::span<const IncidentFamily> list_incident_families();
// Returns null if no family has this name.
const IncidentFamily* find_incident_family(std::string_view name);

// Returns the text of a scenario file, which depends only on the arguments.
std::string draw_incident(const IncidentFamily& family, std::uint64_t seed);

}  // namespace kestrel::lab
