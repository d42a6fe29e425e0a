// The bytes that each metered link has carried, across restarts.
#pragma once

#include <map>

#include "engine/status.hpp"
#include "fleet/allowance.hpp"
#include "fleet/summary.hpp"

namespace kestrel {

class MeteredUsage {
 public:
  // `stored_text` is an earlier result of take_text. A line that cannot be read is skipped.
  explicit MeteredUsage(std::string_view stored_text);

  void set_allowances(std::vector<Allowance> allowances) { allowances_ = std::move(allowances); }
  void add_sample(const std::vector<LinkStatus>& links);
  // Returns false if no metered link has that name.
  bool reset_total(const std::string& link_name);

  // Sets the fields of a metered link.
  void fill_summary(LinkSummary& link) const;
  [[nodiscard]] std::vector<Allowance> list_spent_allowances() const;

  [[nodiscard]] bool has_unsaved_bytes() const { return unsaved_bytes_ > 0; }
  // Whether a crash now would lose more than the bound of docs/fleet.md.
  [[nodiscard]] bool is_save_due(TimePoint now) const;
  std::string take_text(TimePoint now);

 private:
  struct Counter {
    std::uint64_t total_bytes = 0;
    std::uint64_t engine_bytes = 0;  // The engine's counter at the last sample.
  };

  [[nodiscard]] std::uint64_t get_total(const std::string& link_name) const;

  std::vector<Allowance> allowances_;
  std::map<std::string, Counter> counters_;
  std::uint64_t unsaved_bytes_ = 0;
  TimePoint save_time_ = kDistantPast;
};

}  // namespace kestrel
