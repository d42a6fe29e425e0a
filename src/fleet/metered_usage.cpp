#include "fleet/metered_usage.hpp"

#include <fmt/core.h>

#include <numeric>

// Each line of the text holds a total, a space and a link's name.
namespace kestrel {
namespace {

constexpr double kWarningRatio = 0.8;
// These bound both the writes to a flash disk and the bytes that a crash leaves uncounted.
constexpr Duration kMinSaveInterval = 2s;
constexpr Duration kMaxSaveInterval = 60s;
constexpr std::uint64_t kMaxUnsavedBytes = 10'000'000;
constexpr std::uint64_t kSavesPerAllowance = 100;

}  // namespace

MeteredUsage::MeteredUsage(std::string_view stored_text) {
  while (!stored_text.empty()) {
    std::string_view line = take_field(stored_text, '\n');
    const auto total = parse_integer<std::uint64_t>(take_field(line, ' '), 0, INT64_MAX);
    if (total) counters_[std::string(line)].total_bytes = *total;
  }
}

void MeteredUsage::add_sample(const std::vector<LinkStatus>& links) {
  for (const LinkStatus& link : links) {
    if (!link.is_metered || link.type == LinkType::kRelay) continue;
    Counter& counter = counters_[link.name];
    const std::uint64_t bytes = std::accumulate(link.sent_bytes.begin(), link.sent_bytes.end(), link.received_bytes);
    // The engine's counter starts again if reloads remove the link and add it back.
    const std::uint64_t increase = bytes >= counter.engine_bytes ? bytes - counter.engine_bytes : bytes;
    counter = {counter.total_bytes + increase, bytes};
    unsaved_bytes_ += increase;
  }
}

bool MeteredUsage::reset_total(const std::string& link_name) {
  const auto entry = counters_.find(link_name);
  if (entry != counters_.end()) entry->second.total_bytes = 0;
  return entry != counters_.end();
}

std::uint64_t MeteredUsage::get_total(const std::string& link_name) const {
  const auto entry = counters_.find(link_name);
  return entry == counters_.end() ? 0 : entry->second.total_bytes;
}

void MeteredUsage::fill_summary(LinkSummary& link) const {
  link.used_bytes = get_total(link.name);
  const auto allowance = std::ranges::find(allowances_, link.name, &Allowance::link_name);
  if (allowance == allowances_.end()) return;
  link.allowance_bytes = allowance->bytes;
  if (link.used_bytes >= allowance->bytes) {
    link.allowance_state = AllowanceState::kSpent;
  } else if (static_cast<double>(link.used_bytes) >= kWarningRatio * static_cast<double>(allowance->bytes)) {
    link.allowance_state = AllowanceState::kNear;
  }
}

std::vector<Allowance> MeteredUsage::list_spent_allowances() const {
  std::vector<Allowance> spent = allowances_;
  std::erase_if(spent, [&](const Allowance& allowance) { return get_total(allowance.link_name) < allowance.bytes; });
  return spent;
}

bool MeteredUsage::is_save_due(TimePoint now) const {
  std::uint64_t max_unsaved_bytes = kMaxUnsavedBytes;
  for (const Allowance& allowance : allowances_) {
    max_unsaved_bytes = std::min(max_unsaved_bytes, allowance.bytes / kSavesPerAllowance);
  }
  return has_unsaved_bytes() &&
         now - save_time_ >= (unsaved_bytes_ >= max_unsaved_bytes ? kMinSaveInterval : kMaxSaveInterval);
}

std::string MeteredUsage::take_text(TimePoint now) {
  unsaved_bytes_ = 0;
  save_time_ = now;
  std::string text;
  for (const auto& [name, counter] : counters_) text += fmt::format("{} {}\n", counter.total_bytes, name);
  return text;
}

}  // namespace kestrel
