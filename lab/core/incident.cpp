#include "lab/incident.hpp"

#include <algorithm>

#include "lab/incident_builder.hpp"

namespace kestrel::lab {
namespace {

constexpr std::array<IncidentFamily, 13> kFamilies = {{
    {"lone-link", "One link of any delay, with steps, stalls, queues, slots or restarts", draw_lone_link},
    {"link-pair", "Two links of any delay, with steps, stalls, queues, slots or restarts", draw_link_pair},
    {"overload", "Commands beside lower classes that offer more than the links carry", draw_overload},
    {"serial-radio", "Commands and a little other traffic on a serial radio alone", draw_serial_radio},
    {"slow-radio", "A serial radio that is slower than its configured rate", draw_slow_radio},
    {"failover", "A few drones whose links fail in turn, with one always left", draw_failover},
    {"elastic", "TCP and bulk over unequal links with queues or policers", draw_elastic},
    {"carriers", "Drones on carriers whose rates follow generated traces", draw_carriers},
    {"mesh-fleet", "A fleet on a loaded mesh, with or without LTE", draw_mesh_fleet},
    {"all-peers", "A fleet of mutual peers with group voice and positions", draw_all_peers},
    {"campaign", "Divisions of moving nodes on multi-hop meshes, with two posts", draw_campaign, true},
    {"spare-capacity", "Uploads on partly idle links after a restart or a change of the link", draw_spare_capacity},
    {"thin-mesh", "Commands and voice that need 30 to 300% of a narrowband mesh", draw_thin_mesh},
}};

}  // namespace

std::span<const IncidentFamily> list_incident_families() { return kFamilies; }

const IncidentFamily* find_incident_family(std::string_view name) {
  const auto* const family = std::ranges::find(kFamilies, name, &IncidentFamily::name);
  return family != kFamilies.end() ? family : nullptr;
}

std::string draw_incident(const IncidentFamily& family, std::uint64_t seed) {
  Random random(seed, SeedDomain::kIncident, {});
  for (const char character : family.name) random.mix_value(character);
  IncidentBuilder builder(random);
  builder.add_keys({{"description", fmt::format("{} {}: {}", family.name, seed, family.description)}, {"seed", seed}});
  family.draw_tables(builder);
  return builder.format_scenario();
}

}  // namespace kestrel::lab
