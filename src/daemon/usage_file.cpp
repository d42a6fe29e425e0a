#include "daemon/usage_file.hpp"

namespace kestrel {

void UsageFile::start() {
  file_.start([this] {
    MeteredUsage usage(file_.read_content());
    const std::lock_guard lock(mutex_);
    usage_ = std::move(usage);
  });
}

void UsageFile::stop() {
  if (const std::lock_guard lock(mutex_); usage_ && usage_->has_changes()) file_.set_content(usage_->take_text({}));
  file_.stop();
}

LinkUsages UsageFile::add_sample(const std::vector<LinkStatus>& links, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (!usage_) return {};
  LinkUsages usages =
      usage_->add_sample(links, std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now()));
  if (usage_->is_save_due(now)) file_.set_content(usage_->take_text(now));
  return usages;
}

}  // namespace kestrel
